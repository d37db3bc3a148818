package simcluster

import (
	"context"
	"fmt"
	"path"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// RequireEqualReplicas stops the metadata servers at equal applied indices, compares their replicas, requires
// that they store no other group, and starts them again.
// syncDelay is the longest sync of their disks, and timeout bounds the wait for the indices.
func (c *Cluster) RequireEqualReplicas(pool *rpc.Pool, syncDelay, timeout time.Duration) {
	var hosts []string
	for _, node := range c.Meta {
		hosts = append(hosts, node.Name)
	}
	var statuses []*wire.ConsensusStatus
	for deadline := time.Now().Add(timeout); ; time.Sleep(250 * time.Millisecond) {
		c.Net.Partition(hosts, hosts)
		time.Sleep(2 * syncDelay)
		var err error
		if statuses, err = c.compareAppliedIndices(pool); err == nil {
			break
		}
		c.Net.Heal()
		require.False(c.t, time.Now().After(deadline), "waited %v for equal applied indices: %v", timeout, err)
	}
	expected := map[int]map[string]string{}
	for index, node := range c.Meta {
		node.Stop()
		for group, actual := range c.readDatabase(node, len(statuses[index].Groups)) {
			switch {
			case statuses[index].Groups[group].Absent:
				require.Empty(c.t, actual, "%s stores group %d, which it does not hold", node.Name, group)
			case expected[group] == nil:
				expected[group] = actual
			default:
				require.Equal(c.t, expected[group], actual, "I8: group %d differs on %s", group, node.Name)
			}
		}
	}
	require.NotEmpty(c.t, expected[format.ClusterGroup])
	c.Net.Heal()
	for _, node := range c.Meta {
		node.Start()
	}
}

func (c *Cluster) compareAppliedIndices(pool *rpc.Pool) (statuses []*wire.ConsensusStatus, err error) {
	expected := map[int]uint64{}
	for _, node := range c.Meta {
		ctx, cancel := context.WithTimeout(c.t.Context(), 50*time.Millisecond)
		status, err := wire.GetConsensusStatus.Call(ctx, pool, node.GetAddress(), &wire.Empty{})
		cancel()
		if err != nil {
			return nil, fmt.Errorf("%s does not answer: %w", node.Name, err)
		}
		statuses = append(statuses, status)
		for group, state := range status.Groups {
			if state.Absent {
				continue
			}
			if index, ok := expected[group]; ok && index != state.AppliedIndex {
				return nil, fmt.Errorf("%s has applied %d in group %d, expected %d", node.Name, state.AppliedIndex, group, index)
			}
			expected[group] = state.AppliedIndex
		}
	}
	return statuses, nil
}

func (c *Cluster) readDatabase(node *Node, groupCount int) (groups []map[string]string) {
	database, err := kv.Open(node.CopyDisk(), path.Join(DataDirectory, "state"), kv.Options{MemoryBytes: 1 << 20})
	require.NoError(c.t, err)
	defer database.Close()
	for group := range uint32(groupCount) {
		values := map[string]string{}
		groups = append(groups, values)
		require.NoError(c.t, database.Store(group).View(func(reader kv.Reader) error {
			reader.Scan(nil, nil, func(key, value []byte) bool {
				values[fmt.Sprintf("%x", key)] = string(value)
				return true
			})
			return nil
		}))
	}
	return groups
}
