package mirror_test

// Blocks that the primary cannot read during their round.

import (
	"bytes"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const damagedBlockCount = 4

// runWithUnreadableBlocks writes contents to /file and the snapshot "monday". In the primary, each read of a block with
// an index below unreadableCount fails with DataMissing.
func runWithUnreadableBlocks(t *testing.T, test func(t *testing.T, p *pair, contents []byte, unreadableCount *atomic.Uint64)) {
	var unreadableCount atomic.Uint64
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if get, ok := request.(*wire.GetRequest); ok {
			for _, blocks := range get.Ranges {
				if blocks.FirstBlock < unreadableCount.Load() {
					blocks.WriteId = bytes.Repeat([]byte{1}, len(blocks.WriteId))
				}
			}
		}
	}
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Observe: observe}, func(t *testing.T, east *simcluster.Cluster) {
		p := &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{MetaCount: 1, StorageCount: 3, Primary: east})}
		p.mirrorOnce(east, p.west)
		volume, contents := p.openDefault(east), bytes.Repeat([]byte{7}, damagedBlockCount*format.BlockSize)
		require.NoError(t, volume.WriteFile(t.Context(), "/file", contents, 0o644))
		require.NoError(t, volume.CreateSnapshot(t.Context(), "monday"))
		unreadableCount.Store(damagedBlockCount)
		test(t, p, contents, &unreadableCount)
	})
}

func TestStandbyGetsBlocksAfterTransientReadError(t *testing.T) {
	for name, isSwitch := range map[string]bool{"switch": true, "promotion": false} {
		t.Run(name, func(t *testing.T) {
			runWithUnreadableBlocks(t, func(t *testing.T, p *pair, contents []byte, unreadableCount *atomic.Uint64) {
				p.mirrorOnce(p.east, p.west)
				if unreadableCount.Store(0); isSwitch {
					p.switchSites(p.east, p.west)
				} else {
					p.startMirror(p.east, p.west, mirror.Options{})
					time.Sleep(time.Minute)
					p.promote(p.west)
				}
				volume := p.openDefault(p.west)
				data, err := volume.ReadFile(t.Context(), "/file")
				require.NoError(t, err)
				require.Equal(t, contents, data)
				require.Equal(t, readTree(t, volume), readSnapshot(t, volume, "monday"))
			})
		})
	}
}

func TestLostBlockStopsNoRefillOfItsRange(t *testing.T) {
	runWithUnreadableBlocks(t, func(t *testing.T, p *pair, contents []byte, unreadableCount *atomic.Uint64) {
		p.mirrorOnce(p.east, p.west)
		unreadableCount.Store(1)
		p.startMirror(p.east, p.west, mirror.Options{})
		time.Sleep(time.Minute)
		p.promote(p.west)
		file, err := p.openDefault(p.west).OpenFile(t.Context(), "/file", os.O_RDONLY, 0)
		require.NoError(t, err)
		data := make([]byte, 2*format.BlockSize)
		_, err = file.ReadAt(data, format.BlockSize)
		require.NoError(t, err)
		require.Equal(t, contents[format.BlockSize:][:len(data)], data)
		_, err = file.ReadAt(data, 0)
		require.ErrorIs(t, err, errcode.DataMissing)
	})
}

func TestRefillCompletesPartlyCopiedRange(t *testing.T) {
	runWithUnreadableBlocks(t, func(t *testing.T, p *pair, contents []byte, unreadableCount *atomic.Uint64) {
		unreadableCount.Store(2)
		p.startMirror(p.east, p.west, mirror.Options{})
		for _, count := range []uint64{1, 0} {
			time.Sleep(time.Minute)
			unreadableCount.Store(count)
		}
		time.Sleep(time.Minute)
		p.promote(p.west)
		p.checkBlocks(p.west)
		data, err := p.openDefault(p.west).ReadFile(t.Context(), "/file")
		require.NoError(t, err)
		require.Equal(t, contents, data)
	})
}

func TestSwitchRefusesBlocksThatItsOwnRoundCannotRead(t *testing.T) {
	runWithUnreadableBlocks(t, func(t *testing.T, p *pair, _ []byte, _ *atomic.Uint64) {
		require.ErrorContains(t, p.trySwitch(p.east, p.west, mirror.Options{}), "so the standby is not promoted")
	})
}
