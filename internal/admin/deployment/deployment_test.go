package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/process"
)

func newPlan(storageHosts ...string) Plan {
	plan := Plan{Meta: []NodePlan{{Address: "meta.invalid:7000"}}}
	for index, host := range storageHosts {
		plan.Storage = append(plan.Storage, NodePlan{Address: fmt.Sprintf("%s.invalid:%d", host, 7100+index)})
	}
	plan.UseHostsAsFailureDomains()
	return plan
}

func TestNodeDirectoryIsSelfContained(t *testing.T) {
	directory, moved := t.TempDir(), filepath.Join(t.TempDir(), "node")
	_, err := Create(directory, newPlan("a", "b", "c"))
	require.NoError(t, err)
	require.NoError(t, os.Rename(GetNodeDirectory(directory, "meta-1"), moved))
	require.NoError(t, os.RemoveAll(directory))

	names, err := filepath.Glob(filepath.Join(moved, "*"))
	require.NoError(t, err)
	for index := range names {
		names[index] = filepath.Base(names[index])
	}
	require.Equal(t, []string{"authority.pem", "certificate.pem", "key.pem", "server.toml"}, names)
	server, err := process.LoadConfig(filepath.Join(moved, ServerConfigName))
	require.NoError(t, err)
	require.NoError(t, server.InitializeMeta())
	require.DirExists(t, filepath.Join(moved, DataDirectoryName))

	server.Name = "meta-2"
	require.ErrorContains(t, server.InitializeMeta(), "belongs to")
}

func TestHostsAreFailureDomains(t *testing.T) {
	directory := t.TempDir()
	servers, err := Create(directory, newPlan("a", "a", "b", "c"))
	require.NoError(t, err)
	require.Equal(t, "a.invalid", servers[2].FailureDomain)
	added, err := AddStorage(directory, NodePlan{Address: "b.invalid:7200"})
	require.NoError(t, err)
	require.Equal(t, []string{"storage-5", "b.invalid"}, []string{added.Name, added.FailureDomain})

	require.Empty(t, newPlan("a", "a", "b").Storage[0].FailureDomain, "two hosts cannot separate three copies")
}

func TestCreateRejectsBadPlanBeforeWriting(t *testing.T) {
	for message, change := range map[string]func(*Plan){
		"1, or 3 to":  func(plan *Plan) { plan.Meta = nil },
		"at least 3":  func(plan *Plan) { plan.Storage = plan.Storage[:2] },
		"host:port":   func(plan *Plan) { plan.Storage[1].Address = "b.invalid" },
		"two servers": func(plan *Plan) { plan.Storage[1] = plan.Storage[0] },
		"shard count": func(plan *Plan) { plan.Layout.ShardCount = 1 << 20 },
	} {
		plan, directory := newPlan("a", "b", "c"), filepath.Join(t.TempDir(), "cluster")
		change(&plan)
		_, err := Create(directory, plan)
		require.ErrorContains(t, err, message)
		require.NoDirExists(t, directory)
	}
}

func TestLoadServer(t *testing.T) {
	directory := t.TempDir()
	servers, err := Create(directory, newPlan("a", "b", "c"))
	require.NoError(t, err)
	path := filepath.Join(GetNodeDirectory(directory, "storage-1"), ServerConfigName)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	loadText := func(text string) (*process.Config, error) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
		return process.LoadConfig(path)
	}

	server, err := loadText("\ufeff\r\n" + strings.ReplaceAll(string(text), "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, servers[1], server)
	for line, message := range map[string]string{
		"capacity = 1":                   `unknown key "capacity"`,
		"capacity_bytes = -1":            "capacity_bytes is -1",
		"pprof_address = '0.0.0.0:6060'": "expected a loopback address",
	} {
		_, err := loadText(line + "\n" + string(text))
		require.ErrorIs(t, err, errcode.InvalidArgument)
		require.ErrorContains(t, err, message)
	}
}

func TestDefaultCountsGrowWithTheCluster(t *testing.T) {
	require.Equal(t, []uint32{4, 4, 9}, []uint32{getDefaultShardCount(1), getDefaultShardCount(3), getDefaultShardCount(5)})
	require.Equal(t, []uint32{256, 2048, 65536}, []uint32{getDefaultGroupCount(6), getDefaultGroupCount(80), getDefaultGroupCount(4096)})
}

func TestStandbysShareNoServerName(t *testing.T) {
	primaryDirectory, names := t.TempDir(), map[string]bool{}
	for _, directory := range []string{primaryDirectory, t.TempDir(), t.TempDir()} {
		plan := newPlan("a", "b", "c")
		if directory != primaryDirectory {
			plan.PrimaryDirectory = primaryDirectory
		}
		servers, err := Create(directory, plan)
		require.NoError(t, err)
		added, err := AddStorage(directory, NodePlan{Address: "d.invalid:7200"})
		require.NoError(t, err)
		require.Equal(t, strings.Replace(servers[0].Name, "meta-1", "storage-4", 1), added.Name)
		require.Equal(t, servers[0].Name, added.MetaServers[0].Name)
		for _, server := range append(servers, added) {
			require.NotContains(t, names, server.Name)
			names[server.Name] = true
		}
	}
}
