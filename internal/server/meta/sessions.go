package meta

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/lock"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

func (l *shardLeader) copyLiveSessions(ctx context.Context) (bool, error) {
	var version, highestID uint64
	err := l.group.ReadLocal(func(reader kv.Reader) error {
		version, highestID = session.GetVersion(reader), session.GetHighestID(reader)
		return nil
	})
	if err != nil {
		return false, err
	}
	sessions, err := readLocal(l.server.node.Group(format.ClusterGroup), func(reader kv.Reader) *wire.LiveSessions {
		if cluster.GetSessionsVersion(reader) <= version {
			return nil
		}
		sessions := cluster.DescribeLiveSessions(reader, version, highestID)
		sessions.ServiceTimeNs = max(int64(cluster.GetServiceTime(reader)), 1)
		return sessions
	})
	if err != nil || sessions == nil {
		return false, err
	}
	sessions.TracksDroppedSessions = l.server.features.HasLevelWithoutWaiting(format.FeatureLevel4)
	return false, l.proposeStep(ctx, kindSetLiveSessions, sessions)
}

// sessionPass visits the expired sessions in order. Each gets one step in a pass, so that a large one delays no other.
type sessionPass struct {
	cursor uint64
	// isRepeatDue is set once a session of this pass needs another step at once.
	isRepeatDue bool
}

// listNext returns the next few sessions, and whether more work is due at once. An empty list ends the pass.
func (p *sessionPass) listNext(group *consensus.Group) (ids []uint64, more bool, err error) {
	ids, err = readLocal(group, func(reader kv.Reader) []uint64 { return session.ListExpired(reader, p.cursor, maxStepSessions) })
	if len(ids) == 0 {
		more, *p = p.isRepeatDue, sessionPass{}
		return nil, more, err
	}
	p.cursor = ids[len(ids)-1]
	return ids, true, nil
}

// cleanSessions takes a step for each of the next few expired sessions. They take turns, because no client waits for this.
func (l *shardLeader) cleanSessions(ctx context.Context) (bool, error) {
	ids, more, err := l.cleanupPass.listNext(l.group)
	for _, l.cleanupPass.cursor = range ids {
		isUnfinished, err := l.cleanSession(ctx, l.cleanupPass.cursor)
		if err != nil {
			return false, err
		}
		l.cleanupPass.isRepeatDue = l.cleanupPass.isRepeatDue || isUnfinished
	}
	return more, err
}

// cleanSession releases some pins of an expired session and settles some of its creations. The last step deletes its slots.
// It reports whether another step can follow at once. A session with locks waits for dropLocks.
func (l *shardLeader) cleanSession(ctx context.Context, id uint64) (more bool, err error) {
	command, creationCursor := &wire.CleanSessionCommand{Session: id}, l.creationCursors[id]
	delete(l.creationCursors, id)
	var hasLocks bool
	creations, err := readLocal(l.group, func(reader kv.Reader) []content.FileKey {
		hasLocks, command.Pins = len(lock.ListFiles(reader, id, 1)) > 0, content.ListPins(reader, id, maxStepFiles)
		return content.ListCreations(reader, id, creationCursor, maxStepFiles)
	})
	if err != nil || hasLocks {
		return false, err
	}
	if err := l.settleCreations(ctx, command, creations); err != nil {
		return false, err
	}
	isDecided := len(command.Linked)+len(command.Unlinked) == len(creations)
	command.Last = isDecided && len(creations) < maxStepFiles && len(command.Pins) < maxStepFiles
	if !isDecided && len(command.Pins) == 0 {
		return false, nil
	}
	if err := l.proposeStep(ctx, kindCleanSession, command); err != nil || command.Last || !isDecided {
		return false, err
	}
	if len(creations) > 0 {
		creationCursor = creations[len(creations)-1]
	}
	l.creationCursors[id] = creationCursor
	return true, nil
}

// settleCreations adds each file to the linked or unlinked files of command, if that is decided. Both
// findings stay true: a tombstone follows every inode, and no expired session can create one.
func (l *shardLeader) settleCreations(ctx context.Context, command *wire.CleanSessionCommand, files []content.FileKey) error {
	keysByShard := map[uint32][][]byte{}
	for _, file := range files {
		shard := format.GetVolumeShard(file.Volume, l.ShardCount)
		keysByShard[shard] = append(keysByShard[shard], file.Encode())
	}
	for shard, keys := range keysByShard {
		response, err := l.server.queryShard(ctx, &wire.ShardQuery{Shard: shard, Session: command.Session, InodeKeys: keys})
		if err != nil {
			return err
		}
		for index, key := range keys {
			if response.HasInode[index] {
				command.Linked = append(command.Linked, key)
			} else if response.SessionExpired {
				command.Unlinked = append(command.Unlinked, key)
			}
		}
	}
	return nil
}

// endClonedSessions runs on the leader of the cluster group. It ends, everywhere, the sessions that
// some shard has found to be cloned.
func (s *Server) endClonedSessions(ctx context.Context) (bool, error) {
	command := new(wire.ClusterCommand)
	// A shard that fails is asked again at the next step.
	responsesByShard, _ := s.queryAllShards(ctx, &wire.ShardQuery{ListClonedSessions: true}, s.queryShard)
	for _, response := range responsesByShard {
		command.EndSessions = append(command.EndSessions, response.GetClonedSessions()...)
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
