package namespace

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

const (
	// holdersPerPass is the number of sessions with holds that one pass checks for expiry.
	holdersPerPass = 256
	// tombstonesPerDelivery keeps the apply time of the target's Raft entry short.
	tombstonesPerDelivery = 32
	// deliveryTimeout bounds how long a shard without a quorum delays a pass.
	deliveryTimeout = timing.QueryTimeout
)

// cleaner proposes the cleanup commands of one shard during one term of leadership.
type cleaner struct {
	*service
	shard      uint32
	graceTimer graceTimer
	// hasGracePeriodEnded is set once that of the inherited orphans has.
	hasGracePeriodEnded bool
	lastHolder          uint64
	removedOwners       removedOwners
}

func (s *service) runCleaner(ctx context.Context, shard uint32) {
	c := &cleaner{service: s, shard: shard}
	// The grace period of inherited orphans has just restarted. A preferred leader that keeps failing and returning would restart
	// it for ever, so it may not take over until they are reclaimed.
	group := s.node.Group(shard)
	removed, added, _ := c.getQueueBounds(getOrphanQueue()) // A failure ends the term.
	allowTakeovers := func() {}
	if removed < added {
		group.AddTakeoverRefusals(1)
		allowTakeovers = sync.OnceFunc(func() { group.AddTakeoverRefusals(-1) })
	}
	defer allowTakeovers()
	for periodic.Sleep(ctx, s.GracePeriod/passesPerGracePeriod) == nil {
		err := errors.Join(c.releaseExpiredHolds(ctx), c.reclaimOrphans(ctx), c.deliverAllTombstones(ctx))
		if err != nil && ctx.Err() == nil {
			s.Logger.Debug("namespace cleanup failed", "shard", shard, "error", err)
		}
		if c.hasGracePeriodEnded {
			allowTakeovers()
		}
	}
}

// proposeUntilDone repeats a cleanup command until it has processed its last batch.
func (c *cleaner) proposeUntilDone(ctx context.Context, command *wire.NamespaceCommand) error {
	for {
		applied, err := c.proposeCommand(ctx, c.shard, command)
		if err != nil || !applied.more {
			return err
		}
	}
}

func (c *cleaner) releaseExpiredHolds(ctx context.Context) error {
	now, err := readCleanupTime(c.node.Group(format.ClusterGroup).ReadLocal)
	if err != nil {
		return err
	}
	for range holdersPerPass {
		var expired bool
		var retention *retainedHolds
		err := c.node.Group(c.shard).ReadLocal(func(r kv.Reader) error {
			c.lastHolder = findNextHolder(r, c.lastHolder)
			if expired = c.lastHolder != 0 && session.IsExpired(r, c.lastHolder); expired && isRetained(r, c.lastHolder, now) {
				retention = describeRetention(r, c.lastHolder)
			}
			return nil
		})
		if retention != nil {
			err = c.releaseIfOwnerIsRemoved(ctx, c.lastHolder, retention)
		} else if expired {
			err = c.releaseSession(ctx, c.lastHolder)
		}
		if err != nil || c.lastHolder == 0 {
			return err
		}
	}
	return nil
}

// releaseSession reads the service time linearizably, because an outdated one would shorten a retention.
func (c *cleaner) releaseSession(ctx context.Context, sessionID uint64) error {
	readContext, cancel := context.WithTimeout(ctx, c.Router.ExtendTimeout(deliveryTimeout))
	defer cancel()
	now, err := readCleanupTime(func(read func(kv.Reader) error) error {
		return c.node.Group(format.ClusterGroup).Read(readContext, read)
	})
	if err != nil {
		return err
	}
	return c.proposeUntilDone(ctx, &wire.NamespaceCommand{Command: &wire.NamespaceCommand_ReleaseSession{ReleaseSession: sessionID}, ServiceTimeNs: int64(now.serviceTime)})
}

