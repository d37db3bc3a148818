package vfs_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestMutationsClearSetID(t *testing.T) {
	ctx, volume := createVolume(t)
	const path = "/program"
	getInfo := func() fs.FileInfo {
		info, err := volume.Stat(ctx, path)
		require.NoError(t, err)
		return info
	}
	callOpenFile := func(flag int, call func(*vfs.File) error) func() error {
		return func() error {
			file, err := volume.OpenFile(ctx, path, os.O_WRONLY|flag, 0)
			require.NoError(t, err)
			return errors.Join(call(file), file.Close())
		}
	}
	data := []byte("new")
	for name, mutate := range map[string]func() error{
		"WriteFile":            func() error { return volume.WriteFile(ctx, path, data, 0o755) },
		"WriteFileIfUnchanged": func() error { return volume.WriteFileIfUnchanged(ctx, path, data, getInfo()) },
		"Truncate":             func() error { return volume.Truncate(ctx, path, 1) },
		"O_TRUNC":              callOpenFile(os.O_TRUNC, (*vfs.File).Sync),
		"File.Write":           callOpenFile(0, func(file *vfs.File) error { _, err := file.Write(data); return err }),
		"File.WriteAt":         callOpenFile(0, func(file *vfs.File) error { _, err := file.WriteAt(data, 1); return err }),
		"File.Append":          callOpenFile(0, func(file *vfs.File) error { _, err := file.Append(data); return err }),
		"File.Truncate":        callOpenFile(0, func(file *vfs.File) error { return file.Truncate(1) }),
		"File.PunchHole":       callOpenFile(0, func(file *vfs.File) error { return file.PunchHole(0, 1) }),
	} {
		require.NoError(t, volume.WriteFile(ctx, path, []byte("old"), 0o755))
		require.NoError(t, volume.Chmod(ctx, path, fs.ModeSetuid|fs.ModeSetgid|0o755))
		require.NoError(t, mutate(), name)
		assert.Equal(t, fs.FileMode(0o755), getInfo().Mode(), name)
	}
}

func TestWriteClearsSetIDThatWasSetAfterOpen(t *testing.T) {
	ctx, volume := createVolume(t)
	file, err := volume.Create(ctx, "/program")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, volume.Chmod(ctx, "/program", fs.ModeSetuid|0o755))
	_, err = file.Write([]byte("new"))
	require.NoError(t, err)
	info, err := volume.Stat(ctx, "/program")
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o755), info.Mode())
}

func TestWritesThroughOpenFileSendNoNamespaceRequest(t *testing.T) {
	var requestCount atomic.Int64
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, ok := request.(*wire.GetInodeRequest); ok {
			requestCount.Add(1)
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		file, owner := createProgram(t, cluster), openSimulatedVolume(t, cluster, "owner")
		require.NoError(t, owner.Chtimes(t.Context(), "/program", time.Now(), time.Now()))
		require.NoError(t, owner.Chmod(t.Context(), "/program", 0o644))
		requestCount.Store(0)
		require.NoError(t, errors.Join(discardResult(file.WriteString("new")), discardResult(file.Append([]byte("new"))), file.Truncate(1)))
		require.Zero(t, requestCount.Load())
	})
}

func createProgram(t *testing.T, cluster *simcluster.Cluster) *vfs.File {
	file, err := openSimulatedVolume(t, cluster, "writer").Create(t.Context(), "/program")
	require.NoError(t, err)
	return file
}

func TestWriteClearsSetIDAtFeatureLevel2(t *testing.T) {
	simcluster.Run(t, simcluster.Options{FeatureLevel: format.FeatureLevel2}, func(t *testing.T, cluster *simcluster.Cluster) {
		file, owner := createProgram(t, cluster), openSimulatedVolume(t, cluster, "owner")
		for range 2 {
			require.NoError(t, owner.Chmod(t.Context(), "/program", fs.ModeSetuid|0o755))
			require.NoError(t, owner.Chtimes(t.Context(), "/program", time.Now(), time.Now()))
			require.NoError(t, discardResult(file.Append([]byte("new"))))
			require.Equal(t, fs.FileMode(0o755), requireStat(t, owner, "/program").Mode())
		}
	})
}

