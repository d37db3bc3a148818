package metrics_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/metrics"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestMetricsOfSnapshotsBackupsAndQuotas(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, administrator := t.Context(), cluster.Dial("administrator", nil)
		scrapeMetrics := func() string {
			response := httptest.NewRecorder()
			metrics.NewHandler(metrics.NewMetaCollector(cluster.Meta[0].GetServer().(*meta.Server))).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
			return response.Body.String()
		}
		volume := cluster.OpenVolume("writer")
		clienttest.CreateFile(t, volume, clienttest.NewRandomBytes(1, 100_000))
		_, err := session.CallCluster(ctx, administrator.Client, wire.SetQuota, &wire.Quota{Volume: uint64(volume.GetID()), LimitBlocks: 100})
		require.NoError(t, err)
		_, err = volume.CreateSnapshot(ctx, "monday")
		require.NoError(t, err)
		require.Contains(t, scrapeMetrics(), "\nblindfs_cluster_backed_up_volumes 0\n")

		// A later backup of an earlier snapshot does not lower the time.
		time.Sleep(time.Minute)
		backupTime := time.Now().Unix()
		for _, snapshotName := range []string{"", "monday"} {
			summary, err := backup.Write(ctx, administrator, backup.Source{VolumeName: simcluster.VolumeName, SnapshotName: snapshotName}, io.Discard)
			require.NoError(t, err)
			require.NoError(t, backup.RecordCompletion(ctx, administrator, summary))
		}
		text, label := scrapeMetrics(), fmt.Sprintf(`{volume_id="%016x"}`, uint64(volume.GetID()))
		for _, sample := range []string{
			"cluster_snapshots 1", "cluster_backed_up_volumes 1", "cluster_quota_volumes 1", "cluster_people_backup_timestamp_seconds 0",
			"volume_quota_used_ratio" + label + " 0.25", fmt.Sprint("volume_backup_timestamp_seconds", label, " ", float64(backupTime)),
		} {
			require.Contains(t, text, "\nblindfs_"+sample+"\n")
		}

		require.NoError(t, administrator.DeleteVolume(ctx, simcluster.VolumeName))
		require.NotContains(t, scrapeMetrics(), label)
	})
}
