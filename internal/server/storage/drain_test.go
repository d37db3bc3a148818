package storage

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// smallCapacityBytes is too little for a group of writeLargeFiles.
const smallCapacityBytes = 3 << 20

// runInDomains runs test on servers whose failure domains are the letters of domains.
func runInDomains(t *testing.T, domains string, test func(*testCluster)) {
	configure := func(c *testCluster) { c.metaConfig.Cluster.EvictionDelay = time.Hour }
	runCluster(t, len(domains), configure, func(c *testCluster) {
		for index, domain := range domains {
			name := fmt.Sprint("s", index)
			c.storageConfig.FailureDomain = string(domain)
			c.startServer(name, c.crashServer(name))
		}
		time.Sleep(5 * time.Second)
		c.writeLargeFiles()
		test(c)
	})
}

func (c *testCluster) writeLargeFiles() {
	for index := range byte(8) {
		file := c.createFile(index)
		for window := range uint64(3) {
			c.writeBlocks(file, window*format.FragmentBlocks, format.FragmentBlocks)
		}
	}
	c.waitUntilHealthy()
}

func (c *testCluster) addSmallServer(domain string) {
	config := c.storageConfig
	c.storageConfig.FailureDomain, c.storageConfig.CapacityBytes = domain, smallCapacityBytes
	c.startServer("small", nil)
	c.storageConfig = config
	time.Sleep(time.Minute)
}

func (c *testCluster) countGroups(name string) uint32 {
	return findNode(c.getStatus(), name).GroupCount
}

// The only other server in the failure domain of s0 lacks space, so the drain of a running s0 waits.
func TestDrainOfDeadServerStartsRepairAtOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, kill := range map[string]func(*testCluster){
		"marked down":         func(c *testCluster) { c.crashServer("s0"); time.Sleep(10 * time.Second) },
		"not yet marked down": func(c *testCluster) { c.crashServer("s0") },
		"already draining":    func(c *testCluster) { c.drainServer("s0", false); c.crashServer("s0") },
	} {
		t.Run(name, func(t *testing.T) {
			runInDomains(t, "abcc", func(c *testCluster) {
				c.addSmallServer("a")
				kill(c)
				c.drainServer("s0", false)
				time.Sleep(20 * time.Second)
				require.Zero(c, c.countGroups("s0"))
				require.Zero(c, c.runFsck().UnderReplicatedBlockCount)
			})
		})
	}
}

func TestWaitingDrainSurvivesRestart(t *testing.T) {
	runInDomains(t, "abcc", func(c *testCluster) {
		c.addSmallServer("a")
		c.drainServer("s0", false)
		time.Sleep(20 * time.Second)
		groupCount := c.countGroups("s0")
		require.NotZero(c, groupCount)
		disk := c.crashServer("s0")
		time.Sleep(20 * time.Second)
		c.storageConfig.FailureDomain = "a"
		c.startServer("s0", disk)
		c.drainServer("s0", false) // The server runs, but is still marked down.
		time.Sleep(20 * time.Second)
		require.Equal(c, groupCount, c.countGroups("s0"))
	})
}

func TestCancelledDrainDoesNotEvict(t *testing.T) {
	runCluster(t, 4, nil, func(c *testCluster) {
		c.crashServer("s0")
		c.drainServer("s0", false)
		require.True(c, c.getPlacement().Servers[0].Evicted)
		c.drainServer("s0", true)
		require.False(c, c.getPlacement().Servers[0].Evicted)
	})
}

func TestSmallServerInThirdDomainLeavesClusterHealthy(t *testing.T) {
	runInDomains(t, "aabb", func(c *testCluster) {
		c.addSmallServer("c")
		status := c.waitForStatus((*wire.ClusterStatus).GetHealthy)
		require.Contains(c, strings.Join(status.Warnings, "\n"), "two copies in one failure domain")
	})
}

func TestAllCopiesInOneDomainAreAProblem(t *testing.T) {
	runInDomains(t, "aaa", func(c *testCluster) {
		c.addSmallServer("b")
		require.Contains(c, strings.Join(c.getStatus().Problems, "\n"), "all copies in one failure domain")
	})
}

func TestEvictionOfThirdDomainCausesWarning(t *testing.T) {
	runInDomains(t, "aabbc", func(c *testCluster) {
		require.NotContains(c, strings.Join(c.getStatus().Warnings, "\n"), "failure domain")
		c.crashServer("s4")
		c.drainServer("s4", false) // This evicts a server that is down.
		time.Sleep(20 * time.Second)
		require.Zero(c, c.countGroups("s4"))
		require.Contains(c, strings.Join(c.getStatus().Warnings, "\n"), "two copies in one failure domain")
	})
}
