package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// getSilence returns the service time since a server's last heartbeat, including that of earlier terms.
func getSilence(heartbeats map[string]heartbeat, name string, serviceTime time.Duration, inheritedSeconds uint32) time.Duration {
	if record, found := heartbeats[name]; found {
		return serviceTime - record.arrivalTime
	}
	return serviceTime + time.Duration(inheritedSeconds)*time.Second
}

// loadDowntimes returns the last result of recordDowntimes, by server index.
func loadDowntimes(reader kv.Reader) []uint32 {
	return wire.DecodeStored[wire.Downtimes](reader.Get([]byte{prefixDowntimes})).GetSeconds()
}

// getInheritedSeconds returns the downtime that earlier leaders counted for a server.
func (current *leader) getInheritedSeconds(serverIndex int) uint32 {
	if serverIndex >= len(current.inheritedDowntimes) {
		return 0
	}
	return current.inheritedDowntimes[serverIndex]
}

// recordDowntimes replicates the silence of the servers that await eviction, so that the next leader
// continues their eviction delay. It is not part of the placement map, whose changes reach every node.
func (s *service) recordDowntimes(ctx context.Context, current *leader) error {
	placementMap, err := s.readPlacement(ctx)
	if err != nil {
		return err
	}
	heartbeats, serviceTime := current.copyHeartbeats()
	var seconds []uint32
	for index, server := range placementMap.Servers {
		if server.Down && !server.Evicted {
			silence := getSilence(heartbeats, server.Name, serviceTime, current.getInheritedSeconds(index))
			// Capped at the delay, a long silence costs no entries, and a new leader waits DownTimeout.
			seconds = append(seconds, make([]uint32, index+1-len(seconds))...)
			seconds[index] = uint32(min(silence, s.config.EvictionDelay) / time.Second)
		}
	}
	if slices.Equal(seconds, current.recordedDowntimes) {
		return nil
	}
	if err := s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{SetDowntimes: &wire.Downtimes{Seconds: seconds}}).err; err != nil {
		return err
	}
	current.recordedDowntimes = seconds
	return nil
}
