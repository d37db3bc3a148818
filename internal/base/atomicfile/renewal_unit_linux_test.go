package atomicfile

import (
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRenewalUnitCanReplaceFileOfAnotherUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	unit, err := os.ReadFile("../../../deploy/systemd/blindfs-renew@.service")
	require.NoError(t, err)
	var capabilities uint32
	for name := range strings.FieldsSeq(string(regexp.MustCompile(`(?m)^CapabilityBoundingSet=(.*)`).FindSubmatch(unit)[1])) {
		capabilities |= map[string]uint32{"CAP_CHOWN": 1 << unix.CAP_CHOWN, "CAP_DAC_OVERRIDE": 1 << unix.CAP_DAC_OVERRIDE}[name]
	}
	directory := t.TempDir()
	path := filepath.Join(directory, "credentials.pem")
	require.NoError(t, Write(path, []byte("old"), 0o600))
	require.NoError(t, os.Chown(path, 1234, 5678))
	require.NoError(t, os.Chown(directory, 1234, 5678))

	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread, which alone loses the capabilities, ends with the goroutine.
		sets := [2]unix.CapUserData{{Effective: capabilities, Permitted: capabilities}}
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
		if err == nil {
			err = Write(path, []byte("new"), 0o600)
		}
		result <- err
	}()
	require.NoError(t, <-result)
}
