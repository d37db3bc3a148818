package mount

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
)

func TestOlderReplyRestoresNoPermission(t *testing.T) {
	f, n := &fileSystem{options: Options{AllowOther: true}}, new(node)
	recordReply := func(mode fs.FileMode, changeIndex uint64) {
		n.recordAttributes(client.Info{Mode: mode, UID: 1001, ChangeIndex: changeIndex}, new(fuse.Attr))
	}
	recordReply(0o600, 1)
	recordReply(0o400, 2)
	recordReply(0o600, 1)
	owner := fuse.Caller{Owner: fuse.Owner{Uid: 1001}}
	require.ErrorIs(t, f.recheckPermission(n, owner, getOpenAccess(syscall.O_RDWR)), errnoError(syscall.EACCES))
	require.NoError(t, f.recheckPermission(n, owner, getOpenAccess(syscall.O_RDONLY)))
	require.NoError(t, f.recheckPermission(n, fuse.Caller{}, getOpenAccess(syscall.O_RDWR)))
}
