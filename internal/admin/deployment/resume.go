package deployment

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// discoveryTimeout is the time in which a metadata server must answer to count as running.
	discoveryTimeout = 2 * timing.QueryTimeout
	// resumeTimeout bounds the surveys and elections that follow an attestation.
	resumeTimeout = 3 * timing.FailoverTimeout
)

// Resume attests to the running metadata servers, which it finds through addresses, that their disks were not restored.
// It returns their names once each of their groups has a leader. It calls recordEffect before the first attestation.
func Resume(ctx context.Context, pool *rpc.Pool, recordEffect func(), addresses []string) ([]string, error) {
	running := metaclient.FindRunningServers(ctx, pool, addresses, discoveryTimeout)
	if len(running) == 0 {
		return nil, errcode.New(errcode.Unavailable, "no metadata server answers at %v", addresses)
	}
	if err := metaclient.CheckSameCluster(running); err != nil {
		return nil, err
	}
	members := metaclient.FindNewestServer(running).Members
	maps.DeleteFunc(running, func(name string, _ *metaclient.RunningServer) bool {
		return !slices.ContainsFunc(members, func(member *wire.MetaMember) bool { return member.Name == name })
	})
	for _, isCheckOnly := range []bool{true, false} {
		if !isCheckOnly {
			recordEffect()
		}
		var calls errgroup.Group
		for name, server := range running {
			calls.Go(func() error {
				if _, err := wire.Resume.Call(ctx, pool, server.Address, &wire.ResumeRequest{CheckOnly: isCheckOnly}); err != nil {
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

func checkLeaders(ctx context.Context, pool *rpc.Pool, running map[string]*metaclient.RunningServer) error {
	var failures []error
	for _, name := range slices.Sorted(maps.Keys(running)) {
		status, err := wire.GetConsensusStatus.Call(ctx, pool, running[name].Address, &wire.Empty{})
		if index := slices.IndexFunc(status.GetGroups(), func(group *wire.RaftGroupStatus) bool { return !group.Absent && group.Leader == "" }); index >= 0 {
			err = errcode.New(errcode.Unavailable, "group %d has no leader, which needs a majority of its servers on their own disks, and all during a move", index)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("server %s: %w", name, err))
		}
	}
	return errors.Join(failures...)
}
