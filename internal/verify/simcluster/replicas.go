package simcluster

import (
	"context"
	"fmt"
	"path"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// RequireEqualReplicas stops the metadata servers at equal applied indices, compares their databases and
// starts them again. syncDelay is the longest sync of their disks, and timeout bounds the wait for the indices.
func (c *Cluster) RequireEqualReplicas(pool *rpc.Pool, syncDelay, timeout time.Duration) {
	var hosts []string
	for _, node := range c.Meta {
		hosts = append(hosts, node.Name)
	}
	var groupCount int
	for deadline := time.Now().Add(timeout); ; time.Sleep(250 * time.Millisecond) {
		c.Net.Partition(hosts, hosts)
		time.Sleep(2 * syncDelay)
		var err error
		if groupCount, err = c.compareAppliedIndices(pool); err == nil {
			break
		}
		c.Net.Heal()
		require.False(c.t, time.Now().After(deadline), "waited %v for equal applied indices: %v", timeout, err)
	}
	var expected map[string]string
	for _, node := range c.Meta {
		node.Stop()
		if actual := c.readDatabase(node, groupCount); expected == nil {
			expected = actual
		} else {
			require.Equal(c.t, expected, actual, "I8: the databases of %s and %s differ", hosts[0], node.Name)
		}
	}
	require.NotEmpty(c.t, expected)
	c.Net.Heal()
	for _, node := range c.Meta {
		node.Start()
	}
}

func (c *Cluster) compareAppliedIndices(pool *rpc.Pool) (groupCount int, err error) {
	expected := map[int]uint64{}
	for _, node := range c.Meta {
		ctx, cancel := context.WithTimeout(c.t.Context(), 50*time.Millisecond)
		status, err := wire.GetConsensusStatus.Call(ctx, pool, node.GetAddress(), &wire.Empty{})
		cancel()
		if err != nil {
			return 0, fmt.Errorf("%s does not answer: %w", node.Name, err)
		}
		for group, state := range status.Groups {
			if index, ok := expected[group]; ok && index != state.AppliedIndex {
				return 0, fmt.Errorf("%s has applied %d in group %d, expected %d", node.Name, state.AppliedIndex, group, index)
			}
			expected[group] = state.AppliedIndex
		}
	}
	return len(expected), nil
}

func (c *Cluster) readDatabase(node *Node, groupCount int) map[string]string {
	database, err := kv.Open(node.CopyDisk(), path.Join(DataDirectory, "state"), kv.Options{MemoryBytes: 1 << 20})
	require.NoError(c.t, err)
	defer database.Close()
	values := map[string]string{}
	for group := range uint32(groupCount) {
		require.NoError(c.t, database.Store(group).View(func(reader kv.Reader) error {
			reader.Scan(nil, nil, func(key, value []byte) bool {
				values[fmt.Sprintf("%d/%x", group, key)] = string(value)
				return true
			})
			return nil
		}))
	}
	return values
}
