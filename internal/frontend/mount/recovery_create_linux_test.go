package mount

import (
	"os"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The kernel sends CREATE for an existing file if another client has created it since the lookup.
func TestRacedCreateFailsAfterRecoveryHasLostItsTruncate(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, session := t.Context(), cluster.Dial("client", nil)
		volume, err := session.OpenVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		_, err = volume.Create(ctx, format.RootID, "report", namespace.NewInode{Mode: 0o666, Data: []byte("old contents")})
		require.NoError(t, err)
		root, err := volume.Stat(ctx, format.RootID)
		require.NoError(t, err)
		f := &fileSystem{volume: buffered.New(vfs.NewInodes(volume), false), nodes: newNodeTable(root, nil), connection: &connection{lifetime: ctx}}
		f.cache = newPageCache(f)
		f.lookups, _ = lru.New[uint32, lookupPair](maxTrackedCallers)
		f.moves, _ = lru.New[uint32, moveAttempt](maxTrackedCallers)
		time.Sleep(10 * time.Second)
		cluster.Meta[0].Crash()
		time.Sleep(10 * time.Second)

		var out fuse.CreateOut
		header := fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID, Opcode: opcodeCreate, Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
		require.Equal(t, fuse.OK, f.Create(nil, &fuse.CreateIn{InHeader: header, Flags: uint32(os.O_WRONLY | os.O_CREATE | os.O_TRUNC), Mode: fuse.S_IFREG | 0o644}, "report", &out))

		request := &wire.ForceRejoinRequest{}
		for _, node := range cluster.Meta[1:] {
			node.Crash()
			node.Disk = pebblevfs.NewCrashableMem()
			request.LostMembers = append(request.LostMembers, node.Name)
		}
		for _, node := range cluster.Meta {
			node.Start()
		}
		for _, node := range cluster.Meta {
			time.Sleep(time.Second)
			_, err := wire.ForceRejoin.Call(ctx, session.Pool(), node.GetAddress(), request)
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Minute)
		require.ErrorIs(t, f.handles.get(out.Fh).file.Flush(ctx), content.ErrWritesLost)
	})
}
