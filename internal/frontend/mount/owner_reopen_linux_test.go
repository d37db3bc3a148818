package mount_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// Mount A closes and reopens a file while it drops the pages for mount B. Its new READs then lock pages that it has yet to drop.
func TestOwnerYieldsFileThatIsReopenedMeanwhile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const roundCount, pageCount, newReadCount = 3, 2048, 8
	f, pageSize := newFixture(t), os.Getpagesize()
	for round := range roundCount {
		name := fmt.Sprint(round)
		file := f.openFile(f.onA(name), os.O_RDWR|os.O_CREATE)
		require.NoError(t, file.Truncate(int64(pageCount*pageSize)))
		mapping, err := unix.Mmap(int(file.Fd()), 0, pageCount*pageSize, unix.PROT_READ, unix.MAP_PRIVATE)
		require.NoError(t, err)
		// Each page gets its own READ, and so its own invalidation.
		require.NoError(t, errors.Join(unix.Madvise(mapping, unix.MADV_RANDOM), unix.Madvise(mapping, unix.MADV_POPULATE_READ)))

		source, destination := f.openFile(f.onB(name), os.O_RDWR), f.openFile(os.DevNull, os.O_WRONLY)
		result := make(chan error, 1+newReadCount)
		go func() {
			_, err := unix.Sendfile(int(destination.Fd()), int(source.Fd()), nil, 1)
			result <- err
		}()
		for deadline := time.Now().Add(hangTimeout); len(result) == 0 && f.countResidentPages(mapping) == pageCount; {
			require.True(t, time.Now().Before(deadline), "mount A has dropped no page")
		}
		require.NoError(t, errors.Join(unix.Munmap(mapping), file.Close()))
		reopened := f.openFile(f.onA(name), os.O_RDWR)
		for index := range newReadCount {
			go func() {
				result <- unix.Fadvise(int(reopened.Fd()), int64(2*index*pageSize), int64(pageSize), unix.FADV_WILLNEED)
			}()
		}
		for range 1 + newReadCount {
			select {
			case err := <-result:
				require.NoError(t, err)
			case <-time.After(hangTimeout):
				require.FailNow(t, "a read has not returned", "round %d", round)
			}
		}
	}
}
