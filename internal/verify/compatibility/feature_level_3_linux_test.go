package compatibility

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// This file writes and checks the records that feature level 3 adds. They are in an archive of their own, with a
// primary cluster and its standby, because a mirror's snapshots would change the block counts of the other archive.

const (
	level3SitesArchive, level4SitesArchive = "format-1-level-3-sites", "format-1-level-4-sites"
	primarySite, standbySite               = "east", "west"

	// These are configurations of devices. The partner has replaced disabledDevice, and all four people are in groupName.
	partner, disabledDevice, associate, walledPerson, leaver = "ada-2", "ada", "ben", "cy", "dee"
	groupName                                                = "litigation"

	// groupVolume is granted to groupName, and so is walledVolume, which denies walledPerson.
	groupVolume, walledVolume = "acme", "walled"
	// Each volume's briefPath has one line from before the removals of members, and one from after them.
	briefPath, firstLine, secondLine = ":/brief", "first\n", "second\n"
	trashedDirectory, trashedPath    = groupVolume + ":/closed", trashedDirectory + "/notes"
	trashRetention                   = "720h0m0s"

	// caselessVolume ignores case. storedName is composed, and equivalentName decomposed.
	caselessVolume, storedName, equivalentName = "caseless", "Résumé ß.docx", "RE\u0301SUME\u0301 ß.DOCX"
)

func (c testCluster) enrolDevice(approver, person, configuration string) {
	invitation := c.run(approver, "", "person", "invite", person)
	words := strings.Fields(c.run(configuration, invitation, "join", "--device", configuration))
	c.run(approver, "", "person", "approve", person, "--fingerprint", words[len(words)-1])
}

func writePeopleAndVolumes(cluster testCluster) {
	for _, person := range []string{disabledDevice, associate, walledPerson, leaver} {
		cluster.enrolDevice(administrator, person, person)
	}
	cluster.run(administrator, "", "group", "create", groupName)
	cluster.run(administrator, "", "group", "add", groupName, disabledDevice, associate, walledPerson, leaver)
	cluster.run(administrator, "", "group", "allow-create", groupName)
	cluster.run(administrator, "", "snapshot", "schedule", "--new-volumes", "--every", scheduleInterval, "--keep", "3")
	for _, volume := range []string{groupVolume, walledVolume} {
		cluster.run(administrator, "", "volume", "create", volume)
		cluster.run(administrator, "", "member", "grant", "--group", groupName, "--role", "writer", "--volume", volume)
		cluster.run(leaver, firstLine, "append", volume+briefPath)
	}
	cluster.run(administrator, "", "volume", "create", caselessVolume, "--ignore-case")
	cluster.run(administrator, firstLine, "append", caselessVolume+":/"+storedName)
	cluster.run(administrator, "", "trash", "policy", "--retention", trashRetention, "--volume", groupVolume)
	cluster.run(associate, "", "mkdir", trashedDirectory)
	cluster.run(associate, firstLine, "append", trashedPath)
	cluster.run(associate, "", "rm", "-r", trashedDirectory)
}

func removeMembers(cluster testCluster) {
	cluster.enrolDevice(disabledDevice, disabledDevice, partner)
	cluster.run(partner, "", "person", "disable", disabledDevice, "--device", disabledDevice)
	cluster.run(administrator, "", "person", "disable", leaver)
	cluster.run(administrator, "", "member", "deny", walledPerson, "--volume", walledVolume)
	for _, volume := range []string{groupVolume, walledVolume} {
		cluster.run(associate, secondLine, "append", volume+briefPath)
	}
}

// mirrorChanges runs the mirror until the standby has an instant of each volume that follows the call.
func mirrorChanges(t *testing.T, primary, standby testCluster) {
	startTime := time.Now()
	mirror := primary.newCommand(administrator, "mirror", "run", "--standby", standby.ConfigPath(), "--interval", "1s")
	require.NoError(t, mirror.Start())
	require.Eventually(t, func() bool {
		var status struct{ Volumes []struct{ Instant time.Time } }
		output, _ := standby.newCommand(administrator, "mirror", "status", "--json").Output()
		currentCount := 0
		if json.Unmarshal(output, &status) == nil {
			for _, volume := range status.Volumes {
				if volume.Instant.After(startTime) {
					currentCount++
				}
			}
		}
		return currentCount > 0 && currentCount == len(status.Volumes)
	}, time.Minute, 200*time.Millisecond)
	require.NoError(t, mirror.Process.Kill())
	require.Error(t, mirror.Wait())
}

// TestWriteSitesArchive is TestWriteArchive for a pair of sites.
func TestWriteSitesArchive(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := t.TempDir()
	primaryOptions := devcluster.Options{Directory: filepath.Join(directory, primarySite), Layout: deployment.Layout{ShardCount: 2}}
	standbyOptions := primaryOptions
	standbyOptions.Directory, standbyOptions.PrimaryDirectory = filepath.Join(directory, standbySite), primaryOptions.Directory
	primary, standby := testCluster{devclustertest.Start(t, primaryOptions), t}, testCluster{devclustertest.Start(t, standbyOptions), t}
	writePeopleAndVolumes(primary)
	writeSwitchedSites(t, primary, standby)
	require.NoError(t, primary.Down())
	require.NoError(t, standby.Down())

	primary, standby = startSites(t, directory)
	removeMembers(primary)
	primary.run(administrator, "", "snapshot", "delete", deletedSnapshot, "--yes", "--volume", switchedVolume)
	primary.run(administrator, "", "backup", "create", "--people", "people.backup")
	primary.run(administrator, "", "backup", "create", "group:"+groupName, groupName+".backup")
	for _, volume := range []string{groupVolume, walledVolume, caselessVolume} {
		primary.run(administrator, "", "backup", "create", volume, volume+".backup")
	}
	mirrorChanges(t, primary, standby)
	for _, cluster := range []testCluster{primary, standby} {
		killAndPrepare(t, cluster)
	}
	writeArchive(t, directory, selectOutputPath(t, getCurrentArchiveName()+"-sites"))
}

