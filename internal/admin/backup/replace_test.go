package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/treecopy"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestExtractReplacesDamagedFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		data := f.newData(10_000)
		id := f.create(format.RootID, "brief", namespace.NewInode{Mode: 0o644, Data: data})
		stream := f.writeBackup()
		for _, node := range f.source.Storage {
			node.Stop()
		}
		for _, node := range f.source.Storage {
			node.EmptyDrive(0)
			node.Start()
		}
		time.Sleep(time.Minute)
		volume, err := f.source.Dial("uncached", nil).OpenVolume(f.ctx, volumeName)
		require.NoError(t, err)
		_, err = volume.ReadAt(f.ctx, id, make([]byte, 1), 0)
		require.ErrorIs(t, err, errcode.DataMissing)

		require.NoError(t, f.extractPath(stream, "/brief", volume, "/brief"))
		info, err := volume.Lookup(f.ctx, format.RootID, "brief")
		require.NoError(t, err)
		require.Equal(t, data, clienttest.ReadFile(t, volume, info.ID))
	})
}

// A volume and its restored copy have the same IDs, and count their generations separately.
func TestRestoredCopySharesNoHistory(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		id := f.create(format.RootID, "ledger", namespace.NewInode{Mode: 0o644, Data: []byte("100")})
		restored := f.restore(f.writeBackup())
		f.confirmMembers()
		var nodes []*treecopy.Node
		for data, volume := range map[string]*client.Volume{"200": f.Volume, "900": restored} {
			require.NoError(t, volume.WriteAt(f.ctx, id, []byte(data), 0))
			info, err := volume.Stat(f.ctx, id)
			require.NoError(t, err)
			nodes = append(nodes, treecopy.NewNode(treecopy.VolumeSource{Volume: volume}, info))
		}
		require.Equal(t, nodes[0].PlaintextGeneration, nodes[1].PlaintextGeneration)
		isEqual, err := treecopy.HasEqualContents(f.ctx, nodes[0], nodes[1])
		require.NoError(t, err)
		require.False(t, isEqual)
	})
}
