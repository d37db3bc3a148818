package meta

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/consensus"
	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/kv"
	"github.com/blindfs/blindfs/internal/meta/cluster"
	"github.com/blindfs/blindfs/internal/meta/content"
	"github.com/blindfs/blindfs/internal/meta/namespace"
	"github.com/blindfs/blindfs/internal/meta/session"
	"github.com/blindfs/blindfs/internal/periodic"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/wire"
)

// Bounds on one step, which keep each Raft entry's apply time short.
const (
	maxStepFiles    = 32
	maxStepSessions = 64
	maxSweepFiles   = 8
)

// stepFunc does a bounded amount of background work, and reports whether more is due at once.
type stepFunc func(ctx context.Context) (more bool, err error)

// runSteps repeats step until ctx ends. A failed step is retried after the poll interval.
func (s *Server) runSteps(ctx context.Context, group uint32, name string, step stepFunc) {
	for range periodic.ImmediateTicks(ctx, s.config.PollInterval) {
		var err error
		for more := true; more && err == nil && ctx.Err() == nil; {
			more, err = step(ctx)
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, errcode.NotLeader) {
			s.config.Logger.Warn("background step failed", "group", group, "task", name, "error", err)
		}
	}
}

// readLocal returns what read finds in this server's replica of a group. The replica can lag, so
// the caller may act only on facts that stay true.
func readLocal[Result any](group *consensus.Group, read func(kv.Reader) Result) (result Result, err error) {
	err = group.ReadLocal(func(reader kv.Reader) error {
		result = read(reader)
		return nil
	})
	return result, err
}

// shardLeader runs a shard's background tasks during one term. Each task has its own goroutine, and
// each of the cursors belongs to one task.
type shardLeader struct {
	*shard
	server *Server

	sessionCursor uint64
	sweepCursor   content.FileKey
	feedSamples   []feedSample
}

// feedSample records that the feed had reached a sequence at some time.
type feedSample struct {
	time     time.Time
	sequence uint64
}

func (s *Server) leadShard(ctx context.Context, led *shard) {
	leader := &shardLeader{shard: led, server: s}
	var tasks sync.WaitGroup
	startTask := func(name string, step stepFunc) {
		tasks.Go(func() { s.runSteps(ctx, led.Index, name, step) })
	}
	startTask("copy live sessions", leader.copyLiveSessions)
	startTask("fence placement", leader.fencePlacement)
	startTask("follow access log", leader.followAccess)
	startTask("purge volumes", leader.purgeVolumes)
	startTask("clean sessions", leader.cleanSessions)
	startTask("apply tombstones", leader.applyTombstones)
	startTask("sweep files", leader.sweepFiles)
	startTask("trim feed", leader.trimFeed)
	tasks.Wait()
}

func (l *shardLeader) proposeStep(ctx context.Context, kind commandKind, message rpc.Message) error {
	_, err := proposeCommand[wire.Empty](ctx, l.shard, kind, message)
	return err
}

// copyFromCluster proposes the message that load builds from the cluster group, if the version
// there is newer than the shard's.
func (l *shardLeader) copyFromCluster(ctx context.Context, kind commandKind,
	getShardVersion, getClusterVersion func(kv.Reader) uint64, load func(kv.Reader) rpc.Message,
) error {
	shardVersion, err := readLocal(l.group, getShardVersion)
	if err != nil {
		return err
	}
	message, err := readLocal(l.server.node.Group(format.ClusterGroup), func(reader kv.Reader) rpc.Message {
		if getClusterVersion(reader) <= shardVersion {
			return nil
		}
		return load(reader)
	})
	if err != nil || message == nil {
		return err
	}
	return l.proposeStep(ctx, kind, message)
}

func (l *shardLeader) copyLiveSessions(ctx context.Context) (bool, error) {
	return false, l.copyFromCluster(ctx, kindSetLiveSessions, session.GetVersion, cluster.GetSessionsVersion,
		func(reader kv.Reader) rpc.Message { return cluster.GetLiveSessions(reader) })
}

func (l *shardLeader) fencePlacement(ctx context.Context) (bool, error) {
	return false, l.copyFromCluster(ctx, kindFencePlacement, content.GetFenceEpoch, cluster.GetPlacementEpoch,
		func(reader kv.Reader) rpc.Message {
			placement := cluster.GetPlacement(reader)
			command := &wire.FencePlacementCommand{MapEpoch: placement.Epoch}
			for _, group := range placement.Groups {
				command.GroupEpochs = append(command.GroupEpochs, group.Epoch)
			}
			return command
		})
}

// cleanSessions cleans the next few expired sessions. It returns to the first one after a pause.
func (l *shardLeader) cleanSessions(ctx context.Context) (bool, error) {
	ids, err := readLocal(l.group, func(reader kv.Reader) []uint64 {
		return session.ListExpired(reader, l.sessionCursor, maxStepSessions)
	})
	if err != nil || len(ids) == 0 {
		l.sessionCursor = 0
		return false, err
	}
	for _, l.sessionCursor = range ids {
		if err := l.cleanSession(ctx, l.sessionCursor); err != nil {
			return false, err
		}
	}
	return true, nil
}

