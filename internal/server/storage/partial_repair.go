package storage

// A reconciliation needs every shard. While one has no quorum, this server still fetches what the others
// reference. That erases nothing, and leaves the groups unreconciled.

import (
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// partialRepair is the part of a pass that concerns one shard.
type partialRepair struct {
	pass
	shard uint32
}

// listUnreconciled returns a pass for each group with a gap, without claiming it.
func (table *groupTable) listUnreconciled() (passes []pass) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for group, state := range table.states {
		if !state.isReconciled() {
			passes = append(passes, pass{group: group, state: state, gapCount: state.gapCount})
		}
	}
	return passes
}

// newPartialRepairer returns a task that lists each unreconciled group once in each shard that answers.
func (s *Server) newPartialRepairer() func(context.Context) error {
	completed := map[partialRepair]bool{}
	return func(ctx context.Context) error {
		followers := s.assignment.Load().followers
		if !slices.ContainsFunc(followers, func(f *follower) bool { return f.isFailing.Load() }) {
			clear(completed)
			return nil
		}
		for _, unreconciled := range s.groups.listUnreconciled() {
			for _, f := range followers {
				repair := partialRepair{unreconciled, f.shard}
				if completed[repair] || f.isFailing.Load() {
					continue
				}
				c := comparison{server: s}
				references := &listing{request: &wire.ListGroupRequest{Shard: f.shard, Group: repair.group}}
				if err := s.visitReferences(ctx, references, nil, func(sets []blockSet) error { return c.repairBlocks(ctx, sets) }); err != nil {
					return err
				}
				completed[repair] = !c.outcome.blocked
			}
		}
		return nil
	}
}

// isShardFailing reports whether the last request for the changes of file's shard has failed.
func (s *Server) isShardFailing(file format.FileID) bool {
	current := s.assignment.Load()
	shard, err := current.findShard(file)
	return err == nil && current.followers[shard-1].isFailing.Load()
}
