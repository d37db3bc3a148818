package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// The lost servers have mapped blocks, which keep them in the placement map, and unmapped ones, whose write IDs the
// resumed restore repeats. They return after it.
func TestRestoreResumesWithoutLostStorageServers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		for index := range 80 {
			f.create(format.RootID, fmt.Sprint(index), namespace.NewInode{Data: f.newData(10_000)})
		}
		stream, operator := f.writeBackup(), dialWithoutKeys(f.target, "operator")
		_, err := backup.Restore(f.ctx, operator, bytes.NewReader(stream[:len(stream)/2]))
		require.ErrorContains(t, err, "incomplete")
		f.crashDuringRestore(stream)

		lost := slices.Clone(f.target.Storage)
		for _, node := range lost {
			node.Crash()
			f.target.AddStorage()
		}
		time.Sleep(10 * time.Second)
		for _, node := range lost {
			_, err := metaclient.Call(f.ctx, operator.Meta(), format.ClusterGroup, wire.DrainServer, &wire.DrainServerRequest{Name: node.Name})
			require.NoError(t, err)
		}
		restored := f.restore(stream)

		for _, node := range lost {
			node.Start()
		}
		time.Sleep(3 * time.Minute)
		f.requireEqualTrees(restored)
		status := f.getStatus(f.target)
		require.True(t, status.Healthy, status.Problems)
		require.EqualValues(t, 3*80*format.GetBlockCount(10_000)*format.SealedBlockSize, status.StoredBytes)
	})
}

// crashDuringRestore leaves puts whose windows are not mapped.
func (f *fixture) crashDuringRestore(stream []byte) {
	restorer, putCount := dialWithoutKeys(f.target, "crashing"), f.countPuts()
	f.target.Net.SetHostFaults("crashing", simnet.Faults{MinDelay: 50 * time.Millisecond, MaxDelay: 50 * time.Millisecond})
	ctx, cancel := context.WithCancel(f.ctx)
	go func() {
		for f.countPuts() < putCount+30 {
			time.Sleep(time.Millisecond)
		}
		f.target.Net.Crash("crashing")
		cancel()
	}()
	_, err := backup.Restore(ctx, restorer, bytes.NewReader(stream))
	require.Error(f.t, err)
}

func TestResumedRestoreReplacesLostBlocks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		for index := range 80 {
			f.create(format.RootID, fmt.Sprint(index), namespace.NewInode{Data: f.newData(10_000)})
		}
		stream := f.writeBackup()
		_, err := backup.Restore(f.ctx, dialWithoutKeys(f.target, "operator"), bytes.NewReader(stream[:len(stream)/2]))
		require.ErrorContains(t, err, "incomplete")
		for _, node := range f.target.Storage {
			node.Crash()
			node.Disk = vfs.NewCrashableMem()
		}
		for _, node := range f.target.Storage {
			node.Start()
		}
		time.Sleep(10 * time.Second)

		restored := f.restore(stream)
		time.Sleep(3 * time.Minute)
		status := f.getStatus(f.target)
		require.EqualValues(t, 3*80*format.GetBlockCount(10_000)*format.SealedBlockSize, status.StoredBytes, status.Problems)
		f.requireEqualTrees(restored)
	})
}
