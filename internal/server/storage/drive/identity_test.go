package drive

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A store that stayed open would create its next files on the other drive.
func TestSwappedDrivesAreClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		s := openSet(t, newOptions(disk, "/a", "/b", "/c"), testClusterID)
		defer s.Close()
		for _, rename := range [][2]string{{"/a", "/swap"}, {"/b", "/a"}, {"/swap", "/b"}} {
			require.NoError(t, disk.Rename(rename[0], rename[1]))
		}
		for index := range 3 {
			s.CheckDrive(index)
			synctest.Wait()
		}
		require.Equal(t, []string{"/c"}, s.ListDirectories())
		require.ErrorContains(t, s.ListDrives()[0].Err, "another drive")

		s.CheckDrive(0)
		s.CheckDrive(1)
		require.Len(t, s.ListDirectories(), 3)
	})
}
