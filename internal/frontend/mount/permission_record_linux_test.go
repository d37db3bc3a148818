package mount

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestOlderReplyRestoresNoPermission(t *testing.T) {
	f, n := &fileSystem{connection: &connection{options: Options{AllowOther: true}}}, new(node)
	recordReply := func(mode fs.FileMode, changeIndex uint64) {
		n.recordAttributes(namespace.Info{Mode: mode, UID: 1001, ChangeIndex: changeIndex}, new(fuse.Attr))
	}
	recordReply(0o600, 1)
	recordReply(0o400, 2)
	recordReply(0o600, 1)
	owner := fuse.Caller{Owner: fuse.Owner{Uid: 1001}}
	require.ErrorIs(t, f.recheckPermission(n, owner, getOpenAccess(syscall.O_RDWR)), errnoError(syscall.EACCES))
	require.NoError(t, f.recheckPermission(n, owner, getOpenAccess(syscall.O_RDONLY)))
	require.NoError(t, f.recheckPermission(n, fuse.Caller{}, getOpenAccess(syscall.O_RDWR)))
}

// The reply to a link can precede a chmod in the same Raft entry.
func TestLaterChangeOfOneEntrySetsPermissions(t *testing.T) {
	n := new(node)
	linkReply := namespace.Info{Mode: 0o600, ChangeIndex: 7, AttributeVersion: 1}
	for _, reply := range []namespace.Info{linkReply, {Mode: 0o644, ChangeIndex: 7, AttributeVersion: 2}, linkReply} {
		n.recordAttributes(reply, new(fuse.Attr))
	}
	require.EqualValues(t, 0o644, n.newestPermissions.Load().mode&0o777)
}

func TestFormerOwnerChangesNoAttribute(t *testing.T) {
	f, n := &fileSystem{connection: &connection{options: Options{AllowOther: true}}}, new(node)
	n.recordAttributes(namespace.Info{Mode: 0o644, UID: 1001, ChangeIndex: 1}, new(fuse.Attr))
	n.recordAttributes(namespace.Info{Mode: 0o644, UID: 1002, ChangeIndex: 2}, new(fuse.Attr))
	for valid, expected := range map[uint32]syscall.Errno{
		fuse.FATTR_MODE: syscall.EPERM, fuse.FATTR_GID: syscall.EPERM, fuse.FATTR_MTIME: syscall.EPERM,
		fuse.FATTR_ATIME | fuse.FATTR_MTIME | fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW: syscall.EACCES,
	} {
		recheckAsUser := func(uid uint32) error {
			var in fuse.SetAttrIn
			in.Valid, in.Caller.Uid = valid, uid
			return f.recheckAttributeChange(n, &in, decodeChange(&in))
		}
		require.ErrorIs(t, recheckAsUser(1001), errnoError(expected))
		require.NoError(t, recheckAsUser(1002))
		require.NoError(t, recheckAsUser(0))
	}
}

func TestStickyBitIsRechecked(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, err := cluster.Dial("client", nil).OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		_, err = volume.Create(t.Context(), format.RootID, "file", namespace.NewInode{Mode: 0o666, UID: 1001})
		require.NoError(t, err)
		f, parent := &fileSystem{connection: new(connection), volume: buffered.New(vfs.NewInodes(volume), false)}, &node{id: format.RootID}
		parent.recordAttributes(namespace.Info{Mode: fs.ModeDir | fs.ModeSticky | 0o777, UID: 1002}, new(fuse.Attr))
		for uid, expected := range map[uint32]error{0: nil, 1001: nil, 1002: nil, 1003: errnoError(syscall.EPERM)} {
			caller := fuse.Caller{Owner: fuse.Owner{Uid: uid}}
			require.Equal(t, expected, f.recheckStickyBit(t.Context(), parent, "file", caller))
			require.NoError(t, f.recheckStickyBit(t.Context(), parent, "missing", caller))
		}
	})
}