// cleanSession releases the locks and pins of an expired session, settles its creations and deletes
// its slots. If a step cannot be taken yet, the session is left for a later pass.
func (l *shardLeader) cleanSession(ctx context.Context, id uint64) error {
	if isDone, err := l.dropLocks(ctx, id); !isDone {
		return err
	}
	var creationCursor content.FileKey
	for {
		command := &wire.CleanSessionCommand{Session: id}
		creations, err := readLocal(l.group, func(reader kv.Reader) []content.FileKey {
			command.Pins = content.ListPins(reader, id, maxStepFiles)
			return content.ListCreations(reader, id, creationCursor, maxStepFiles)
		})
		if err != nil {
			return err
		}
		for _, creationCursor = range creations {
			if err := l.settleCreation(command, creationCursor); err != nil {
				return err
			}
		}
		isDecided := len(command.Linked)+len(command.Unlinked) == len(creations)
		command.Last = isDecided && len(creations) < maxStepFiles && len(command.Pins) < maxStepFiles
		if !isDecided && len(command.Pins) == 0 {
			return nil
		}
		if err := l.proposeStep(ctx, kindCleanSession, command); err != nil || command.Last || !isDecided {
			return err
		}
	}
}

// settleCreation adds a file to the linked or unlinked files of command, if that is decided. Both
// findings stay true: a tombstone follows every inode, and no expired session can create one.
func (l *shardLeader) settleCreation(command *wire.CleanSessionCommand, key content.FileKey) error {
	return l.server.node.Group(format.GetVolumeShard(key.Volume, l.ShardCount)).ReadLocal(func(reader kv.Reader) error {
		if namespace.HasInode(reader, key.Volume, key.File) {
			command.Linked = append(command.Linked, key.Encode())
		} else if session.IsExpired(reader, command.Session) {
			command.Unlinked = append(command.Unlinked, key.Encode())
		}
		return nil
	})
}

// applyTombstones deletes the next few files that each shard's namespace has given up.
func (l *shardLeader) applyTombstones(ctx context.Context) (more bool, err error) {
	for _, source := range l.server.shards {
		cursor, err := readLocal(l.group, func(reader kv.Reader) uint64 { return content.GetTombstoneCursor(reader, source.Index) })
		if err != nil {
			return false, err
		}
		tombstones, err := readLocal(source.group, func(reader kv.Reader) []content.Tombstone {
			return namespace.ListTombstones(reader, l.Index, cursor, maxStepFiles)
		})
		if err != nil {
			return false, err
		}
		if len(tombstones) == 0 {
			continue
		}
		command := &wire.DeleteFilesCommand{SourceShard: source.Index, Cursor: tombstones[len(tombstones)-1].Sequence}
		for _, tombstone := range tombstones {
			command.FileKeys = append(command.FileKeys, tombstone.Key.Encode())
		}
		if err := l.proposeStep(ctx, kindDeleteFiles, command); err != nil {
			return false, err
		}
		more = more || len(tombstones) == maxStepFiles
	}
	return more, nil
}

// sweepFiles gives the next few files a step each, in rotation, so that a huge one delays no other.
func (l *shardLeader) sweepFiles(ctx context.Context) (bool, error) {
	keys, err := readLocal(l.group, func(reader kv.Reader) []content.FileKey {
		return content.ListSweeps(reader, l.sweepCursor, maxSweepFiles)
	})
	wasAtStart := l.sweepCursor == content.FileKey{}
	l.sweepCursor = content.FileKey{}
	if err != nil || len(keys) == 0 {
		return !wasAtStart, err
	}
	command := new(wire.SweepCommand)
	for _, l.sweepCursor = range keys {
		command.FileKeys = append(command.FileKeys, l.sweepCursor.Encode())
	}
	return true, l.proposeStep(ctx, kindSweep, command)
}

// trimFeed bounds the change feed. Ages come from this leader's monotonic clock, so a clock jump
// cannot trim early, and a new leader keeps the existing records for a full retention period.
func (l *shardLeader) trimFeed(ctx context.Context) (bool, error) {
	const samplesPerRetention = 1024
	retention := l.server.config.FeedRetention
	command, err := readLocal(l.group, func(reader kv.Reader) *wire.TrimFeedCommand {
		if count := len(l.feedSamples); count == 0 || time.Since(l.feedSamples[count-1].time) > retention/samplesPerRetention {
			l.feedSamples = append(l.feedSamples, feedSample{time.Now(), content.GetFeedSequence(reader)})
		}
		for len(l.feedSamples) > 1 && time.Since(l.feedSamples[1].time) >= retention {
			l.feedSamples = l.feedSamples[1:]
		}
		var expiredSequence uint64
		if oldest := l.feedSamples[0]; time.Since(oldest.time) >= retention {
			expiredSequence = oldest.sequence
		}
		return content.PlanTrim(reader, expiredSequence, l.server.config.MaxFeedBytes)
	})
	if err != nil || command == nil {
		return false, err
	}
	// Only a backlog continues at once. Otherwise a full feed would be trimmed after every commit.
	return command.RecordCount == content.MaxTrimRecords, l.proposeStep(ctx, kindTrimFeed, command)
}

// endClonedSessions runs on the leader of the cluster group. It ends, everywhere, the sessions that
// some shard has found to be cloned.
func (s *Server) endClonedSessions(ctx context.Context) (bool, error) {
	command := new(wire.ClusterCommand)
	for _, source := range s.shards {
		ids, err := readLocal(source.group, session.ListCloned)
		if err != nil {
			return false, err
		}
		command.EndSessions = append(command.EndSessions, ids...)
	}
	if len(command.EndSessions) == 0 {
		return false, nil
	}
	encoded, err := command.MarshalVT()
	if err == nil {
		_, err = s.node.Group(format.ClusterGroup).Propose(ctx, encoded)
	}
	return false, err
}
