package smb_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestLaptopsShareOneEntryOnVolumeThatIgnoresCase(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{IgnoresCase: true}, func(t *testing.T, cluster *simcluster.Cluster) {
		alice, bob := startLaptop(t, cluster, "alice"), startLaptop(t, cluster, "bob")
		var creations sync.WaitGroup
		var errs [2]error
		for index, creator := range []*laptop{alice, bob} {
			creations.Go(func() {
				_, errs[index] = creator.Open(winfs.OpenRequest{Path: []string{"brief", "BRIEF"}[index], Access: winfs.ReadData, ShareMode: winfs.ShareAll, Disposition: winfs.Create})
			})
		}
		creations.Wait()
		require.ElementsMatch(t, []error{nil, ntstatus.ObjectNameCollision}, errs)

		file := alice.openFile("bRIEF", winfs.Delete, winfs.ShareAll)
		for _, name := range []string{"Brief", "BRIEf"} {
			require.NoError(t, bob.renamePath("brief", "briEF"))
			require.NoError(t, file.Rename(name, false))
			require.Equal(t, []string{name}, bob.listNames("brief"))
		}
		for _, name := range []string{"memo", "Brief", "Memo"} {
			require.NoError(t, file.Rename(name, false))
		}

		require.NoError(t, openVolume(t, dialWithoutTimeout(cluster, "sdk")).WriteFile(t.Context(), "/Why?", []byte("text"), 0o644))
		require.Equal(t, "text", alice.readFile("WHY\uf025"))
		require.ElementsMatch(t, []string{".", "..", "Memo", "Why\uf025"}, bob.listNames("*"))
	})
}

func TestRenameThatReplacesFileChangesSpelling(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{IgnoresCase: true}, func(t *testing.T, cluster *simcluster.Cluster) {
		alice := startLaptop(t, cluster, "alice")
		for oldName, newName := range map[string]string{"brief": "Brief", "why\uf025": "Why\uf025"} {
			alice.writeFile(oldName, "old")
			file := alice.openFile("save.tmp", winfs.Delete, winfs.ShareAll)
			require.NoError(t, file.Rename(newName, true))
			require.Equal(t, []string{newName}, alice.listNames(oldName))
			require.NoError(t, file.Rename("moved"+oldName, false))
			require.Equal(t, ntstatus.ObjectNameNotFound, alice.tryOpen(oldName, winfs.ReadData, winfs.ShareAll))
		}
	})
}