func startSites(t *testing.T, directory string) (primary, standby testCluster) {
	standby = startCluster(t, filepath.Join(directory, standbySite))
	return startCluster(t, filepath.Join(directory, primarySite)), standby
}

// checkAccess reads as each device, and writes as one.
func checkAccess(t *testing.T, cluster testCluster) {
	for _, volume := range []string{groupVolume, walledVolume} {
		for _, device := range []string{partner, associate} {
			require.Equal(t, firstLine+secondLine, cluster.run(device, "", "cat", volume+briefPath))
		}
		cluster.requireDenied(disabledDevice, volume+briefPath)
		cluster.requireDenied(leaver, volume+briefPath)
	}
	cluster.requireDenied(walledPerson, walledVolume+briefPath)
	cluster.run(partner, firstLine, "append", groupVolume+briefPath)
	require.Equal(t, firstLine+secondLine+firstLine, cluster.run(walledPerson, "", "cat", groupVolume+briefPath))
}

func checkCaselessVolume(t *testing.T, cluster testCluster) {
	require.Equal(t, firstLine, cluster.run(administrator, "", "cat", caselessVolume+":/"+equivalentName))
	require.Equal(t, storedName+"\n", cluster.run(administrator, "", "ls", caselessVolume+":/"))
}

func forEachSitesArchive(t *testing.T, test func(t *testing.T, directory string)) {
	for _, name := range []string{level3SitesArchive, level4SitesArchive} {
		t.Run(name, func(t *testing.T) { test(t, extractArchive(t, name)) })
	}
}

func TestFeatureLevel3RecordsOpen(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	forEachSitesArchive(t, checkFeatureLevel3Records)
}

func checkFeatureLevel3Records(t *testing.T, directory string) {
	primary, standby := startSites(t, directory)
	records := primary.run(administrator, "", "audit", "files", "--volume", groupVolume)
	require.Regexp(t, leaver+` +create +/brief\n`, records)
	require.Regexp(t, associate+` +remove +/closed/notes\n`, records)
	primary.run(administrator, "", "fsck")
	checkAccess(t, primary)
	checkCaselessVolume(t, primary)

	require.Contains(t, primary.run(administrator, "", "trash", "policy", "--volume", groupVolume), trashRetention)
	var entries []struct{ ID string }
	require.NoError(t, json.Unmarshal([]byte(primary.run(associate, "", "trash", "list", "--json", "--volume", groupVolume)), &entries))
	require.NotEmpty(t, entries)
	primary.run(associate, "", "trash", "restore", entries[0].ID, "--volume", groupVolume)
	require.Equal(t, firstLine, primary.run(associate, "", "cat", trashedPath))

	primary.run(associate, "", "volume", "create", "later")
	require.Contains(t, primary.run(associate, "", "snapshot", "list", "--volume", "later"), "every "+scheduleInterval+", keep 3")

	// The mirror resumes from its stored state.
	primary.run(administrator, "", "mirror", "switch", "--standby", standby.ConfigPath(), "--yes")
	require.Equal(t, firstLine, standby.run(administrator, "", "cat", trashedPath))
}

func TestStoredStandbyIsPromoted(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	forEachSitesArchive(t, checkPromotion)
}

func checkPromotion(t *testing.T, directory string) {
	standby := startCluster(t, filepath.Join(directory, standbySite))
	standby.run(administrator, "", "mirror", "promote", "--yes")
	standby.run(administrator, "", "mirror", "confirm", "--yes")
	standby.run(administrator, "", "fsck")
	stopped, err := devcluster.Open(devcluster.Options{Directory: filepath.Join(directory, primarySite)})
	require.NoError(t, err)
	checkCaselessVolume(t, standby)
	moveDevices(t, testCluster{stopped, t}, standby)
	checkAccess(t, testCluster{stopped, t})
}

// moveDevices gives the devices of primary the addresses of standby.
func moveDevices(t *testing.T, primary, standby testCluster) {
	readConfiguration := func(path string) []byte {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		return text
	}
	addressPattern := regexp.MustCompile(`(?m)^meta_addresses = .*$`)
	addresses := addressPattern.Find(readConfiguration(standby.ConfigPath()))
	for _, device := range []string{partner, disabledDevice, associate, walledPerson, leaver} {
		path := primary.getConfigPath(device)
		require.NoError(t, os.WriteFile(path, addressPattern.ReplaceAll(readConfiguration(path), addresses), 0o600))
	}
}

func TestFeatureLevel3BackupsRestore(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	forEachSitesArchive(t, checkPrimaryBackups)
}

func checkPrimaryBackups(t *testing.T, sitesDirectory string) {
	directory := filepath.Join(sitesDirectory, primarySite)
	eraseCluster(t, directory)
	cluster := startCluster(t, directory)
	for _, name := range []string{"people", groupName, groupVolume, walledVolume, caselessVolume} {
		cluster.run(administrator, "", "backup", "restore", name+".backup")
	}
	for _, name := range []string{"group:" + groupName, groupVolume, walledVolume, caselessVolume} {
		cluster.run(administrator, "", "backup", "confirm", name, "--yes")
	}
	checkAccess(t, cluster)
	checkCaselessVolume(t, cluster)
}
