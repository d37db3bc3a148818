package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/kv"
)

func TestServerWithoutLinkToLeaderCopiesPrerequisites(t *testing.T) {
	for name, retentionBytes := range map[string]int{"entries": 1 << 20, "snapshot": 1} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{serverCount: 3, groupCount: 2, retentionBytes: retentionBytes}, func(t *testing.T, c *testCluster) {
				var first, second *testServer
				c.waitUntil("the groups have different leaders", func() bool {
					first, second = findLeader(c.servers, 0), findLeader(c.servers, 1)
					return first != nil && second != nil && first != second
				})
				time.Sleep(10 * time.Second) // The leaders reach their preferred servers.
				first, second = c.waitForLeader(c.servers, 0), c.waitForLeader(c.servers, 1)
				lagging := c.listOthers(first, second)[0]
				c.partition([]*testServer{first}, []*testServer{lagging})
				prerequisites := makeCommands(20, 1000)
				for _, command := range prerequisites {
					require.NoError(t, proposeWithTimeout(first.getGroup(0), command))
				}
				time.Sleep(5 * time.Second)
				require.Empty(t, readLocalList(t, lagging.getGroup(0)))

				require.NoError(t, proposeWithTimeout(second.getGroup(1), "data"))
				c.waitUntil("the lagging server has the data", func() bool { return slices.Contains(readLocalList(t, lagging.getGroup(1)), "data") })
				require.Equal(t, prerequisites, readLocalList(t, lagging.getGroup(0)))
				require.Equal(t, name == "snapshot", c.snapshotChunkCount.Load() > 0)

				c.crash(first)
				c.requireList(c.listOthers(first), prerequisites...)
			})
		})
	}
}

func readLocalList(t *testing.T, g *Group) (list []string) {
	require.NoError(t, g.ReadLocal(func(reader kv.Reader) error {
		list = getList(reader)
		return nil
	}))
	return list
}
