package compatibility

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// This file writes and checks the records that feature level 4 adds to a pair of sites.

const (
	// The standby was the primary for a while. It then appended to returnedPath, which was later removed and restored.
	switchedVolume, returnedPath  = "switched", switchedVolume + ":/returned"
	keptSnapshot, deletedSnapshot = "kept", "deleted"
)

// writeSwitchedSites switches to standby and back. Each site keeps a trash of its own.
func writeSwitchedSites(t *testing.T, primary, standby testCluster) {
	primary.run(administrator, "", "volume", "create", switchedVolume)
	primary.run(administrator, "", "trash", "policy", "--retention", trashRetention, "--volume", switchedVolume)
	primary.run(administrator, firstLine, "append", returnedPath)
	for _, name := range []string{keptSnapshot, deletedSnapshot} {
		primary.run(administrator, "", "snapshot", "create", name, "--volume", switchedVolume)
	}
	mirrorChanges(t, primary, standby)
	primary.run(administrator, "", "mirror", "switch", "--standby", standby.ConfigPath(), "--yes")
	standby.run(administrator, secondLine, "append", returnedPath)
	mirrorChanges(t, standby, primary)
	standby.run(administrator, "", "mirror", "switch", "--standby", primary.ConfigPath(), "--yes")

	// The standby imports the removal and the return of one inode.
	primary.run(administrator, "", "rm", returnedPath)
	mirrorChanges(t, primary, standby)
	primary.withNamedVolume(administrator, switchedVolume, func(volume *blindfs.Volume) {
		_, err := volume.RestoreTrashBelow(t.Context(), "/", time.Time{})
		require.NoError(t, err)
	})
	mirrorChanges(t, primary, standby)
}

func TestFeatureLevel4SitesOpen(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	primary, standby := startSites(t, extractArchive(t, level4SitesArchive))
	for _, cluster := range []testCluster{primary, standby} {
		site, err := mirror.GetSite(t.Context(), cluster.connectInternalClient())
		require.NoError(t, err)
		require.EqualValues(t, format.FeatureLevel4, site.FeatureLevel)
		require.Len(t, site.PeerAddresses, len(cluster.MetaNodes()))
	}
	require.Regexp(t, ` mirror +/returned\n`, primary.run(administrator, "", "audit", "files", "--volume", switchedVolume))

	primary.run(administrator, "", "mirror", "switch", "--standby", standby.ConfigPath(), "--yes")
	require.Regexp(t, ` mirror +/returned\n`, standby.run(administrator, "", "audit", "files", "--volume", switchedVolume))
	require.Equal(t, firstLine+secondLine, standby.run(administrator, "", "cat", returnedPath))
	require.Equal(t, firstLine, standby.run(administrator, "", "cat", switchedVolume+":@"+keptSnapshot+"/returned"))
	require.NotContains(t, standby.run(administrator, "", "snapshot", "list", "--volume", switchedVolume), deletedSnapshot)
	require.Contains(t, standby.run(administrator, "", "trash", "policy", "--volume", switchedVolume), trashRetention)
	standby.run(administrator, "", "fsck")
}
