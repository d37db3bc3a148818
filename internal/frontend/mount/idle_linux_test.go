package mount_test

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// It is not parallel: each exec of another test would close the inherited descriptor, which is a request.
func TestIdleMountPrunesOnlyUnusedInodes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	logPath := filepath.Join(t.TempDir(), "log")
	mounted := startMountWithWrapper(t, startCluster(t), 0, []string{"sh", "-c", `exec "$@" 2>"$0"`, logPath}, "--debug")
	if minorVersion, _ := strconv.Atoi(regexp.MustCompile(`INIT n0 \{7\.(\d+)`).FindStringSubmatch(readFile(t, logPath))[1]); minorVersion < 45 {
		t.Skipf("FUSE 7.%d has no FUSE_NOTIFY_PRUNE", minorVersion)
	}
	f := &fixture{T: t, rootA: mounted.path}
	unused := strings.Repeat("x", 8<<20) // A mount that has allocated little releases nothing.
	f.writeFile(f.onA("unused"), unused)
	f.writeFile(f.onA("open"), "open")
	open := f.openFile(f.onA("open"), os.O_RDONLY)

	waitUntil(t, "the kernel forgets an inode", func() bool { return strings.Contains(readFile(t, logPath), "FORGET") })
	contents, err := io.ReadAll(open)
	require.NoError(t, err)
	require.Equal(t, "open", string(contents))
	require.Equal(t, unused, readFile(t, f.onA("unused")))
}
