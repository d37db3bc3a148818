package vfs_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// renameDuringConditionalWrite delays the requests of a WriteFileIfUnchanged that isDelayed selects, and renames the file meanwhile.
func renameDuringConditionalWrite(t *testing.T, isDelayed func(rpc.Message) bool, check func(writeErr error, renamedContents string)) {
	var release atomic.Pointer[chan struct{}]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if released := release.Load(); released != nil && isDelayed(request) {
			<-*released
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, writer, renamer := t.Context(), openSimulatedVolume(t, cluster, "writer"), openSimulatedVolume(t, cluster, "renamer")
		require.NoError(t, renamer.WriteFile(ctx, "/report", []byte("signed"), 0o644))
		time.Sleep(10 * time.Second) // The leaders settle.
		expected, released := requireStat(t, writer, "/report"), make(chan struct{})
		release.Store(&released)
		result := startCall(func() error {
			return writer.WriteFileIfUnchanged(ctx, "/report", []byte(generateData(1<<20)), expected)
		})
		time.Sleep(100 * time.Millisecond)
		renameErr := renamer.Rename(ctx, "/report", "/archive")
		close(released)
		require.NoError(t, renameErr)
		writeErr := <-result
		renamed, err := renamer.ReadFile(ctx, "/archive")
		require.NoError(t, err)
		check(writeErr, string(renamed[:6]))
	})
}

func TestConditionalWriteSparesFileRenamedDuringUpload(t *testing.T) {
	isPut := func(request rpc.Message) bool { _, ok := request.(*wire.PutRequest); return ok }
	renameDuringConditionalWrite(t, isPut, func(writeErr error, renamedContents string) {
		require.ErrorIs(t, writeErr, errcode.Conflict)
		require.Equal(t, "signed", renamedContents)
	})
}

// pausedWrite is a WriteFileIfUnchanged of "edited" to /link/report, whose commit waits for resume. /link leads to /matter.
type pausedWrite struct {
	cluster *simcluster.Cluster
	other   *vfs.Volume
	resume  func()
	result  <-chan error
}

func runWithPausedCommit(t *testing.T, test func(*testing.T, pausedWrite)) {
	var release atomic.Pointer[chan struct{}]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, isCommit := request.(*wire.CommitRequest); isCommit && release.Load() != nil {
			<-*release.Load()
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, writer, other := t.Context(), openSimulatedVolume(t, cluster, "writer"), openSimulatedVolume(t, cluster, "other")
		require.NoError(t, other.Mkdir(ctx, "/matter", 0o755))
		require.NoError(t, other.Symlink(ctx, "matter", "/link"))
		require.NoError(t, other.WriteFile(ctx, "/matter/report", []byte("signed"), 0o644))
		require.NoError(t, other.WriteFile(ctx, "/unrelated", nil, 0o644))
		require.NoError(t, other.Link(ctx, "/matter/report", "/copy"))
		time.Sleep(10 * time.Second) // The leaders settle.
		expected, released := requireStat(t, writer, "/link/report"), make(chan struct{})
		release.Store(&released)
		resume := sync.OnceFunc(func() { close(released) })
		defer resume()
		result := startCall(func() error { return writer.WriteFileIfUnchanged(ctx, "/link/report", []byte("edited"), expected) })
		time.Sleep(100 * time.Millisecond)
		test(t, pausedWrite{cluster, other, resume, result})
	})
}

func TestChangeOfPathDoesNotOvertakeConditionalCommit(t *testing.T) {
	type volume = *vfs.Volume
	for name, change := range map[string]func(context.Context, volume) error{
		"rename":              func(ctx context.Context, v volume) error { return v.Rename(ctx, "/matter/report", "/archive") },
		"rename of directory": func(ctx context.Context, v volume) error { return v.Rename(ctx, "/matter", "/archive") },
		"replacement":         func(ctx context.Context, v volume) error { return v.Rename(ctx, "/unrelated", "/matter/report") },
		"removal":             func(ctx context.Context, v volume) error { return v.Remove(ctx, "/matter/report") },
		"new symbolic link":   func(ctx context.Context, v volume) error { return v.ReplaceWithSymlink(ctx, "other", "/link") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithPausedCommit(t, func(t *testing.T, w pausedWrite) {
				time.AfterFunc(100*time.Millisecond, w.resume)
				require.NoError(t, change(t.Context(), w.other))
				contents, err := w.other.ReadFile(t.Context(), "/copy")
				require.NoError(t, errors.Join(err, <-w.result))
				require.Equal(t, "edited", string(contents))
			})
		})
	}
}

func TestConditionalRenameOvertakesConditionalCommit(t *testing.T) {
	runWithPausedCommit(t, func(t *testing.T, w pausedWrite) {
		time.AfterFunc(100*time.Millisecond, w.resume)
		startTime, expected := time.Now(), vfs.Preconditions{"/matter/report": requireStat(t, w.other, "/matter/report")}
		require.NoError(t, w.other.RenameIfUnchanged(t.Context(), "/matter", "/archive", expected))
		require.ErrorIs(t, <-w.result, errcode.Conflict)
		require.Less(t, time.Since(startTime), 2*time.Second)
		requireContents(t, w.other, "/archive/report", "signed")
	})
}

func TestRenameOutlastsDisconnectedConditionalWriter(t *testing.T) {
	runWithPausedCommit(t, func(t *testing.T, w pausedWrite) {
		w.cluster.Net.SetHostFaults("writer", simnet.Faults{LossRate: 1})
		time.AfterFunc(100*time.Millisecond, w.resume)
		startTime := time.Now()
		require.NoError(t, w.other.Rename(t.Context(), "/unrelated", "/renamed"))
		require.Less(t, time.Since(startTime), time.Second)
		require.NoError(t, w.other.Rename(t.Context(), "/matter", "/archive"))
		contents, err := w.other.ReadFile(t.Context(), "/archive/report")
		require.NoError(t, err)
		w.cluster.Net.SetHostFaults("writer", simnet.Faults{})
		if err := <-w.result; err == nil {
			require.Equal(t, "edited", string(contents))
		} else if !errors.Is(err, errcode.OutcomeUnknown) {
			require.Equal(t, "signed", string(contents), "the write failed with %v", err)
		}
		requireContents(t, w.other, "/archive/report", string(contents))
	})
}

func TestRenameOfDirectoryFinishesBesideConditionalWriters(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, renamer := t.Context(), openSimulatedVolume(t, cluster, "renamer")
		require.NoError(t, renamer.Mkdir(ctx, "/matter", 0o755))
		time.Sleep(10 * time.Second) // The cluster reaches its feature level.
		var writers sync.WaitGroup
		for hostIndex := range 4 {
			host := fmt.Sprint("writer", hostIndex)
			writer, delay := openSimulatedVolume(t, cluster, host), time.Duration(10+3*hostIndex)*time.Millisecond
			cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: delay, MaxDelay: delay})
			for index := range 3 {
				path := fmt.Sprint("/matter/", host, index)
				require.NoError(t, renamer.WriteFile(ctx, path, nil, 0o644))
				writers.Go(func() {
					for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
						info, err := writer.Stat(ctx, path)
						if err != nil || writer.WriteFileIfUnchanged(ctx, path, []byte("text"), info) != nil {
							return
						}
					}
				})
				time.Sleep(37 * time.Millisecond)
			}
		}
		defer writers.Wait()
		time.Sleep(2 * time.Second)
		startTime := time.Now()
		require.NoError(t, renamer.Rename(ctx, "/matter", "/archive"))
		require.Less(t, time.Since(startTime), 3*time.Second)
	})
}
