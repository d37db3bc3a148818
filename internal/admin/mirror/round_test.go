package mirror_test

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// TestFileReturnsFromTrash restores files at several times around the standby's deletion of their blocks.
func TestFileReturnsFromTrash(t *testing.T) {
	runPair(t, 9, func(t *testing.T, p *pair) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		const fileCount = 12
		for index := range fileCount {
			require.NoError(t, volume.WriteFile(ctx, fmt.Sprint("/file", index), bytes.Repeat([]byte{byte(index)}, 9000), 0o644))
		}
		p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		for index := range fileCount {
			require.NoError(t, volume.Remove(ctx, fmt.Sprint("/file", index)))
		}
		entries, err := volume.ListTrash(ctx)
		require.NoError(t, err)
		time.Sleep(8 * time.Second)
		for _, entry := range entries {
			// Each change releases the previous checkpoint.
			_, err := volume.RestoreTrash(ctx, entry.ID, "")
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		expected := readTree(t, volume)
		p.switchSites(p.east, p.west)
		p.checkBlocks(p.west)
		require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
	})
}

func TestCostFollowsChanges(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var exportedKeyCount, putBlockCount, roundCount atomic.Int64
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		switch request := request.(type) {
		case *wire.ExportRecordsRequest:
			exportedKeyCount.Add(int64(len(request.Keys)))
		case *wire.ImportWindowRequest:
			for _, extent := range request.Extents {
				putBlockCount.Add(int64(extent.BlockCount))
			}
		case *wire.SiteCommand:
			if request.GetBeginRound() != nil {
				roundCount.Add(1)
			}
		}
	}
	simcluster.Run(t, simcluster.Options{Observe: observe}, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Primary: east, Observe: observe})}
		ctx, volume := t.Context(), p.openDefault(east)
		for index := range 5 {
			require.NoError(t, p.dial(east).CreateVolume(ctx, fmt.Sprint("idle", index)))
			require.NoError(t, volume.WriteFile(ctx, fmt.Sprint("/file", index), make([]byte, 1<<20), 0o644))
		}
		file, err := volume.OpenFile(ctx, "/file0", os.O_RDWR, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("sparse"), 1<<50)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		m := p.startMirror(east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		require.NoError(t, m.stop())
		exportedKeyCount.Store(0)
		putBlockCount.Store(0)
		roundCount.Store(0)

		_, err = file.WriteAt([]byte("changed"), 5000)
		require.NoError(t, err)
		p.startMirror(east, p.west, mirror.Options{})
		time.Sleep(time.Minute)
		p.waitUntilMirrored(p.west)
		require.Equal(t, []int64{1, 1, 1}, []int64{roundCount.Load(), exportedKeyCount.Load(), putBlockCount.Load()})
	})
}

func TestMembersCannotReadHiddenSnapshots(t *testing.T) {
	runPair(t, 10, func(t *testing.T, p *pair) {
		alice, _ := p.east.AddMember(p.dial(p.east), simcluster.VolumeName, "alice", wire.Role_ADMIN)
		p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		volumes, err := mirror.ListVolumes(t.Context(), p.dialOperator(p.west))
		require.NoError(t, err)
		request := &wire.GetInodeRequest{Volume: volumes[0].Id, File: format.RootID[:], Snapshot: volumes[0].Checkpoint.Id}
		shard := format.GetVolumeShard(format.VolumeID(request.Volume), alice.ShardCount())
		_, err = session.Call(t.Context(), p.dialOperator(p.east).Client, shard, wire.GetInode, request)
		require.NoError(t, err)
		_, err = session.Call(t.Context(), alice.Client, shard, wire.GetInode, request)
		require.ErrorIs(t, err, errcode.PermissionDenied)
	})
}

func TestGenerationsSkipAfterPromotion(t *testing.T) {
	runPair(t, 11, func(t *testing.T, p *pair) {
		ctx, volume := t.Context(), p.openDefault(p.east)
		require.NoError(t, volume.WriteFile(ctx, "/file", []byte("first"), 0o644))
		m := p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.killMirror(m)
		require.NoError(t, volume.Truncate(ctx, "/file", 1))
		lost, err := volume.Stat(ctx, "/file")
		require.NoError(t, err)
		p.promote(p.west)
		promoted := p.openDefault(p.west)
		require.NoError(t, promoted.Truncate(ctx, "/file", 2))
		require.Error(t, promoted.WriteFileIfUnchanged(ctx, "/file", nil, lost))
		current, err := promoted.Stat(ctx, "/file")
		require.NoError(t, err)
		require.NoError(t, promoted.WriteFileIfUnchanged(ctx, "/file", nil, current))
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, volume.Truncate(ctx, "/file", 3), "is fenced", "the primary learns of the promotion without a mirror")
	})
}

// The standby imports each window of a file as a generation of its own, to which an explicit time is then bound.
func TestFailbackKeepsExplicitTimeOfUnchangedContents(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx := t.Context()
		require.NoError(t, p.openDefault(p.east).WriteFile(ctx, "/file", make([]byte, 3<<20), 0o644))
		p.switchSites(p.east, p.west)
		volume := p.openDefault(p.west)
		require.NoError(t, volume.Chtimes(ctx, "/file", time.Unix(1000, 0), time.Unix(1000, 0)))
		expected := readTree(t, volume)
		p.switchSites(p.west, p.east)
		require.Equal(t, expected, readTree(t, p.openDefault(p.east)))
	})
}
