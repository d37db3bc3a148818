package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/server/meta/content"
)

func TestEveryReplicaEnablesStripeRecords(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		for _, server := range c.servers {
			c.waitUntil("stripe records are enabled", func() bool {
				isEnabled, err := readLocal(server.node.Group(contentShard), content.AreStripeRecordsEnabled)
				require.NoError(c, err)
				return isEnabled
			})
		}
	})
}
