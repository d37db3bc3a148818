package metrics_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/metrics"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

const (
	alertsPath    = "../../../deploy/prometheus/alerts.yml"
	dashboardPath = "../../../deploy/grafana/blindfs.json"
	manualPath    = "../../../docs/monitoring.md"
)

// scrapeCluster returns the metrics of each running server, after one failed and some successful
// requests and the crash of storage4.
func scrapeCluster(t *testing.T) map[string]string {
	scrapes := map[string]string{}
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume := cluster.OpenVolume("writer")
		_, err := volume.Create(t.Context(), format.RootID, "file", namespace.NewInode{Data: make([]byte, 5<<20)})
		require.NoError(t, err)
		require.ErrorIs(t, volume.Unlink(t.Context(), format.RootID, "absent"), errcode.NotFound)
		time.Sleep(10 * time.Second)
		cluster.Storage[3].Crash()
		for _, node := range cluster.GetNodes() {
			var collector prometheus.Collector
			switch server := node.GetServer().(type) {
			case *meta.Server:
				collector = metrics.NewMetaCollector(server)
			case *storage.Server:
				collector = metrics.NewStorageCollector(server)
			default:
				continue
			}
			response := httptest.NewRecorder()
			metrics.NewHandler(collector, metrics.NewProcessCollector("test", time.Now)).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
			require.Equal(t, http.StatusOK, response.Code, response.Body.String())
			scrapes[node.Name] = response.Body.String()
		}
	})
	return scrapes
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func runPromtool(t *testing.T, input string, arguments ...string) {
	path, err := exec.LookPath("promtool")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), path, arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestMetrics(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	scrapes := scrapeCluster(t)
	all := strings.Join(slices.Collect(maps.Values(scrapes)), "")

	t.Run("values", func(t *testing.T) {
		for _, sample := range []string{
			`blindfs_cluster_healthy 0`, `blindfs_cluster_volumes 1`, `blindfs_raft_leader{group="1"} 1`,
			`blindfs_cluster_node_up{node="storage4",role="storage"} 0`, `blindfs_cluster_node_up{node="meta1",role="meta"} 1`,
			`blindfs_request_errors_total{error="not_found",method="ChangeNamespace"} 1`,
		} {
			require.Equal(t, 1, strings.Count(all, "\n"+sample+"\n"), sample)
		}
		require.Regexp(t, `blindfs_request_duration_seconds_count{method="Put"} [1-9]`, all)
		require.Regexp(t, `blindfs_storage_stored_bytes [1-9]`, all)
		require.NotContains(t, all, `"`+simcluster.VolumeName+`"`)
	})

	t.Run("queries use existing metrics and labels", func(t *testing.T) {
		queries := readFile(t, alertsPath) + strings.ReplaceAll(readFile(t, dashboardPath), `\"`, `"`)
		for _, name := range regexp.MustCompile(`\bblindfs_\w+`).FindAllString(queries, -1) {
			require.True(t, strings.Contains(all, "\n"+name+" ") || strings.Contains(all, "\n"+name+"{"), name)
		}
		for _, matcher := range regexp.MustCompile(`method="\w+"`).FindAllString(queries, -1) {
			require.True(t, strings.Contains(all, matcher), matcher)
		}
		for name := range strings.SplitSeq(regexp.MustCompile(`error=~"(.*?)"`).FindStringSubmatch(queries)[1], "|") {
			descriptions := []string{errcode.Internal.Error(), errcode.Overloaded.Error(), errcode.Corrupt.Error()}
			require.Contains(t, descriptions, strings.ReplaceAll(name, "_", " "))
		}
	})

	t.Run("the manual lists every metric and alert", func(t *testing.T) {
		manual := readFile(t, manualPath)
		for _, match := range regexp.MustCompile(`(?:# TYPE blindfs_|alert: Blindfs)(\w+)`).FindAllStringSubmatch(all+readFile(t, alertsPath), -1) {
			require.True(t, strings.Contains(manual, "`"+match[1]+"`"), match[0])
		}
	})

	t.Run("promtool", func(t *testing.T) {
		for _, scrape := range scrapes {
			runPromtool(t, scrape, "check", "metrics")
		}
		runPromtool(t, "", "check", "config", "../../../deploy/prometheus/prometheus.yml")
		runPromtool(t, "", "test", "rules", "../../../deploy/prometheus/alerts_test.yml")

		var dashboard struct {
			Panels []struct{ Targets []struct{ Expr string } }
		}
		require.NoError(t, json.Unmarshal([]byte(readFile(t, dashboardPath)), &dashboard))
		require.NotEmpty(t, dashboard.Panels)
		rules := "groups:\n- name: dashboard\n  rules:\n"
		for panelIndex, panel := range dashboard.Panels {
			for targetIndex, target := range panel.Targets {
				rules += fmt.Sprintf("  - {record: query_%d_%d, expr: %q}\n", panelIndex, targetIndex, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
			}
		}
		path := filepath.Join(t.TempDir(), "dashboard.yml")
		require.NoError(t, os.WriteFile(path, []byte(rules), 0o600))
		runPromtool(t, "", "check", "rules", path)
	})
}
