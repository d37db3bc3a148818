package consensus

// A recovery of group 0 can lose topologies that the lost servers still have. So it forks the topology before any
// holder votes: the version moves above every lost one, and a wire.TopologyFork records what it continues. No server
// then adopts a lost topology, and one that has it stops. A server that another recovery has forked gets no report,
// and so never votes.

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// startsWithForks reports whether the forks of prefix are the first ones of other.
func startsWithForks(other, prefix *wire.Topology) bool {
	forks, count := other.GetForks(), len(prefix.GetForks())
	return len(forks) >= count && slices.EqualFunc(forks[:count], prefix.GetForks(), func(a, b *wire.TopologyFork) bool { return proto.Equal(a, b) })
}

// isDiscardedBy reports whether a recovery that precedes later has lost earlier.
func isDiscardedBy(earlier, later *wire.Topology) bool {
	count := len(earlier.GetForks())
	return len(later.GetForks()) > count && startsWithForks(later, earlier) && earlier.GetVersion() > later.Forks[count].Version
}

// checkLineage refuses a peer whose topology and this server's come from independent recoveries.
func (n *Node) checkLineage(name string, other *wire.Topology) error {
	if own := n.GetTopology(); !startsWithForks(own, other) && !startsWithForks(other, own) {
		return errcode.New(errcode.Conflict, "'blindfs cluster force-rejoin' has continued metadata servers %s and %s from different logs; start the outdated one on an empty directory",
			name, n.self.name)
	}
	return nil
}

func (n *Node) newDiscardedCommitsError(group uint32, detail string) error {
	return errcode.New(errcode.InvalidArgument,
		"directory %s has commits of group %d, %s, that 'blindfs cluster force-rejoin' has discarded; move it away and start this server on an empty one",
		n.config.Directory, group, detail)
}

// forkTopology returns nil once every server in s has recorded the topology of the recovery that continues the log of
// group 0. Holders that have the same log and topology make the same fork.
func (r *logRecovery) forkTopology(s survey) error {
	g := r.group
	last := g.log.getLastPosition()
	base := format.GetRecoveryBase(getRecoveryNumber(g.node.selectRecoveryTerm(last.term)))
	if stored := g.node.getView().stored; stored.GetVersion() < base {
		next := r.findLastTopology(stored)
		next.Forks = append(next.Forks, &wire.TopologyFork{Version: next.Version, LastTerm: last.term, LastIndex: last.index})
		next.Version = base + next.Version%format.GetRecoveryBase(1)
		g.node.adoptTopology(next)
	}
	versions := map[string]uint64{g.node.self.name: g.node.membership.recordedVersion.Load()}
	for name, response := range s.responses {
		versions[name] = response.RecordedVersion
	}
	for name, version := range versions {
		if version < base {
			return fmt.Errorf("metadata server %s has not recorded the recovery of group 0", name)
		}
	}
	return nil
}

// findLastTopology returns a copy of stored with the changes of the unapplied entries, which the recovery commits.
func (r *logRecovery) findLastTopology(stored *wire.Topology) *wire.Topology {
	g := r.group
	last := &wire.Topology{}
	proto.Merge(last, stored)
	for index := g.appliedIndex + 1; index <= g.log.getLastIndex(); index++ {
		var batch wire.CommandBatch
		if batch.UnmarshalVTUnsafe(g.log.getSlot(index).entry.Data) == nil && batch.Topology != nil && advanceVersion(last, index, batch.Topology) {
			last = batch.Topology
		}
	}
	return last
}
