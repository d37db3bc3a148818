package buffered

import (
	"io/fs"
	"testing"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/stretchr/testify/require"
)

func TestBatchClearsSetIDThatWasSetBeforeItsCommit(t *testing.T) {
	runFixture(t, simcluster.Options{}, true, func(f *fixture) {
		ctx := f.Context()
		for clearsSetID, expected := range map[bool]fs.FileMode{false: fs.ModeSetuid | 0o755, true: 0o755} {
			require.NoError(f, f.file.Buffer(ctx, Origin{ClearsSetID: clearsSetID}, content.NewAppend([]byte("first"))))
			require.NoError(f, f.file.Buffer(ctx, Origin{}, content.NewAppend([]byte("second"))))
			_, err := f.other.SetAttributes(ctx, f.id, namespace.AttributeChange{Mode: new(fs.ModeSetuid | 0o755)})
			require.NoError(f, err)
			require.NoError(f, f.file.Sync(ctx))
			info, err := f.other.Stat(ctx, f.id)
			require.NoError(f, err)
			require.Equal(f, expected, info.Mode)
		}
	})
}
