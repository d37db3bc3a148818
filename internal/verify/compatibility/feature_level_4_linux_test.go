package compatibility

import (
	"bytes"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/dav"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// This file writes and checks the records that feature level 4 adds to a volume. The archive has neither a hole's range
// tombstone nor a deferred retirement: each needs over 8,000 extents, and lasts only until the next sweep.

// The records of the first of level4Volumes are in the databases, and those of the second only in the logs.
var level4Volumes = []string{"level4-stored", "level4-logged"}

const (
	// savedPath was overwritten in place. movedPath was renamed, and then removed.
	savedPath, movedPath, oldText, newText = "/saved", "/moved", "before the save", "after the save"
	// A snapshot retains all blocks of punchedPath, of which a hole has left three.
	punchedPath, punchedSize, level4Snapshot = "/punched", 6*format.BlockSize - 1, "unpunched"
	// A client that never returns has prefetched watchedName, watches its path, and has reserved quota.
	watchedName, renamedName, level4Quota = "watched", "renamed", "16MiB"
)

func saveInPlace(t *testing.T, volume *blindfs.Volume, path, text string) {
	const password = "password"
	handler := dav.NewHandler((*vfs.Volume)(volume), password, slog.New(slog.DiscardHandler))
	sendRequest := func(method, entityTag string, body io.Reader) *httptest.ResponseRecorder {
		request, response := httptest.NewRequestWithContext(t.Context(), method, "http://localhost"+path, body), httptest.NewRecorder()
		request.SetBasicAuth(dav.UserName, password)
		request.Header.Set("If-Match", entityTag)
		handler.ServeHTTP(response, request)
		require.Less(t, response.Code, http.StatusMultipleChoices, "%s: %s", method, response.Body)
		return response
	}
	sendRequest(http.MethodPut, sendRequest(http.MethodHead, "*", nil).Header().Get("ETag"), strings.NewReader(text))
}

// writeAbandonedRestore gives the next restore of the backup a generation.
func writeAbandonedRestore(t *testing.T, cluster testCluster, backupPath string) {
	connected := cluster.connectInternalClient()
	require.Eventually(t, func() bool {
		info, _ := connected.RefreshCluster(t.Context())
		return info.GetPlacement().GetFeatureLevel() >= format.FeatureLevel4
	}, time.Minute, 200*time.Millisecond)
	stream, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	_, err = backup.Restore(t.Context(), connected, bytes.NewReader(stream[:len(stream)-1]))
	require.ErrorContains(t, err, "incomplete")
	require.NoError(t, connected.Close())
	cluster.run(administrator, "", "backup", "restore", "--abandon", "--yes", backupPath)
}

func writeLevel4Volume(t *testing.T, cluster testCluster, name string) {
	ctx := t.Context()
	cluster.run(administrator, "", "volume", "create", name)
	cluster.run(administrator, "", "quota", name, "--limit", level4Quota)
	cluster.run(administrator, oldText, "append", name+":"+savedPath)
	cluster.run(administrator, oldText, "append", name+":"+movedPath)
	cluster.run(administrator, "", "mv", name+":"+movedPath, name+":/temporary")
	cluster.run(administrator, "", "rm", name+":/temporary")
	cluster.run(administrator, "", "volume", "rekey", name, "--rotate") // It reseals the names in the file audit.
	cluster.withNamedVolume(administrator, name, func(volume *blindfs.Volume) {
		saveInPlace(t, volume, savedPath, newText)
		applyChange(t, volume, punchedPath, change{}, generateData(punchedPath, 0, punchedSize))
		cluster.run(administrator, "", "snapshot", "create", level4Snapshot, "--volume", name)
		applyChange(t, volume, punchedPath, change{kind: punchChange, offset: format.BlockSize, size: 4 * format.BlockSize}, nil)
	})

	volume := cluster.openInternalVolume(name)
	watched := clienttest.CreateInode(t, volume, format.RootID, watchedName, namespace.NewInode{Mode: 0o600, Data: []byte(oldText)})
	prefetcher := cluster.openInternalVolume(name)
	clienttest.EnableReadLeases(prefetcher)
	require.NoError(t, prefetcher.Prefetch(ctx, watched.ID, 1))
	_, err := volume.WatchPath(ctx, watched.ID, []format.FileID{watched.ID})
	require.NoError(t, err)
	cluster.run(administrator, "", "mv", name+":/"+watchedName, name+":/"+renamedName) // It fences the file's commits.
	require.True(t, volume.ClaimQuota(ctx, watched.ID, 1))
	require.Eventually(t, func() bool {
		return strings.Contains(cluster.run(administrator, "", "audit", "files", "--volume", name), "prefetch")
	}, time.Minute, 200*time.Millisecond)
}

func TestFeatureLevel4RecordsOpen(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := extractArchive(t, featureLevel4Archive)
	checkLevel4Keys(t, directory)
	cluster := startCluster(t, directory)
	for _, name := range level4Volumes {
		records := cluster.run(administrator, "", "audit", "files", "--volume", name)
		require.Regexp(t, ` prefetch +/`+renamedName+`\n`, records)
		require.Regexp(t, ` remove +/temporary\n`, records)
		cluster.withNamedVolume(administrator, name, func(volume *blindfs.Volume) {
			checkTrashedVersions(t, volume)
			checkPunchedFile(t, volume)
		})
		checkNameHistory(t, cluster.openInternalVolume(name))
		// This change must fence the stored watch.
		cluster.run(administrator, "", "mv", name+":/"+renamedName, name+":/"+watchedName)
		require.Equal(t, oldText, cluster.run(administrator, "", "cat", name+":/"+watchedName))
	}
}

// checkLevel4Keys shows that the databases have the records that no command lists.
func checkLevel4Keys(t *testing.T, directory string) {
	const sessionDevicePrefix, quotaReservationPrefix, restoreGenerationPrefix = 30, 0x32, 0x33
	var deviceCount, reservationCount, generationCount int
	visitStoredKeys(t, directory, func(group uint32, key []byte) {
		switch {
		case group == format.ClusterGroup && key[0] == sessionDevicePrefix:
			deviceCount++
		case group != format.ClusterGroup && key[0] == quotaReservationPrefix:
			reservationCount++
		case group != format.ClusterGroup && key[0] == restoreGenerationPrefix:
			generationCount++
		}
	})
	require.NotZero(t, deviceCount, "devices of administrators' sessions")
	require.NotZero(t, reservationCount, "reservations of quota")
	require.NotZero(t, generationCount, "generations of a restore")
}

func checkTrashedVersions(t *testing.T, volume *blindfs.Volume) {
	for _, path := range []string{savedPath, movedPath} {
		versions, err := (*vfs.Volume)(volume).ListVersions(t.Context(), path)
		require.NoError(t, err)
		index := slices.IndexFunc(versions, func(version *vfs.Version) bool { return version.TrashID != 0 })
		require.NotEqual(t, -1, index, "the trash has no version of %s", path)
		_, err = volume.RestoreTrash(t.Context(), versions[index].TrashID, path+"-restored")
		require.NoError(t, err)
		requireFileText(t, volume, path+"-restored", oldText)
	}
	requireFileText(t, volume, savedPath, newText)
}

func requireFileText(t *testing.T, volume *blindfs.Volume, path, expected string) {
	actual, err := volume.ReadFile(t.Context(), path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual), path)
}

func checkPunchedFile(t *testing.T, volume *blindfs.Volume) {
	snapshot, err := volume.OpenSnapshot(t.Context(), level4Snapshot)
	require.NoError(t, err)
	expected := generateData(punchedPath, 0, punchedSize)
	requireFileText(t, snapshot, punchedPath, string(expected))
	clear(expected[format.BlockSize:][:4*format.BlockSize])
	requireFileText(t, volume, punchedPath, string(expected))
	info, err := volume.Stat(t.Context(), punchedPath)
	require.NoError(t, err)
	require.EqualValues(t, 3, info.Sys().(*blindfs.Attributes).StoredBlockCount)
}

func checkNameHistory(t *testing.T, volume *client.Volume) {
	info, err := volume.Lookup(t.Context(), format.RootID, renamedName)
	require.NoError(t, err)
	current, err := volume.TraceEntry(t.Context(), info.ID, format.RootID, renamedName, math.MaxUint64)
	require.NoError(t, err)
	traced, err := volume.TraceEntry(t.Context(), info.ID, format.RootID, watchedName, current.ChangeIndex-1)
	require.NoError(t, err)
	require.NotNil(t, traced.HasName)
	require.True(t, traced.HasName(renamedName))
}
