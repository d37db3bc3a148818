//go:build unix

package transfer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSyncSourceTellsLostWritesFromRefusal(t *testing.T) {
	for name, test := range map[string]struct {
		results      []error
		isIncomplete bool
	}{
		"success":                         {[]error{nil}, false},
		"lost on a full disk":             {[]error{unix.ENOSPC}, true},
		"lost for lack of permission":     {[]error{unix.EACCES, nil}, true},
		"lost on a read-only file system": {[]error{unix.EROFS, nil}, true},
		"lost between the calls":          {[]error{unix.EACCES, unix.EIO}, true},
		"needs a writable descriptor":     {[]error{unix.EACCES, unix.EACCES}, false},
		"has no fsync":                    {[]error{unix.EINVAL, unix.EINVAL}, false},
		"interrupted":                     {[]error{unix.EINTR}, false},
	} {
		err := syncSource(func() (err error) {
			err, test.results = test.results[0], test.results[1:]
			return err
		})
		require.Equal(t, test.isIncomplete, errors.Is(err, errSourceIncomplete), name)
	}
}
