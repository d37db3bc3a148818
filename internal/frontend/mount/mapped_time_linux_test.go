package mount_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// This test is not parallel, because another test's child process would close its copy of the descriptor, and so commit the store.
func TestModifyTimeOutlivesEarlierStores(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	f := newFixture(t, "--write-back")
	for name, path := range map[string]string{"default": f.onA("default"), "write-back": f.onB("write-back")} {
		f.writeFile(path, "old")
		mapping := f.mapShared(f.openFile(path, os.O_RDWR), 3)
		copy(mapping, "new")
		require.NoError(f, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
		require.NoError(f, unix.Msync(mapping, unix.MS_SYNC))
		require.EqualValues(f, 1e9, f.statPath(path).Mtim.Sec, name)
		f.requireContents(name, "new")
	}
}