func TestWriteClearsSetIDThatWasSetWhileItsCommitWasInFlight(t *testing.T) {
	var beforeCommit atomic.Pointer[func()]
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if _, ok := request.(*wire.CommitRequest); ok {
			if hook := beforeCommit.Swap(nil); hook != nil {
				(*hook)()
			}
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		file, owner := createProgram(t, cluster), openSimulatedVolume(t, cluster, "owner")
		beforeCommit.Store(new(func() { assert.NoError(t, owner.Chmod(t.Context(), "/program", fs.ModeSetuid|0o755)) }))
		require.NoError(t, discardResult(file.WriteString("new")))
		require.Equal(t, fs.FileMode(0o755), requireStat(t, owner, "/program").Mode())
		requireContents(t, owner, "/program", "new")
	})
}

func TestWriteSucceedsAfterAnnouncedChmodWasRefused(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, file, owner := t.Context(), createProgram(t, cluster), cluster.OpenVolume("owner")
		info, err := owner.Lookup(ctx, format.RootID, "program")
		require.NoError(t, err)
		require.ErrorIs(t, owner.ChangeIf(ctx, []namespace.EntryCondition{{Parent: format.RootID, Name: "program"}}, func(conditional *client.Volume) error {
			return discardResult(conditional.SetAttributes(ctx, info.ID, namespace.AttributeChange{Mode: new(fs.ModeSetuid | 0o755)}))
		}), errcode.Conflict)
		require.NoError(t, discardResult(file.WriteString("new")))
		written, err := owner.Stat(ctx, info.ID)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o644), written.Mode)
		require.Equal(t, info.AttributeVersion+1, written.AttributeVersion, "a delayed copy of the chmod must conflict")
	})
}

// The appends go through the file's queue, so one client commits those of the others.
func TestSetIDFileNeverGrowsUnderCombinedAppends(t *testing.T) {
	var combinedCount atomic.Int64
	options := simcluster.Options{Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if commit, ok := request.(*wire.CommitRequest); ok {
			combinedCount.Add(int64(len(commit.Combined)))
		}
	}}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, owner := t.Context(), openSimulatedVolume(t, cluster, "owner")
		var appenders errgroup.Group
		var isStopped atomic.Bool
		var appendCount atomic.Int64
		for index := range 8 {
			host := fmt.Sprint("writer", index)
			file, err := openSimulatedVolume(t, cluster, host).OpenFile(ctx, "/program", os.O_WRONLY|os.O_CREATE, 0o755)
			require.NoError(t, err)
			cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
			appenders.Go(func() (err error) {
				for ; err == nil && !isStopped.Load(); appendCount.Add(1) {
					_, err = file.Append([]byte("x"))
				}
				return err
			})
		}
		for range 20 {
			assert.NoError(t, owner.Chmod(ctx, "/program", fs.ModeSetuid|0o755))
			approvedSize := requireStat(t, owner, "/program").Size()
			for requireStat(t, owner, "/program").Size() == approvedSize {
				time.Sleep(time.Millisecond)
			}
			assert.Equal(t, fs.FileMode(0o755), requireStat(t, owner, "/program").Mode())
			time.Sleep(100 * time.Millisecond)
		}
		isStopped.Store(true)
		require.NoError(t, appenders.Wait())
		require.Equal(t, appendCount.Load(), requireStat(t, owner, "/program").Size())
		require.Positive(t, combinedCount.Load())
	})
}

func TestDistantWriteEndsWhileTheModeKeepsChanging(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithSimulatedVolume(t, func(t *testing.T, cluster *simcluster.Cluster, near *vfs.Volume) {
		distant := openDistantVolume(t, cluster)
		file, err := distant.Create(t.Context(), "/program")
		require.NoError(t, err)
		writeDuringChmods := func(owner *vfs.Volume, mode fs.FileMode, timeout time.Duration) error {
			start, result := time.Now(), startCall(func() error { return discardResult(file.WriteString("x")) })
			for ; len(result) == 0; mode ^= 1 {
				require.NoError(t, owner.Chmod(t.Context(), "/program", mode))
				require.Less(t, time.Since(start), timeout)
				time.Sleep(5 * time.Millisecond)
			}
			return <-result
		}
		require.NoError(t, writeDuringChmods(near, 0o755, 5*time.Second))
		require.NoError(t, writeDuringChmods(distant, 0o755, 5*time.Second))
		// The near client sets the bit again before each commit arrives.
		err = writeDuringChmods(near, fs.ModeSetuid|0o755, 40*time.Second)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.NotErrorIs(t, err, errcode.OutcomeUnknown)
		requireContents(t, near, "/program", "xx")
	})
}
