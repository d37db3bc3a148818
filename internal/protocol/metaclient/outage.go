package metaclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const diagnosisTimeout = timing.QueryTimeout

// DiagnoseOutage asks each server for its own state, which needs no quorum but an administrator's
// certificate. It returns an Unavailable error that says why the cluster group cannot have a leader, or
// nil if it has one, may soon elect one, or no server answers.
func DiagnoseOutage(ctx context.Context, pool *rpc.Pool, seedAddresses []string) error {
	var members []*wire.MetaMember
	for _, report := range queryServers(ctx, pool, seedAddresses) {
		members = slices.DeleteFunc(report.Members, func(member *wire.MetaMember) bool {
			return len(report.ClusterGroupHolders) > 0 && !slices.Contains(report.ClusterGroupHolders, member.Name)
		})
	}
	var addresses []string
	for _, member := range members {
		addresses = append(addresses, member.Address)
	}
	reports := queryServers(ctx, pool, addresses)

	var missingNames, runningAddresses []string
	var blocker string
	emptyCount := 0
	for _, member := range members {
		switch report := reports[member.Address]; {
		case len(report.GetGroups()) == 0:
			missingNames = append(missingNames, member.Name)
		case report.Groups[format.ClusterGroup].Leader != "":
			return nil
		default:
			runningAddresses, blocker = append(runningAddresses, member.Address), cmp.Or(blocker, report.RejoinBlocker)
			if report.Empty {
				emptyCount++
			}
		}
	}
	cause := "no answer from " + strings.Join(missingNames, ", ")
	switch {
	case blocker == "" && len(runningAddresses) > len(missingNames) || len(members) == 0:
		return nil
	case len(missingNames) == 0:
		cause = blocker
	case blocker != "":
		cause += "; restarted servers wait for all others. Start the missing ones or, if "
		if len(runningAddresses)-emptyCount > len(members)/2 {
			cause += "no running server's disk was restored from a backup or an image, run 'blindfs cluster resume --yes'. Only if that fails and "
		}
		cause += fmt.Sprintf("the missing servers' data is lost for good, run 'blindfs cluster force-rejoin --lost %s %s'",
			strings.Join(missingNames, ","), strings.Join(runningAddresses, " "))
	}
	return errcode.New(errcode.Unavailable, "the metadata servers have no quorum: %s", cause)
}

// queryServers returns the reports of the servers that answer, by address.
func queryServers(ctx context.Context, pool *rpc.Pool, addresses []string) map[string]*wire.ConsensusStatus {
	ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	reports := map[string]*wire.ConsensusStatus{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			if report, err := wire.GetConsensusStatus.Call(ctx, pool, address, &wire.Empty{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[address] = report
			}
		})
	}
	calls.Wait()
	return reports
}
