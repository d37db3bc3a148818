package mount

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestFinalEvictionHasTheTimeoutOfTheCommit(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	c := newPageCache(&fileSystem{connection: new(connection)})
	c.mappings.addHandle(&openHandle{fileID: format.RootID})
	c.pagesInUse.RLock()

	time.AfterFunc(unmountTimeout+time.Second, c.pagesInUse.RUnlock)
	require.NoError(t, c.commitFinalStores(t.Context()))
}
