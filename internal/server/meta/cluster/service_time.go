package cluster

// The replicated service time is the sum of the leaders' service times since the cluster reached feature
// level 2. It never runs faster than real time, whatever the wall clocks show, so it measures every period
// after which data is deleted. From that level on each command carries it, and it is 0 before.

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// ServiceTimeResolution is the service time after which a leader replicates it without another command.
const ServiceTimeResolution = 10 * time.Second

// GetServiceTime returns the replicated service time.
func GetServiceTime(reader kv.Reader) time.Duration {
	return decodeServiceTime(reader.Get([]byte{prefixServiceTime}))
}

func encodeServiceTime(serviceTime time.Duration) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(serviceTime))
}

func decodeServiceTime(value []byte) time.Duration {
	if value == nil {
		return 0
	}
	return time.Duration(binary.BigEndian.Uint64(value))
}

// advanceServiceTime returns the service time of a command, or 0 if it carries none.
func advanceServiceTime(tx kv.Writer, proposed time.Duration) time.Duration {
	if proposed == 0 {
		return 0
	}
	serviceTime := max(proposed, GetServiceTime(tx))
	tx.Set([]byte{prefixServiceTime}, encodeServiceTime(serviceTime))
	return serviceTime
}

// getProposedServiceTime returns the service time for a new command.
func (s *service) getProposedServiceTime() time.Duration {
	current := s.leader.Load()
	if current == nil {
		return 1 // The stored time applies.
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return max(1, current.inheritedServiceTime+current.serviceTime)
}

// handleGetServiceTime answers from the leader's memory, because the replicated time lags. The time of a deposed
// leader stands still, so a quorum confirms the leadership first.
func (s *service) handleGetServiceTime(ctx context.Context, _ rpc.Peer, _ *wire.Empty) (*wire.ServiceTime, error) {
	if err := s.group.AwaitLeader(ctx); err != nil {
		return nil, err
	}
	var stored time.Duration
	err := s.group.Read(ctx, func(reader kv.Reader) error {
		stored = GetServiceTime(reader)
		return nil
	})
	if err == nil {
		_, err = s.getLeader()
	}
	return &wire.ServiceTime{Nanoseconds: int64(max(stored, s.getProposedServiceTime()))}, err
}

// recordServiceTime proposes an empty command if no other has carried the service time for ServiceTimeResolution.
func (s *service) recordServiceTime(ctx context.Context) error {
	var stored time.Duration
	err := s.group.ReadLocal(func(reader kv.Reader) error {
		stored = GetServiceTime(reader)
		return nil
	})
	if proposed := s.getProposedServiceTime(); err != nil || stored > 0 && proposed-stored < ServiceTimeResolution {
		return err
	}
	return s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{RecordServiceTime: true}).err
}
