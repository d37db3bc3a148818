package meta

// After a recovery of any group (see package consensus), each shard removes what only the lost commits referred to.

import (
	"cmp"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
	"github.com/blindfs/blindfs/internal/server/meta/readlease"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
)

// repairPageFiles is the number of files whose inodes one query looks for.
const repairPageFiles = 256

// Recover implements consensus.Recoverer.
func (shardMachine) Recover(tx kv.Writer, entry consensus.Entry) {
	content.RestartFeed(tx, entry.GetRecoveryNumber())
	content.ResetRepair(tx)
	if entry.Index == 1 {
		content.RecordEmptyRestart(tx, entry.GetRecoveryNumber())
	}
	readlease.ResetHolders(tx, entry)
	namespace.RenumberTombstones(tx, entry.GetRecoveryNumber())
}

func (s *shard) getRecoveryNumber() uint32 {
	term, _ := s.group.Leadership()
	return consensus.Entry{Term: term}.GetRecoveryNumber()
}

func (l *shardLeader) reportRecovery(ctx context.Context) (bool, error) {
	return false, l.server.reportShardRecovery(ctx, l.shard)
}

func (s *Server) reportShardRecovery(ctx context.Context, target *shard) error {
	return s.recordShardRecovery(ctx, &wire.ShardRecovery{Shard: target.Index, RecoveryNumber: target.getRecoveryNumber()})
}

func (s *Server) recordShardRecovery(ctx context.Context, recovery *wire.ShardRecovery) error {
	isRecorded, err := readLocal(s.node.Group(format.ClusterGroup), func(reader kv.Reader) bool { return cluster.IsRecoveryRecorded(reader, recovery) })
	if err == nil && !isRecorded {
		_, err = routing.Call(ctx, s.router, format.ClusterGroup, wire.ReportShardRecovery, recovery)
	}
	return err
}

// repairShard runs a whole repair if one is due. After an error, or under a new leader, it starts again.
func (l *shardLeader) repairShard(ctx context.Context) (bool, error) {
	version, clusterErr := readLocal(l.node.Group(format.ClusterGroup), cluster.GetRepairVersion)
	completedVersion, err := readLocal(l.group, content.RepairCursor.Get)
	if err = cmp.Or(clusterErr, err); err != nil || version <= completedVersion {
		return false, err
	}
	for _, step := range []func(context.Context) error{l.reportEmptyRestart, l.repairVolumes, l.repairFiles, l.deleteTrimmedRecords} {
		if err := step(ctx); err != nil {
			return false, err
		}
	}
	l.server.config.Logger.Info("repaired the shard after a recovery", "group", l.Index)
	return false, l.proposeStep(ctx, kindRepair, &wire.RepairCommand{CompletedVersion: version})
}

// reportEmptyRestart returns once the gates refuse the volumes whose names the shard has lost. Below feature level 4, it only logs that.
func (l *shardLeader) reportEmptyRestart(ctx context.Context) error {
	recovery := &wire.ShardRecovery{Shard: l.Index, RecoveryNumber: l.getRecoveryNumber()}
	err := l.group.Read(ctx, func(reader kv.Reader) error {
		recovery.EmptyRecoveryNumber = content.GetEmptyRecoveryNumber(reader)
		return nil
	})
	if err != nil || recovery.EmptyRecoveryNumber == 0 {
		return err
	}
	if !l.server.features.HasLevel(format.FeatureLevel4) {
		l.server.config.Logger.Error("the shard restarted empty, and its volumes list as empty below feature level 4", "group", l.Index)
		return nil
	}
	_, err = routing.Call(ctx, l.server.router, format.ClusterGroup, wire.ReportShardRecovery, recovery)
	return err
}

func (l *shardLeader) readVolumeFacts(ctx context.Context, volume format.VolumeID) (facts cluster.VolumeFacts, err error) {
	err = l.node.Group(format.ClusterGroup).Read(ctx, func(reader kv.Reader) error {
		facts = cluster.GetVolumeFacts(reader, uint64(volume))
		return nil
	})
	return facts, err
}

func (l *shardLeader) repairVolumes(ctx context.Context) error {
	for volume := format.VolumeID(0); ; {
		var keyEpoch uint64
		snapshotIDs, err := readLocal(l.group, func(reader kv.Reader) []uint64 {
			volume = content.FindNextFence(reader, volume)
			fence := content.LoadVolumeFence(reader, volume)
			if !content.IsVolumeDeleted(reader, volume) {
				keyEpoch = fence.KeyEpoch
			}
			return fence.ListIDs(reader, uint64(volume))
		})
		if err != nil || volume == 0 {
			return err
		}
		if err := l.repairVolume(ctx, volume, keyEpoch, snapshotIDs); err != nil {
			return err
		}
	}
}

