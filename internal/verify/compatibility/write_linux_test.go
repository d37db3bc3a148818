package compatibility

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

var shouldWrite = flag.Bool("write", false, "write the archive of the current format and feature level, which must not exist yet")

// TestWriteArchive stops the cluster cleanly after the first key epoch and kills it after the second.
// So the archive has data both in the databases and in logs that must be replayed. Without -write
// the archive is temporary, which shows that the commands that produce it still succeed.
func TestWriteArchive(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := t.TempDir()
	cluster := startWithUnconfirmedRestore(t, directory)
	growCluster(t, cluster)
	overwritePage := writeLeasedFiles(t, cluster)
	cluster.run(administrator, "", "volume", "create", volumeName)
	cluster.addReader(reader, volumeName)
	cluster.addReader(revokedMember, volumeName)
	cluster.withVolume(administrator, func(volume *blindfs.Volume) { writeContents(t, volume, 1) })
	writeHeldSnapshot(cluster)
	writeLevel4Volume(t, cluster, level4Volumes[0])
	require.NoError(t, cluster.Down())

	cluster = startCluster(t, directory)
	cluster.run(administrator, "", "member", "revoke", revokedMember, "--volume", volumeName)
	cluster.withVolume(administrator, func(volume *blindfs.Volume) { writeContents(t, volume, 2) })
	cluster.withVolume(administrator, func(volume *blindfs.Volume) { writeWebDAVLock(t, volume) })
	overwritePage()
	writeLatestSnapshot(cluster)
	writeDeletedVolume(t, cluster)
	cluster.run(administrator, "", "backup", "create", volumeName, backupName)
	writeLevel4Volume(t, cluster, level4Volumes[1])
	killAndPrepare(t, cluster)
	writeArchive(t, directory, selectOutputPath(t, getCurrentArchiveName()))
}

func getCurrentArchiveName() string {
	return fmt.Sprintf("format-%d-level-%d", format.Version, format.CurrentFeatureLevel)
}

func selectOutputPath(t *testing.T, name string) string {
	if *shouldWrite {
		return getArchivePath(name)
	}
	return filepath.Join(t.TempDir(), "archive.tar.gz")
}

// killAndPrepare kills the cluster, and makes its directory independent of this machine and of the date.
func killAndPrepare(t *testing.T, cluster testCluster) {
	require.NoError(t, cluster.KillAll())
	require.NoError(t, cluster.Down())
	removeRunTraces(t, cluster)
	extendCertificates(t, cluster.Directory())
}

// removeRunTraces removes the logs, the absolute paths and what a reboot removes, which Up does not need.
func removeRunTraces(t *testing.T, cluster testCluster) {
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.Directory(), "run")))
	for _, node := range cluster.Nodes() {
		require.NoError(t, os.Remove(cluster.GetLogPath(node.ID)))
	}
	path := filepath.Join(cluster.Directory(), "cluster.json")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(text, []byte(cluster.Directory()+"/"), nil), 0o600))
}

// loadIssuers returns the keys of the authority and of the metadata servers, by subject. A member's
// certificate must keep its issuer: signed by the authority, it would be an administrator's.
func loadIssuers(t *testing.T, directory string) map[string]tls.Certificate {
	keyDirectories, err := filepath.Glob(deployment.GetNodeDirectory(directory, "meta-*"))
	require.NoError(t, err)
	issuers := map[string]tls.Certificate{}
	for _, keyDirectory := range append(keyDirectories, filepath.Join(directory, "authority")) {
		issuer, err := tls.LoadX509KeyPair(filepath.Join(keyDirectory, "certificate.pem"), filepath.Join(keyDirectory, "key.pem"))
		require.NoError(t, err)
		issuers[issuer.Leaf.Subject.String()] = issuer
	}
	return issuers
}

// extendCertificates signs every certificate again without an expiry, and changes nothing else in it.
func extendCertificates(t *testing.T, directory string) {
	issuers := loadIssuers(t, directory)
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".pem" {
			return err
		}
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		var extended []byte
		for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
			if block.Type == "CERTIFICATE" {
				certificate, err := x509.ParseCertificate(block.Bytes)
				require.NoError(t, err)
				certificate.NotAfter = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
				issuer, isKnown := issuers[certificate.Issuer.String()]
				require.True(t, isKnown, "issuer %s of %s", certificate.Issuer, path)
				block.Bytes, err = x509.CreateCertificate(rand.Reader, certificate, issuer.Leaf, certificate.PublicKey, issuer.PrivateKey)
				require.NoError(t, err)
			}
			extended = append(extended, pem.EncodeToMemory(block)...)
		}
		return os.WriteFile(path, extended, 0o600)
	}))
}

func writeArchive(t *testing.T, directory, path string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	compressor := gzip.NewWriter(file)
	archive := tar.NewWriter(compressor)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, compressor.Close())
	require.NoError(t, file.Close())
}
