package statuspage

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func renderPage(t *testing.T, page *Page) string {
	response := httptest.NewRecorder()
	page.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	require.Equal(t, http.StatusOK, response.Code, response.Body.String())
	return response.Body.String()
}

func TestPageFollowsTheCluster(t *testing.T) {
	options := simcluster.Options{ConfigureStorage: func(config *storage.Config) { config.FailureDomain = "<b>" + config.Name }}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		pool := rpc.NewPool(cluster.NewClientConfig("page").Network)
		defer pool.Close()
		page := New(pool, cluster.Dial("status", nil).Meta())
		require.Contains(t, renderPage(t, page), "connecting")

		volume := cluster.OpenVolume("writer")
		file, err := volume.Create(t.Context(), format.RootID, "file", namespace.NewInode{})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		page.sampleCluster(t.Context())
		for range 30 {
			require.NoError(t, volume.WriteAt(t.Context(), file.ID, []byte("data"), 0))
		}
		time.Sleep(10*time.Second - time.Since(page.samples[0].time))
		page.sampleCluster(t.Context())
		body := renderPage(t, page)
		for _, expected := range []string{">healthy<", "commit 3<", "cluster group", "shard 2", "&lt;b&gt;storage1"} {
			require.Contains(t, body, expected)
		}

		cluster.Storage[0].Crash()
		page.sampleCluster(t.Context())
		require.Contains(t, renderPage(t, page), "storage server storage1 is down")

		cluster.Meta[0].Crash()
		cluster.Meta[1].Crash()
		time.Sleep(historyDuration)
		page.sampleCluster(t.Context())
		require.Contains(t, renderPage(t, page), "no answer from the cluster")
		require.Len(t, page.samples, 1)
	})
}

func TestLatencyQuantiles(t *testing.T) {
	var r rates
	require.True(t, math.IsNaN(r.getLatency(0.5)))
	r.latencyCounts[5], r.latencyCounts[rpc.LatencyBucketCount-1] = 80, 20 // 1 to 2 ms, and above 8.192 s
	require.InDelta(t, 0.0015, r.getLatency(0.4), 1e-9)
	require.InDelta(t, 8.192, r.getLatency(0.99), 1e-9)
}

func TestBrowserKeepsNamesAsText(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	require.NoError(t, err)
	const markup = `</td><script>document.title="ran"</script><img src=x>`
	status := &wire.ClusterStatus{Problems: []string{markup}, Nodes: []*wire.NodeStatus{{Name: markup, Address: markup, FailureDomain: markup}}}
	now := time.Now()
	page := &Page{status: status, samples: []sample{
		{time: now.Add(-historyDuration / 2), status: &wire.ClusterStatus{GarbageBytes: 2048}},
		{time: now, status: &wire.ClusterStatus{GarbageBytes: 1024}},
	}}
	server := httptest.NewServer(page)
	defer server.Close()

	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(), "--dump-dom", server.URL,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, browser, arguments...).Output()
	require.NoError(t, err)
	document := string(output)
	require.Contains(t, document, "<title>blindfs status</title>")
	require.Contains(t, document, `<td>&lt;/td&gt;&lt;script&gt;`)
	require.Contains(t, document, `d="M150.0 0.0L300.0 40.0"`)
	require.NotContains(t, document, "<script")
	require.NotContains(t, document, "<img")
}