// repairVolume removes the key epoch fence and the snapshots that the cluster group does not know. They were read
// before the call, so it has lost or forgotten them for good.
func (l *shardLeader) repairVolume(ctx context.Context, volume format.VolumeID, keyEpoch uint64, snapshotIDs []uint64) error {
	facts, err := l.readVolumeFacts(ctx, volume)
	if err == nil && facts.KeyEpoch != 0 && uint64(facts.KeyEpoch) < keyEpoch {
		err = l.proposeStep(ctx, kindRepair, &wire.RepairCommand{AccessVersion: facts.AccessVersion, Volume: uint64(volume), KeyEpoch: facts.KeyEpoch})
	}
	for _, id := range snapshotIDs {
		for more := !slices.Contains(facts.SnapshotIDs, id); more && err == nil; {
			var response *wire.SnapshotStepResponse
			step := &wire.SnapshotStep{Volume: uint64(volume), Id: id, Action: wire.SnapshotStep_DROP}
			response, err = proposeCommand[wire.SnapshotStepResponse](ctx, l.shard, kindStepSnapshot, step)
			more = response.GetMore()
		}
	}
	return err
}

// repairFiles compares each file with its inode.
func (l *shardLeader) repairFiles(ctx context.Context) error {
	for last := (content.FileKey{}); ; {
		var isSettled []bool
		var marks []*wire.TrashMark
		keys, err := readLocal(l.group, func(reader kv.Reader) []content.FileKey {
			keys := content.ListVolumeFiles(reader, last, repairPageFiles)
			for _, key := range keys {
				isSettled, marks = append(isSettled, content.IsSettled(reader, key)), append(marks, content.GetTrashMark(reader, key))
			}
			return keys
		})
		if err != nil || len(keys) == 0 {
			return err
		}
		if err := l.repairFilePage(ctx, keys, isSettled, marks); err != nil {
			return err
		}
		last = keys[len(keys)-1]
	}
}

// repairFilePage deletes the contents whose inode, or whose deletion, was lost. No inode appears for a settled file. It
// marks those that lack the version of their inode. It skips an unpublished volume, whose restore adds what is missing.
func (l *shardLeader) repairFilePage(ctx context.Context, keys []content.FileKey, isSettled []bool, marks []*wire.TrashMark) error {
	if facts, err := l.readVolumeFacts(ctx, keys[0].Volume); err != nil || facts.KeyEpoch == 0 {
		return err
	}
	query := &wire.ShardQuery{Shard: format.GetVolumeShard(keys[0].Volume, l.ShardCount)}
	for _, key := range keys {
		query.InodeKeys = append(query.InodeKeys, key.Encode())
	}
	response, err := l.server.queryShardLinearizably(ctx, query)
	if err != nil {
		return err
	}
	var unnamed, incomplete [][]byte
	// This read is linearizable and follows that of the inodes, so it misses only the versions that are lost.
	err = l.group.Read(ctx, func(reader kv.Reader) error {
		for index, key := range keys {
			if !response.HasInode[index] && isSettled[index] {
				unnamed = append(unnamed, query.InodeKeys[index])
			} else if content.LacksVersion(reader, key, response.MinContents[index]) {
				incomplete = append(incomplete, query.InodeKeys[index])
			}
		}
		return nil
	})
	for index, required := range response.TrashMarks {
		if err == nil && response.HasInode[index] {
			err = l.repairTrashMark(ctx, marks[index], required)
		}
	}
	for page := range slices.Chunk(incomplete, maxStepFiles) {
		err = cmp.Or(err, l.proposeStep(ctx, kindRepair, &wire.RepairCommand{IncompleteFileKeys: page}))
	}
	for page := range slices.Chunk(unnamed, maxStepFiles) {
		err = cmp.Or(err, l.proposeStep(ctx, kindDeleteFiles, &wire.DeleteFilesCommand{FileKeys: page}))
	}
	return err
}

func (l *shardLeader) deleteTrimmedRecords(ctx context.Context) error {
	for after := uint64(0); ; {
		sequences, err := readLocal(l.group, func(reader kv.Reader) []uint64 { return content.ListTrimmedSequences(reader, after) })
		if err != nil || len(sequences) == 0 {
			return err
		}
		if err := l.proposeStep(ctx, kindRepair, &wire.RepairCommand{TrimmedSequences: sequences}); err != nil {
			return err
		}
		after = sequences[len(sequences)-1]
	}
}
