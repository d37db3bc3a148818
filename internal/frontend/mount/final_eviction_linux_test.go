package mount

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func TestFinalEvictionHasTheTimeoutOfTheCommit(t *testing.T) {
	t.Parallel()
	f := &fileSystem{stores: newStoreTable(), nodes: newNodeTable(namespace.Info{ID: format.RootID}, nil)}
	f.handles.add(&openHandle{fileID: format.RootID, isReadWrite: true})
	f.pagesInUse.RLock()

	time.AfterFunc(unmountTimeout+time.Second, f.pagesInUse.RUnlock)
	require.NoError(t, f.commitFinalStores(t.Context()))
}
