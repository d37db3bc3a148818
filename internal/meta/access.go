package meta

import (
	"context"

	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/kv"
	"github.com/blindfs/blindfs/internal/meta/cluster"
	"github.com/blindfs/blindfs/internal/meta/content"
	"github.com/blindfs/blindfs/internal/meta/namespace"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/wire"
)

// maxStepChanges is the number of entries of the access log that one step reads.
const maxStepChanges = 64

// isAccessApplied reports whether every shard has committed the fences of the access log through version.
func (s *Server) isAccessApplied(version uint64) bool {
	for _, replica := range s.shards {
		if applied, err := readLocal(replica.group, content.FenceCursor.Get); err != nil || applied < version {
			return false
		}
	}
	return true
}

func (l *shardLeader) listAccessChanges(cursor content.AccessCursor) ([]*wire.AccessChange, error) {
	version, err := readLocal(l.group, cursor.Get)
	if err != nil {
		return nil, err
	}
	return readLocal(l.server.node.Group(format.ClusterGroup), func(reader kv.Reader) []*wire.AccessChange {
		return cluster.ListAccessChanges(reader, version, maxStepChanges)
	})
}

// followAccess fences the volumes that have started a key epoch or were deleted.
func (l *shardLeader) followAccess(ctx context.Context) (bool, error) {
	changes, err := l.listAccessChanges(content.FenceCursor)
	if err != nil || len(changes) == 0 {
		return false, err
	}
	for _, change := range changes {
		change.Principals = nil
	}
	return true, l.proposeStep(ctx, kindFollowAccess, &wire.FollowAccessCommand{Changes: changes})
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

func (s *Server) expectMemberNames() {
	names := map[string]string{}
	for _, member := range s.node.GetMembers() {
		names[member.Address] = member.Name
	}
	s.pool.ExpectServerNames(rpc.RoleMeta, 1, names)
}
