package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestNameThatGoFuseReservesIsOrdinary(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const name = ".go-fuse-epoll-hack"
	f := newFixture(t)
	require.NoFileExists(t, f.onA(name))
	f.writeFile(f.onA(name), "contents")
	f.requireContents(name, "contents")
	require.NoError(t, os.Rename(f.onB(name), f.onB(name+".old")))
	for kind, create := range map[string]func() error{
		"directory":     func() error { return os.Mkdir(f.onA(name), 0o755) },
		"hard link":     func() error { return os.Link(f.onA(name+".old"), f.onA(name)) },
		"symbolic link": func() error { return os.Symlink("target", f.onA(name)) },
	} {
		require.NoError(t, create(), kind)
		require.Equal(t, []string{name, name + ".old"}, f.listNames(f.rootB), kind)
		require.NoError(t, os.Remove(f.onB(name)), kind)
	}
}
