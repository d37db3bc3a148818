package cluster

// From feature level 3 on, the cluster group records which session each version of the live sessions has ended. So
// a shard's copy follows with bytes in proportion to the sessions that have opened and ended.

import (
	"context"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// retainedSessionVersions is how far a shard may lag before it needs the whole list.
const retainedSessionVersions = 1 << 14

func (s *service) startSessionLog(ctx context.Context) error {
	var isStarted bool
	err := s.group.ReadLocal(func(reader kv.Reader) error {
		isStarted = firstLoggedSessionsVersion.get(reader) > 0
		return nil
	})
	if err != nil || isStarted || !s.features.HasLevel(format.FeatureLevel3) {
		return err
	}
	return s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{StartSessionLog: true}).err
}

func applyStartSessionLog(tx kv.Writer) {
	firstLoggedSessionsVersion.raise(tx, sessionsVersion.get(tx)+1)
}

// advanceSessionsVersion takes the ID of the session that has ended, or 0 if one has opened.
func advanceSessionsVersion(tx kv.Writer, endedID uint64) {
	version := sessionsVersion.add(tx, 1)
	if firstLoggedSessionsVersion.get(tx) == 0 {
		return
	}
	if endedID != 0 {
		tx.Set(encodeIDKey(prefixSessionEnd, version), binary.BigEndian.AppendUint64(nil, endedID))
	}
	if version > retainedSessionVersions {
		tx.Delete(encodeIDKey(prefixSessionEnd, version-retainedSessionVersions))
	}
}

// DescribeLiveSessions returns what brings a copy of an earlier version, whose highest ID is highestID, up to date.
func DescribeLiveSessions(reader kv.Reader, version, highestID uint64) *wire.LiveSessions {
	current, firstLogged := sessionsVersion.get(reader), firstLoggedSessionsVersion.get(reader)
	if version == 0 || firstLogged == 0 || version+1 < firstLogged || current-version > retainedSessionVersions {
		return GetLiveSessions(reader)
	}
	sessions := &wire.LiveSessions{Version: current, BaseVersion: version, HighestId: highestSessionID.get(reader), Ids: listSessionsAfter(reader, highestID)}
	reader.Scan(encodeIDKey(prefixSessionEnd, version+1), encodeIDKey(prefixSessionEnd, current+1), func(_, id []byte) bool {
		sessions.EndedIds = append(sessions.EndedIds, binary.BigEndian.Uint64(id))
		return true
	})
	return sessions
}
