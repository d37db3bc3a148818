package meta_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestLeaderCutOffFromClientsHandsOver(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithOneShard(t, func(t *testing.T, cluster *simcluster.Cluster) {
		getLeader := func() string { return getConsensusStatus(cluster.Meta[0]).Groups[1].Leader }
		time.Sleep(10 * time.Second)
		require.Equal(t, "meta2", getLeader())
		var hosts []string
		var writers sync.WaitGroup
		longestCalls, endTime := make([]time.Duration, 8), time.Now().Add(7*time.Second)
		for index := range longestCalls {
			hosts = append(hosts, fmt.Sprint("writer", index))
			volume := cluster.OpenVolume(hosts[index])
			file := clienttest.CreateInode(t, volume, format.RootID, hosts[index], namespace.NewInode{}).ID
			writers.Go(func() {
				for ; time.Now().Before(endTime); time.Sleep(20 * time.Millisecond) {
					startTime := time.Now()
					if err := volume.WriteAt(t.Context(), file, []byte{1}, 0); err != nil {
						t.Error(err)
					}
					longestCalls[index] = max(longestCalls[index], time.Since(startTime))
				}
			})
		}
		time.Sleep(time.Second)
		cluster.Net.Partition(hosts, []string{"meta2"})
		time.Sleep(4 * time.Second)
		leader := getLeader()
		writers.Wait()
		require.NotEqual(t, "meta2", leader)
		t.Log("the longest calls:", longestCalls)
		for _, duration := range longestCalls {
			require.Less(t, duration, 1500*time.Millisecond)
		}

		time.Sleep(15 * time.Second)
		require.Equal(t, leader, getLeader())
		cluster.Net.Heal()
		time.Sleep(20 * time.Second)
		require.Equal(t, "meta2", getLeader())
	})
}
