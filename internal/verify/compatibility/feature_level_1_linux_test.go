package compatibility

import (
	"bytes"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/dav"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// This file writes and checks the records that feature level 1 adds.

const (
	// Each snapshot has the contents at the end of one key epoch.
	heldSnapshot, latestSnapshot = "epoch-1", "epoch-2"
	holdReason                   = "case 27-114"
	// The increment leads from heldSnapshot to latestSnapshot.
	snapshotBackupName, incrementName = "epoch-1.backup", "epoch-2.increment"
	// scheduleInterval is 100 years, so that the schedule is not due when the archive is opened.
	scheduleInterval = "876000h0m0s"

	restoredVolume, restoredMember = "restored", "unconfirmed"
	restoredPath, restoredText     = restoredVolume + ":/file", "from another cluster"

	lockedPath, lockOwner = "/truncated", "archive writer"
)

// startWithUnconfirmedRestore starts a new cluster and restores a volume of an earlier one into it.
func startWithUnconfirmedRestore(t *testing.T, directory string) testCluster {
	backupPath := filepath.Join(t.TempDir(), "backup")
	cluster := createCluster(t, directory)
	cluster.run(administrator, "", "volume", "create", restoredVolume)
	cluster.addReader(restoredMember, restoredVolume)
	cluster.run(administrator, restoredText, "append", restoredPath)
	cluster.run(administrator, "", "backup", "create", restoredVolume, backupPath)
	require.NoError(t, cluster.Down())

	eraseCluster(t, directory)
	cluster = startCluster(t, directory)
	writeAbandonedRestore(t, cluster, backupPath)
	cluster.run(administrator, "", "backup", "restore", backupPath)
	return cluster
}

// writeHeldSnapshot leaves a hold with one of the two approvals that release it.
func writeHeldSnapshot(cluster testCluster) {
	cluster.run(administrator, "", "snapshot", "create", heldSnapshot, "--volume", volumeName)
	cluster.run(administrator, "", "hold", "place", heldSnapshot, "--reason", holdReason, "--volume", volumeName)
	cluster.run(administrator, "", "hold", "release", heldSnapshot, "--volume", volumeName)
	cluster.run(administrator, "", "snapshot", "schedule", "--every", scheduleInterval, "--keep", "3", "--volume", volumeName)
	cluster.run(administrator, "", "backup", "create", "--snapshot", heldSnapshot, volumeName, snapshotBackupName)
}

func writeLatestSnapshot(cluster testCluster) {
	cluster.run(administrator, "", "snapshot", "create", latestSnapshot, "--volume", volumeName)
	cluster.run(administrator, "", "backup", "create", "--snapshot", latestSnapshot, "--since", heldSnapshot, volumeName, incrementName)
}

func sendWebDAVRequest(t *testing.T, volume *blindfs.Volume, method, body string) *httptest.ResponseRecorder {
	const password = "password"
	request := httptest.NewRequestWithContext(t.Context(), method, "http://localhost"+lockedPath, strings.NewReader(body))
	request.SetBasicAuth(dav.UserName, password)
	request.Header.Set("Depth", "0")
	response := httptest.NewRecorder()
	dav.NewHandler((*vfs.Volume)(volume), password, slog.New(slog.DiscardHandler)).ServeHTTP(response, request)
	return response
}

// writeWebDAVLock locks lockedPath. A lock lasts an hour at most, so it then moves the expiry to the year 9999.
func writeWebDAVLock(t *testing.T, volume *blindfs.Volume) {
	response := sendWebDAVRequest(t, volume, "LOCK",
		`<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype><owner>`+lockOwner+`</owner></lockinfo>`)
	require.Equal(t, http.StatusOK, response.Code, "%s", response.Body)
	expiry := regexp.MustCompile(`"expiry":\d+`)
	require.NoError(t, volume.UpdateExtendedAttributes(t.Context(), "/", func(attributes map[string][]byte) error {
		require.Len(t, attributes, 1)
		for name, value := range attributes {
			require.Regexp(t, expiry, string(value))
			attributes[name] = expiry.ReplaceAll(value, []byte(`"expiry":253402300799000`))
		}
		return nil
	}))
}

func TestFeatureLevel1RecordsOpen(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := startCluster(t, extractArchive(t, featureLevel1Archive))
	checkCreationTime(t, cluster)
	checkHoldAndSchedule(t, cluster)
	cluster.withVolume(reader, func(volume *blindfs.Volume) { checkSnapshots(t, volume) })
	cluster.withVolume(administrator, func(volume *blindfs.Volume) {
		require.Equal(t, http.StatusLocked, sendWebDAVRequest(t, volume, http.MethodPut, "replaced").Code)
		require.Contains(t, sendWebDAVRequest(t, volume, "PROPFIND", "").Body.String(), lockOwner)
	})

	require.Contains(t, cluster.runFailing(restoredMember, "cat", restoredPath), "backup confirm")
	cluster.run(administrator, "", "backup", "confirm", restoredVolume, "--yes")
	require.Equal(t, restoredText, cluster.run(restoredMember, "", "cat", restoredPath))
}

func TestFeatureLevel1IncrementRestores(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := extractArchive(t, featureLevel1Archive)
	eraseCluster(t, directory)
	cluster := startCluster(t, directory)
	cluster.run(administrator, "", "backup", "merge", snapshotBackupName, incrementName, "merged.backup")
	checkRestore(t, cluster, "merged.backup")
}

// checkCreationTime deletes the reader's name binding, which holds the keyring's creation time, and expects
// the client to derive the same one from the stored keyring.
func checkCreationTime(t *testing.T, cluster testCluster) {
	paths, err := filepath.Glob(filepath.Join(cluster.Directory(), reader+"*", "*", "*.name"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	expected, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Regexp(t, ` [1-9]\d{18}\n$`, string(expected))
	require.NoError(t, os.Remove(paths[0]))
	cluster.run(reader, "", "ls", volumeName+":/")
	actual, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func checkHoldAndSchedule(t *testing.T, cluster testCluster) {
	holds := cluster.run(administrator, "", "hold", "list", "--json", "--volume", volumeName)
	require.Contains(t, holds, holdReason)
	require.Contains(t, holds, "release_approved_by")
	require.Contains(t, cluster.runFailing(administrator, "snapshot", "delete", heldSnapshot, "--yes", "--volume", volumeName), "legal hold")
	require.Contains(t, cluster.run(administrator, "", "snapshot", "list", "--volume", volumeName), "every "+scheduleInterval+", keep 3")
}

func checkSnapshots(t *testing.T, volume *blindfs.Volume) {
	latest, err := volume.OpenSnapshot(t.Context(), latestSnapshot)
	require.NoError(t, err)
	checkContents(t, latest)

	held, err := volume.OpenSnapshot(t.Context(), heldSnapshot)
	require.NoError(t, err)
	for name, changes := range regularFiles {
		actual, err := held.ReadFile(t.Context(), name)
		if changes[0].keyEpoch > 1 {
			require.ErrorIs(t, err, fs.ErrNotExist)
			continue
		}
		require.NoError(t, err)
		require.True(t, bytes.Equal(computeContents(name, 1), actual), "contents of %q", name)
	}
	removed, err := held.ReadFile(t.Context(), "/removed")
	require.NoError(t, err)
	require.Equal(t, "removed", string(removed))
}
