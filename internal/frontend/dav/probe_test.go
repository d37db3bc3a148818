package dav

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestDirectoryProbes(t *testing.T) {
	s := startServer(t)
	s.requireStatus(http.StatusCreated, "PUT", "/%3Cb%3E%22", "")
	s.requireStatus(http.StatusOK, "HEAD", "/", "")
	index, _ := s.requireStatus(http.StatusOK, "GET", "/", "")
	require.Contains(t, index, `<a href="/%3Cb%3E%22">&lt;b&gt;&#34;</a>`)
	refusal, _ := s.requireStatus(http.StatusForbidden, "PROPFIND", "/", "")
	require.Contains(t, refusal, "<D:propfind-finite-depth/>")
}

func TestQuotaProperties(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, cluster *simcluster.Cluster, _, s *testServer) {
		admin := cluster.Dial("admin", nil)
		volume, err := admin.FetchVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		_, err = metaclient.Call(t.Context(), admin.Meta(), format.ClusterGroup, wire.SetQuota, &wire.Quota{Volume: volume.Id, LimitBlocks: 10})
		require.NoError(t, err)
		s.requireStatus(http.StatusCreated, "PUT", "/a", strings.Repeat("x", 5000))
		time.Sleep(3 * time.Second) // Heartbeats report the capacity.
		listing, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/",
			`<propfind xmlns="DAV:"><prop><quota-available-bytes/><quota-used-bytes/></prop></propfind>`, "Depth", "0")
		require.Contains(t, listing, "<D:quota-available-bytes>32768<")
		require.Contains(t, listing, "<D:quota-used-bytes>8192<")
	})
}
