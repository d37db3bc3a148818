package vfs_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// pausedWrite is a WriteFileIfUnchanged of "edited" to /link/report, whose commit waits for resume. /link leads to /matter, and
// /copy is a hard link of the file.
type pausedWrite struct {
	cluster *simcluster.Cluster
	other   *vfs.Volume
	resume  func()
	result  <-chan error
	// fenceCount counts the requests of wire.FenceCommits.
	fenceCount *atomic.Int32
}

// runWithPausedCommit pauses the first commit that has the file's freeze count, which freezeCount conditional renames have raised.
func runWithPausedCommit(t *testing.T, freezeCount uint64, test func(*testing.T, pausedWrite)) {
	var release atomic.Pointer[chan struct{}]
	var fenceCount atomic.Int32
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, isCommit := request.(*wire.CommitRequest); isCommit && release.Load() != nil && commit.ExpectedFreezes.GetCount() == freezeCount {
			<-*release.Load()
		} else if _, isFence := request.(*wire.CommitFence); isFence {
			fenceCount.Add(1)
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, writer, other := t.Context(), openSimulatedVolume(t, cluster, "writer"), openSimulatedVolume(t, cluster, "other")
		require.NoError(t, other.Mkdir(ctx, "/matter", 0o755))
		require.NoError(t, other.Symlink(ctx, "matter", "/link"))
		require.NoError(t, other.WriteFile(ctx, "/matter/report", []byte("signed"), 0o644))
		require.NoError(t, other.WriteFile(ctx, "/unrelated", nil, 0o644))
		require.NoError(t, other.Link(ctx, "/matter/report", "/copy"))
		for range freezeCount {
			require.NoError(t, other.RenameIfUnchanged(ctx, "/copy", "/copy", vfs.Preconditions{"/copy": requireStat(t, other, "/copy")}))
		}
		time.Sleep(10 * time.Second) // The leaders settle.
		expected, released := requireStat(t, writer, "/link/report"), make(chan struct{})
		release.Store(&released)
		resume := sync.OnceFunc(func() { close(released) })
		defer resume()
		result := startCall(func() error { return writer.WriteFileIfUnchanged(ctx, "/link/report", []byte("edited"), expected) })
		time.Sleep(100 * time.Millisecond)
		test(t, pausedWrite{cluster, other, resume, result, &fenceCount})
	})
}

func TestChangeOfPathFencesConditionalCommit(t *testing.T) {
	type volume = *vfs.Volume
	for name, change := range map[string]func(context.Context, volume) error{
		"rename":              func(ctx context.Context, v volume) error { return v.Rename(ctx, "/matter/report", "/archive") },
		"rename of directory": func(ctx context.Context, v volume) error { return v.Rename(ctx, "/matter", "/archive") },
		"replacement":         func(ctx context.Context, v volume) error { return v.Rename(ctx, "/unrelated", "/matter/report") },
		"removal":             func(ctx context.Context, v volume) error { return v.Remove(ctx, "/matter/report") },
		"new symbolic link":   func(ctx context.Context, v volume) error { return v.ReplaceWithSymlink(ctx, "other", "/link") },
		"conditional rename": func(ctx context.Context, v volume) error {
			info, err := v.Stat(ctx, "/matter/report")
			return errors.Join(err, v.RenameIfUnchanged(ctx, "/matter", "/archive", vfs.Preconditions{"/matter/report": info}))
		},
	} {
		for freezeCount := range uint64(2) {
			t.Run(fmt.Sprint(name, " after ", freezeCount, " freezes"), func(t *testing.T) {
				runWithPausedCommit(t, freezeCount, func(t *testing.T, w pausedWrite) {
					startTime := time.Now()
					require.NoError(t, change(t.Context(), w.other))
					require.Less(t, time.Since(startTime), time.Second)
					w.resume()
					require.ErrorIs(t, <-w.result, errcode.Conflict)
					requireContents(t, w.other, "/copy", "signed")
				})
			})
		}
	}
}

func TestFencedConditionalWriteAppliesIfPathIsUnchanged(t *testing.T) {
	runWithPausedCommit(t, 0, func(t *testing.T, w pausedWrite) {
		require.ErrorIs(t, w.other.Remove(t.Context(), "/matter"), errcode.NotEmpty)
		require.NoError(t, w.other.Rename(t.Context(), "/unrelated", "/matter/unrelated"))
		require.Zero(t, w.fenceCount.Load())
		require.NoError(t, w.other.Remove(t.Context(), "/copy"))
		require.NoError(t, w.other.Rename(t.Context(), "/matter", "/archive"))
		require.NoError(t, w.other.Rename(t.Context(), "/archive", "/matter"))
		w.resume()
		require.NoError(t, <-w.result)
		requireContents(t, w.other, "/matter/report", "edited")

		w.fenceCount.Store(0)
		require.NoError(t, w.other.Rename(t.Context(), "/matter", "/archive"))
		require.Zero(t, w.fenceCount.Load(), "the write has released its watches")
	})
}

