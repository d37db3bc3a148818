package compatibility

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/server/process"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// The names of the archives in testdata.
const (
	format1Archive       = "format-1"
	featureLevel1Archive = "format-1-level-1"
	featureLevel2Archive = "format-1-level-2"
	// thirdReleaseArchive has feature level 2 too. That release's final commit wrote it.
	thirdReleaseArchive  = "format-1-level-2-final"
	featureLevel3Archive = "format-1-level-3"
	// fourthReleaseArchive has feature level 3 too. That release's final commit wrote it.
	fourthReleaseArchive = "format-1-level-3-final"
	featureLevel4Archive = "format-1-level-4"
)

func getArchivePath(name string) string { return "testdata/" + name + ".tar.gz" }

// forEachArchive runs test on a new copy of the stored cluster oldestName, and of each later one.
func forEachArchive(t *testing.T, oldestName string, test func(t *testing.T, directory string)) {
	names := []string{format1Archive, featureLevel1Archive, featureLevel2Archive, thirdReleaseArchive, featureLevel3Archive, fourthReleaseArchive, featureLevel4Archive}
	for _, name := range names[slices.Index(names, oldestName):] {
		t.Run(name, func(t *testing.T) { test(t, extractArchive(t, name)) })
	}
}

// extractArchive returns a new copy of a stored cluster. Its servers' addresses are part of their state,
// so only one test on this machine has a copy at a time.
func extractArchive(t *testing.T, name string) (directory string) {
	lock := flock.New(filepath.Join(os.TempDir(), "blindfs-"+name+".lock"))
	require.NoError(t, lock.Lock())
	t.Cleanup(func() { lock.Close() })
	directory = t.TempDir()
	output, err := exec.Command("tar", "-xzf", getArchivePath(name), "--no-same-owner", "-C", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

func TestClusterOpens(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	forEachArchive(t, format1Archive, checkClusterOpens)
}

func checkClusterOpens(t *testing.T, directory string) {
	cluster := startCluster(t, directory)
	cluster.run(administrator, "", "fsck")
	cluster.run("recovered", "", "recover", "recovered", "--dir", ".", "--recovery-identity", "admin/recovery-identity.txt")
	for _, member := range []string{administrator, reader, "recovered"} {
		cluster.withVolume(member, func(volume *blindfs.Volume) { checkContents(t, volume) })
	}
	cluster.requireDenied(revokedMember, volumeName+":"+annotatedPath)

	// A rekey shows that the stored files, names and keyring can also be changed.
	cluster.run(administrator, "", "volume", "rekey", volumeName)
	cluster.withVolume(reader, func(volume *blindfs.Volume) { checkContents(t, volume) })
}

// eraseCluster turns a stopped cluster into a new one with the same keys and certificates.
func eraseCluster(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(deployment.GetNodeDirectory(directory, "*"), deployment.ServerConfigName))
	require.NoError(t, err)
	for _, path := range paths {
		server, err := process.LoadConfig(path)
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(server.DataDirectory))
		if server.Role == process.RoleMeta && filepath.Base(filepath.Dir(path)) != addedMetaID { // The added server stays a non-member.
			require.NoError(t, server.InitializeMeta())
		}
	}
	// The new cluster has another default volume.
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "admin/keyring-heads")))
}

func TestBackupRestores(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	forEachArchive(t, format1Archive, func(t *testing.T, directory string) {
		eraseCluster(t, directory)
		checkRestore(t, startCluster(t, directory), backupName)
	})
}

func TestBackupExtracts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startCluster(t, extractArchive(t, format1Archive))
	cluster.run(administrator, "", "volume", "create", "copy")
	cluster.run(administrator, "", "backup", "extract", backupName, "/", "copy:/", "--yes")
	connected, err := blindfs.Connect(t.Context(), filepath.Join(cluster.Directory(), "client.toml"))
	require.NoError(t, err)
	defer connected.Close()
	extracted, err := connected.Volume(t.Context(), "copy")
	require.NoError(t, err)
	cluster.withVolume(reader, func(volume *blindfs.Volume) {
		require.NoError(t, volume.Diff(t.Context(), extracted, "/", func(difference blindfs.Difference) error {
			t.Errorf("%s differs", difference.Path)
			return nil
		}))
	})
}

func checkRestore(t *testing.T, cluster testCluster, backupPath string) {
	if _, err := cluster.GetNode(addedMetaID); err == nil { // The backup's cluster also had added shards.
		addShards(cluster)
	}
	cluster.run(administrator, "", "backup", "restore", backupPath)
	cluster.run(administrator, "", "backup", "confirm", volumeName, "--yes")
	cluster.withVolume(reader, func(volume *blindfs.Volume) { checkContents(t, volume) })
}

func TestServerRefusesNewerDataDirectory(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	raiseVersion := map[string]func(t *testing.T, dataDirectory string){
		"meta-1": func(t *testing.T, dataDirectory string) {
			markers, err := filepath.Glob(filepath.Join(dataDirectory, "marker.layout.*"))
			require.NoError(t, err)
			require.Len(t, markers, 1)
			require.NoError(t, os.Rename(markers[0], strings.Replace(markers[0], "format=1,", "format=200,", 1)))
		},
		"storage-1": func(t *testing.T, dataDirectory string) {
			path := filepath.Join(dataDirectory, "identity.json")
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, bytes.Replace(text, []byte(`"version":1`), []byte(`"version":200`), 1), 0o600))
		},
	}
	for name, raise := range raiseVersion {
		t.Run(name, func(t *testing.T) {
			directory := extractArchive(t, format1Archive)
			raise(t, filepath.Join(deployment.GetNodeDirectory(directory, name), deployment.DataDirectoryName))
			_, err := devcluster.Up(t.Context(), devcluster.Options{Directory: directory, Executable: devclustertest.GetExecutable(t), Attached: true})
			require.ErrorContains(t, err, "node "+name+" exited")
			require.Regexp(t, `version:? .*\b200\b`, err.Error())
		})
	}
}
