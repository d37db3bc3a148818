package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

func TestRenameOfDirectoryFindsAnotherClientsLinkToIncompleteFile(t *testing.T) {
	t.Parallel()
	allowLoss(t, lostUntracedWrites)
	runWithWriteBack(t, map[string]func(*fixture){"Link": func(f *fixture) {
		require.NoError(f, os.Mkdir(f.onA("staging"), 0o755))
		require.ErrorIs(f, f.openWithFailingWrite("report").Close(), unix.EFBIG)
		require.NoError(f, os.Link(f.onB("report"), f.onB("staging/report")))
		err := unix.Rename(f.onA("staging"), f.onA("current"))
		knownbug.ExpectFailure(f, "edge2", func(t require.TestingT) { require.ErrorIs(t, err, unix.EFBIG) })
	}})
}