func readCleanupTime(readCluster func(func(kv.Reader) error) error) (cleanupTime, error) {
	now := cleanupTime{wallTime: time.Now()}
	err := readCluster(func(r kv.Reader) error {
		now.serviceTime = cluster.GetServiceTime(r)
		return nil
	})
	return now, err
}

func (c *cleaner) getQueueBounds(q queue) (removed, added uint64, err error) {
	err = c.node.Group(c.shard).ReadLocal(func(r kv.Reader) error {
		removed, added = q.getBounds(r)
		return nil
	})
	return removed, added, err
}

func (c *cleaner) reclaimOrphans(ctx context.Context) error {
	removed, added, err := c.getQueueBounds(getOrphanQueue())
	if err != nil {
		return err
	}
	throughSequence, hasEnded := c.graceTimer.advance(c.node.Group(format.ClusterGroup), added)
	if !hasEnded {
		return nil
	}
	c.hasGracePeriodEnded = true
	reclaim := &wire.NamespaceCommand_ReclaimOrphans{
		ThroughSequence: throughSequence, ShardCount: c.ShardCount, HasAddedShards: c.Router.GetShardCount() > c.ShardCount,
	}
	if reclaim.ThroughSequence <= removed {
		return nil
	}
	return c.proposeUntilDone(ctx, &wire.NamespaceCommand{Command: &wire.NamespaceCommand_ReclaimOrphans_{ReclaimOrphans: reclaim}})
}

func (c *cleaner) deliverAllTombstones(ctx context.Context) error {
	var deliveries errgroup.Group
	for target := uint32(1); target <= c.Router.GetShardCount(); target++ {
		if removed, added, _ := c.getQueueBounds(getTombstoneQueue(target)); removed < added { // A failure ends the term.
			deliveries.Go(func() error {
				for removed < added {
					trim := &wire.NamespaceCommand_TrimTombstones{TargetShard: target, ThroughSequence: removed}
					err := c.deliverTombstones(ctx, trim)
					if trim.ThroughSequence == removed {
						return err
					}
					removed = trim.ThroughSequence
					if err := errors.Join(err, c.proposeUntilDone(ctx, &wire.NamespaceCommand{Command: &wire.NamespaceCommand_TrimTombstones_{TrimTombstones: trim}})); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return deliveries.Wait()
}

// deliverTombstones sends the target of trim a batch of the tombstones above its sequence, and extends trim by those that
// the target has applied.
func (c *cleaner) deliverTombstones(ctx context.Context, trim *wire.NamespaceCommand_TrimTombstones) error {
	for range cleanupBatchSize / tombstonesPerDelivery {
		command := &wire.DeleteFilesCommand{SourceShard: c.shard}
		err := c.node.Group(c.shard).ReadLocal(func(r kv.Reader) error {
			for _, tombstone := range ListTombstones(r, trim.TargetShard, trim.ThroughSequence, tombstonesPerDelivery) {
				command.Cursor, command.FileKeys = tombstone.Sequence, append(command.FileKeys, tombstone.Key.Encode())
				command.TrashVersions = append(command.TrashVersions, tombstone.TrashVersion)
			}
			return nil
		})
		if err != nil || command.Cursor == 0 {
			return err
		}
		if slices.Max(command.TrashVersions) == 0 && len(trim.BlockCounts) == 0 {
			command.TrashVersions = nil // This is always so below feature level 3.
		}
		callContext, cancel := context.WithTimeout(ctx, c.Router.ExtendTimeout(deliveryTimeout))
		response, err := routing.Call(callContext, c.Router, trim.TargetShard, wire.DeliverTombstones, &wire.TombstoneDelivery{Shard: trim.TargetShard, Command: command})
		cancel()
		if err != nil {
			return err
		}
		trim.ThroughSequence, trim.BlockCounts = command.Cursor, append(trim.BlockCounts, response.BlockCounts...)
	}
	return nil
}