func TestRenameDoesNotWaitForDisconnectedConditionalWriter(t *testing.T) {
	runWithPausedCommit(t, 0, func(t *testing.T, w pausedWrite) {
		w.cluster.Net.SetHostFaults("writer", simnet.Faults{LossRate: 1})
		startTime := time.Now()
		require.NoError(t, w.other.Rename(t.Context(), "/matter", "/archive"))
		require.Less(t, time.Since(startTime), time.Second)
		w.resume()
		time.Sleep(20 * time.Second) // The writer's session ends.
		w.cluster.Net.SetHostFaults("writer", simnet.Faults{})
		require.Error(t, <-w.result)
		requireContents(t, w.other, "/archive/report", "signed")
	})
}

func TestRenameOfDirectoryFinishesBesideConditionalWriters(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, renamer := t.Context(), openSimulatedVolume(t, cluster, "renamer")
		require.NoError(t, renamer.Mkdir(ctx, "/matter", 0o755))
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		var writers sync.WaitGroup
		var names []string
		for hostIndex := range 4 {
			host := fmt.Sprint("writer", hostIndex)
			writer, delay := openSimulatedVolume(t, cluster, host), time.Duration(3*hostIndex)*time.Millisecond
			cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: delay, MaxDelay: delay + time.Millisecond})
			for index := range 3 {
				name := fmt.Sprint(host, index)
				names = append(names, name)
				require.NoError(t, renamer.WriteFile(ctx, "/matter/"+name, nil, 0o644))
				writers.Go(func() {
					for count, deadline := 0, time.Now().Add(time.Minute); time.Now().Before(deadline); count++ {
						info, err := writer.Stat(ctx, "/matter/"+name)
						if err != nil || writer.WriteFileIfUnchanged(ctx, "/matter/"+name, fmt.Append(nil, count), info) != nil {
							return
						}
					}
				})
			}
		}
		defer writers.Wait()
		time.Sleep(300 * time.Millisecond)
		startTime := time.Now()
		require.NoError(t, renamer.Rename(ctx, "/matter", "/archive"))
		require.Less(t, time.Since(startTime), time.Second)
		contents := make([][]byte, len(names))
		var reads sync.WaitGroup
		for index, name := range names {
			reads.Go(func() {
				var err error
				contents[index], err = renamer.ReadFile(ctx, "/archive/"+name)
				assert.NoError(t, err)
			})
		}
		reads.Wait()
		writers.Wait()
		for index, name := range names {
			requireContents(t, renamer, "/archive/"+name, string(contents[index]))
		}
	})
}

// Two conditional writes are redirected into the file's queue, and wait there for the lease of a client that is gone.
func TestQueuedConditionalWritesAndReplacementFinish(t *testing.T) {
	var release atomic.Pointer[chan struct{}]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, isCommit := request.(*wire.CommitRequest); isCommit && commit.Lease != 0 && commit.ExpectedGeneration == 0 && release.Load() != nil {
			<-*release.Load()
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, other, holder := t.Context(), openSimulatedVolume(t, cluster, "other"), openSimulatedVolume(t, cluster, "holder")
		writers := []*vfs.Volume{openSimulatedVolume(t, cluster, "writer0"), openSimulatedVolume(t, cluster, "writer1")}
		require.NoError(t, other.WriteFile(ctx, "/report", []byte("signed"), 0o644))
		require.NoError(t, other.WriteFile(ctx, "/draft", []byte("draft"), 0o644))
		time.Sleep(10 * time.Second) // The leaders settle.
		file, err := holder.OpenFile(ctx, "/report", os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		expected, released := requireStat(t, other, "/report"), make(chan struct{})
		release.Store(&released)
		appendResult := startCall(func() error {
			_, err := file.Write(make([]byte, 4<<20))
			return errors.Join(err, file.Close())
		})
		defer func() {
			close(released)
			assert.NoError(t, <-appendResult)
		}()
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		var results []<-chan error
		for _, writer := range writers {
			results = append(results, startCall(func() error { return writer.WriteFileIfUnchanged(ctx, "/report", []byte("edited"), expected) }))
		}
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, other.Rename(ctx, "/draft", "/report"))
		for _, result := range results {
			require.ErrorIs(t, <-result, errcode.Conflict)
		}
		require.Less(t, time.Since(startTime), 5*time.Second)
		requireContents(t, other, "/report", "draft")
	})
}
