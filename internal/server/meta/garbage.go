package meta

import (
	"context"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/namespace"
)

// handleDeliverTombstones deletes or trashes files that a namespace has unlinked, except those of an earlier delivery.
func (s *Server) handleDeliverTombstones(ctx context.Context, caller rpc.Peer, delivery *wire.TombstoneDelivery) (*wire.TombstoneDeliveryResponse, error) {
	if err := s.router.CheckCaller(caller); err != nil {
		return nil, err
	}
	command := delivery.Command
	keys, err := content.ParseFileKeys(command.GetFileKeys())
	if err != nil || len(keys) == 0 {
		return &wire.TombstoneDeliveryResponse{}, err
	}
	target, err := s.parseShard(ctx, delivery.Shard)
	if err != nil {
		return nil, err
	}
	if err := target.group.AwaitLeader(ctx); err != nil {
		return nil, err
	}
	cursor, err := readLocal(target.group, func(reader kv.Reader) uint64 { return content.GetTombstoneCursor(reader, command.SourceShard) })
	hasMarks := len(command.TrashVersions) == len(keys)
	if err == nil && cursor < command.Cursor {
		command.FileKeys = command.FileKeys[len(keys)-int(min(command.Cursor-cursor, uint64(len(keys)))):]
		if hasMarks {
			command.TrashVersions = command.TrashVersions[len(keys)-len(command.FileKeys):]
		}
		_, err = proposeCommand[wire.Empty](ctx, target, kindDeleteFiles, command)
	}
	if err != nil || !hasMarks {
		return &wire.TombstoneDeliveryResponse{}, err
	}
	return readLocal(target.group, func(reader kv.Reader) *wire.TombstoneDeliveryResponse {
		response := &wire.TombstoneDeliveryResponse{}
		for _, key := range keys {
			response.BlockCounts = append(response.BlockCounts, content.GetState(reader, key).GetStoredBlockCount())
		}
		return response
	})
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

// purgeVolumes deletes the files and the tree of the next deleted volume, once its fence keeps new
// ones from appearing. A new leader starts that volume again.
func (l *shardLeader) purgeVolumes(ctx context.Context) (bool, error) {
	changes, err := l.listAccessChanges(content.PurgeCursor)
	if err != nil || len(changes) == 0 {
		return false, err
	}
	var command *wire.PurgeVolumeCommand
	for _, change := range changes {
		if command = (&wire.PurgeVolumeCommand{Version: change.Version}); change.Deleted {
			command.Volume = change.Volume
			break
		}
	}
	if fenced, err := readLocal(l.group, content.FenceCursor.Get); err != nil || fenced < command.Version {
		return false, err
	}
	if err := l.deleteVolumeFiles(ctx, format.VolumeID(command.Volume)); err != nil {
		return false, err
	}
	for {
		if command, err = proposeCommand[wire.PurgeVolumeCommand](ctx, l.shard, kindPurgeVolume, command); err != nil || command == nil {
			return true, err
		}
	}
}

func (l *shardLeader) deleteVolumeFiles(ctx context.Context, volume format.VolumeID) error {
	for after := (content.FileKey{Volume: volume}); ; {
		keys, err := readLocal(l.group, func(reader kv.Reader) []content.FileKey { return content.ListFiles(reader, after, maxStepFiles) })
		if err != nil || len(keys) == 0 {
			return err
		}
		command := new(wire.DeleteFilesCommand)
		for _, after = range keys {
			command.FileKeys = append(command.FileKeys, after.Encode())
		}
		if err := l.proposeStep(ctx, kindDeleteFiles, command); err != nil {
			return err
		}
	}
}

// applyPurgeVolume returns the command of the next step, or nil after the last.
func applyPurgeVolume(tx kv.Writer, command *wire.PurgeVolumeCommand) *wire.PurgeVolumeCommand {
	if cursor := namespace.PurgeVolume(tx, command.Volume, command.Cursor); cursor != nil {
		return &wire.PurgeVolumeCommand{Version: command.Version, Volume: command.Volume, Cursor: cursor}
	}
	content.PurgeCursor.Advance(tx, command.Version)
	return nil
}
