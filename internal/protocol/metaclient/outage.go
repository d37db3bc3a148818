package metaclient

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const diagnosisTimeout = timing.QueryTimeout

// DiagnoseOutage asks each server for its own state, which needs no quorum but an administrator's
// certificate. It returns an Unavailable error that says why the cluster group cannot have a leader, or
// nil if it has one, may soon elect one, or no server answers. The newest topology among the answers counts.
func DiagnoseOutage(ctx context.Context, pool *rpc.Pool, seedAddresses []string) error {
	servers := FindRunningServers(ctx, pool, seedAddresses, diagnosisTimeout)
	newest := FindNewestServer(servers)
	hasLeader := func(server *RunningServer) bool {
		return len(server.Groups) > 0 && server.Groups[format.ClusterGroup].Leader != ""
	}
	if newest == nil {
		return nil
	}
	if err := CheckSameCluster(servers); err != nil {
		if slices.ContainsFunc(slices.Collect(maps.Values(servers)), hasLeader) {
			err = nil // The client may still connect.
		}
		return err
	}
	var missingNames []string
	var blocker string
	runningCount, emptyCount := 0, 0
	for _, member := range newest.Members {
		switch server := servers[member.Name]; {
		case len(newest.ClusterGroupHolders) > 0 && !slices.Contains(newest.ClusterGroupHolders, member.Name):
		case server == nil || len(server.Groups) == 0:
			missingNames = append(missingNames, member.Name)
		case hasLeader(server):
			return nil
		default:
			runningCount, blocker = runningCount+1, cmp.Or(blocker, server.RejoinBlocker)
			if server.Empty {
				emptyCount++
			}
		}
	}
	cause := "no answer from " + strings.Join(missingNames, ", ")
	switch outdatedCause := explainOutdatedServer(servers, newest); {
	case blocker == "" && runningCount > len(missingNames):
		return nil
	case outdatedCause != "":
		cause = outdatedCause
	case len(missingNames) == 0:
		cause = blocker
	case blocker != "":
		cause += "; restarted servers wait for all others. Start the missing ones or, if "
		if runningCount-emptyCount > (runningCount+len(missingNames))/2 {
			cause += "no running server's disk was restored from a backup or an image, run 'blindfs cluster resume --yes'. Only if that fails and "
		}
		var runningAddresses []string
		for _, name := range slices.Sorted(maps.Keys(servers)) {
			runningAddresses = append(runningAddresses, servers[name].Address)
		}
		cause += fmt.Sprintf("the missing servers' data is lost for good, run 'blindfs cluster force-rejoin --lost %s %s'",
			strings.Join(missingNames, ","), strings.Join(runningAddresses, " "))
	}
	return errcode.New(errcode.Unavailable, "the metadata servers have no quorum: %s", cause)
}

// explainOutdatedServer returns "" unless a member of the newest topology refuses another one as unknown.
func explainOutdatedServer(servers map[string]*RunningServer, newest *RunningServer) string {
	isMember := func(name string) bool {
		return servers[name] != nil && slices.ContainsFunc(newest.Members, func(member *wire.MetaMember) bool { return member.Name == name })
	}
	for _, name := range slices.Sorted(maps.Keys(servers)) {
		var refusedPeers []string
		for _, peer := range servers[name].UnknownPeers {
			if isMember(name) && isMember(peer.Name) {
				refusedPeers = append(refusedPeers, peer.Name+" at "+peer.Address)
			}
		}
		if len(refusedPeers) > 0 && servers[name].ClusterId == 0 {
			return fmt.Sprintf("%s has an empty disk, and does not know its callers %s. If they are from before a restore of the cluster, stop them. "+
				"Otherwise list them with 'added = true' in the meta_servers of the server.toml of %s, and restart it", name, strings.Join(refusedPeers, " and "), name)
		}
		if len(refusedPeers) > 0 {
			return fmt.Sprintf("the disk of %s predates the addition of %s. Start the storage servers, which confirm added servers. "+
				"If they run, list the added ones with 'added = true' in the meta_servers of the server.toml of %s, and restart it", name, strings.Join(refusedPeers, " and "), name)
		}
	}
	return ""
}
