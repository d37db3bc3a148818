package deployment

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// resumeTimeout bounds the surveys and elections that follow an attestation.
const resumeTimeout = 3 * timing.FailoverTimeout

// Resume attests to the running metadata servers, which it finds through addresses, that their disks were not restored.
// It returns their names once each of their groups has a leader. It calls recordEffect before the first attestation.
func Resume(ctx context.Context, pool *rpc.Pool, recordEffect func(), addresses []string) ([]string, error) {
	running := findRunningServers(ctx, pool, addresses)
	if len(running) == 0 {
		return nil, errcode.New(errcode.Unavailable, "no metadata server answers at %v", addresses)
	}
	for _, isCheckOnly := range []bool{true, false} {
		if !isCheckOnly {
			recordEffect()
		}
		var calls errgroup.Group
		for name, address := range running {
			calls.Go(func() error {
				if _, err := wire.Resume.Call(ctx, pool, address, &wire.ResumeRequest{CheckOnly: isCheckOnly}); err != nil {
					return fmt.Errorf("server %s: %w", name, err)
				}
				return nil
			})
		}
		if err := calls.Wait(); err != nil {
			return nil, err
		}
	}
	for deadline := time.Now().Add(resumeTimeout); ; {
		err := checkLeaders(ctx, pool, running)
		if err == nil || time.Now().After(deadline) || periodic.Sleep(ctx, timing.Tick) != nil {
			return slices.Sorted(maps.Keys(running)), err
		}
	}
}

// findRunningServers returns an address by name for the servers that answer at addresses, and for the peers that they reveal.
func findRunningServers(ctx context.Context, pool *rpc.Pool, addresses []string) map[string]string {
	running, isQueried := map[string]string{}, map[string]bool{}
	for len(addresses) > 0 {
		queryCtx, cancel := context.WithTimeout(ctx, 2*timing.QueryTimeout)
		statuses := make([]*wire.ConsensusStatus, len(addresses))
		var calls sync.WaitGroup
		for index, address := range addresses {
			isQueried[address] = true
			calls.Go(func() { statuses[index], _ = wire.GetConsensusStatus.Call(queryCtx, pool, address, &wire.Empty{}) })
		}
		calls.Wait()
		cancel()
		var members []*wire.MetaMember
		for index, status := range statuses {
			if status != nil {
				running[status.Name], members = addresses[index], append(members, status.Members...)
			}
		}
		addresses = nil
		for _, member := range members {
			if running[member.Name] == "" && !isQueried[member.Address] && !slices.Contains(addresses, member.Address) {
				addresses = append(addresses, member.Address)
			}
		}
	}
	return running
}

func checkLeaders(ctx context.Context, pool *rpc.Pool, running map[string]string) error {
	var failures []error
	for _, name := range slices.Sorted(maps.Keys(running)) {
		status, err := wire.GetConsensusStatus.Call(ctx, pool, running[name], &wire.Empty{})
		if index := slices.IndexFunc(status.GetGroups(), func(group *wire.RaftGroupStatus) bool { return !group.Absent && group.Leader == "" }); index >= 0 {
			err = errcode.New(errcode.Unavailable, "group %d has no leader, which needs a majority of its servers on their own disks, and all during a move", index)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("server %s: %w", name, err))
		}
	}
	return errors.Join(failures...)
}
