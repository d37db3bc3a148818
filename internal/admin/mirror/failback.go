package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// backupConcurrency stays below a cluster's limit of temporary snapshots.
const backupConcurrency = 16

// keepChanges prepares a fenced former primary, m.standby, to follow its successor. It can be repeated.
func (m *mirror) keepChanges(ctx context.Context, primary *wire.Site) error {
	if err := m.standby.RequireMetaFeatureLevel(ctx, format.FeatureLevel4, "a failback"); err != nil {
		return err
	}
	// The fence has ended the session of an earlier attempt, in which a backup would lose its temporary snapshot.
	sessionID, err := m.standby.GetSessionID(ctx)
	if err != nil {
		return err
	}
	m.standby.DiscardSession(sessionID)
	volumes, err := ListVolumes(ctx, m.standby)
	successors, successorsErr := indexVolumes(ctx, m.primary)
	changed, changedErr := listChangedVolumes(ctx, m.standby)
	if err := cmp.Or(err, successorsErr, changedErr); err != nil {
		return err
	}
	// A planned promotion has lost nothing. After a detach, it may have been from another cluster.
	isPlanned := primary.IsPlanned && primary.PeerId != 0
	return session.RunWithConcurrency(ctx, backupConcurrency, volumes, func(ctx context.Context, volume *wire.MirroredVolume) error {
		successor := successors[volume.Id]
		if chain.IsGroupName(volume.Name) || successor == nil && isPlanned {
			return nil
		}
		checkpoint, isBase, err := m.chooseCheckpoint(ctx, volume, successor)
		if err != nil {
			return fmt.Errorf("volume %q: %w", volume.Name, err)
		}
		isIndexed := isBase && format.IsHiddenSnapshot(checkpoint) && volume.Checkpoint.GetId() == checkpoint
		request := &wire.SiteCommand_Volume{
			Id: volume.Id, Checkpoint: checkpoint, SnapshotFloor: successor.GetCheckpoint().GetId(), IsDiverged: !isIndexed || changed[volume.Id] >= checkpoint,
		}
		if !isPlanned {
			if err := m.planKeeping(ctx, request, volume, successor, primary.Epoch); err != nil {
				return fmt.Errorf("keep the unmirrored changes of volume %q: %w", volume.Name, err)
			}
		}
		request.NeedsSnapshot = request.NeedsSnapshot || checkpoint == 0
		if _, err := changeSite(ctx, m.standby, &wire.SiteCommand{Command: &wire.SiteCommand_KeepChanges{KeepChanges: request}}); err != nil {
			return fmt.Errorf("volume %q: %w", volume.Name, err)
		}
		if request.NeedsSnapshot && !request.IsForked {
			m.options.Logger.Info("a snapshot of the standby keeps unmirrored changes", "volume", volume.Name, "snapshot", fmt.Sprint("unmirrored-", primary.Epoch))
		}
		return nil
	})
}

// chooseCheckpoint returns the successor's checkpoint or else the former primary's own, if every shard of the former
// primary has it, and otherwise 0. With isBase, every shard of the successor has it too.
func (m *mirror) chooseCheckpoint(ctx context.Context, volume, successor *wire.MirroredVolume) (checkpoint uint64, isBase bool, err error) {
	for index, id := range []uint64{successor.GetCheckpoint().GetId(), volume.Checkpoint.GetId()} {
		isWhole, err := hasSnapshot(ctx, volume.Id, id, m.standby)
		if isWhole && index == 0 {
			isBase, err = hasSnapshot(ctx, volume.Id, id, m.primary)
		}
		if err != nil || isWhole {
			return id, isBase, err
		}
	}
	return 0, false, nil
}

// planKeeping completes request, and writes the backups that it needs.
func (m *mirror) planKeeping(ctx context.Context, request *wire.SiteCommand_Volume, volume, successor *wire.MirroredVolume, epoch uint32) error {
	if volume.IsDeleted && request.IsDiverged { // The successor's catalog deletes it again, if it has that deletion.
		undeletion := &wire.SiteCommand_Volume{Id: volume.Id, Undeletes: true}
		if _, err := changeSite(ctx, m.standby, &wire.SiteCommand{Command: &wire.SiteCommand_KeepChanges{KeepChanges: undeletion}}); err != nil {
			return err
		}
		volume.IsDeleted = false
	}
	own, err := listSnapshots(ctx, m.standby, volume)
	if err != nil {
		return err
	}
	held := slices.DeleteFunc(slices.Clone(own), func(info *wire.SnapshotInfo) bool { return info.Hold == nil })
	var others []*wire.SnapshotInfo
	if len(held) > 0 {
		if others, err = listSnapshots(ctx, m.primary, successor); err != nil {
			return err
		}
	}
	for _, info := range held {
		if !slices.ContainsFunc(others, func(other *wire.SnapshotInfo) bool { return other.Id == info.Id && other.Hold != nil }) {
			request.HeldSnapshots = append(request.HeldSnapshots, info.Id)
		}
	}
	if !request.IsDiverged {
		return nil
	}
	stored, err := session.CallCluster(ctx, m.standby.Client, wire.GetVolume, &wire.GetVolumeRequest{Name: volume.Name, IncludeDeleted: true, AfterEpoch: ^uint32(0)})
	if err != nil {
		return err
	}
	if stored.HasLostNames {
		m.options.Logger.Warn("the standby has lost the volume's names, so nothing can keep its unmirrored changes", "volume", volume.Name)
		request.IsForked = true // No snapshot of the empty volume is published.
		return nil
	}
	if request.NeedsSnapshot, err = m.sharesKeyring(ctx, volume, successor); err != nil || request.NeedsSnapshot {
		return err
	}
	request.IsForked = true
	return m.backUpVolume(ctx, volume, own, min(request.Checkpoint, request.SnapshotFloor), epoch)
}

// listSnapshots returns none for a volume that is nil or deleted.
func listSnapshots(ctx context.Context, c *client.Client, volume *wire.MirroredVolume) ([]*wire.SnapshotInfo, error) {
	if volume == nil || volume.IsDeleted {
		return nil, nil
	}
	listed, err := session.CallCluster(ctx, c.Client, wire.ListSnapshots, &wire.ListSnapshotsRequest{Volume: volume.Id})
	return listed.GetSnapshots(), err
}

// sharesKeyring reports whether the successor's keyring, which will replace that of volume, has all of its keys.
func (m *mirror) sharesKeyring(ctx context.Context, volume, successor *wire.MirroredVolume) (bool, error) {
	if successor == nil {
		return false, nil
	}
	request := &wire.GetVolumeRequest{Name: volume.Name, IncludeDeleted: true, AfterEpoch: ^uint32(0)}
	own, err := session.CallCluster(ctx, m.standby.Client, wire.GetVolume, request)
	if err != nil {
		return false, err
	}
	request.AfterEpoch = own.KeyEpoch - 1
	other, err := session.CallCluster(ctx, m.primary.Client, wire.GetVolume, request)
	if err != nil || len(other.Keyring) == 0 {
		return false, err
	}
	record, err := chain.DecodeRecord(other.Keyring[0])
	return bytes.Equal(record.GetKeyCommitment(), own.KeyCommitment), err
}

// backUpVolume writes backups, which have their own keyrings, of a volume and its snapshots after checkpoint.
// Only a repetition of the same failback, whose site epoch is given, writes to the same paths.
func (m *mirror) backUpVolume(ctx context.Context, volume *wire.MirroredVolume, snapshots []*wire.SnapshotInfo, checkpoint uint64, epoch uint32) error {
	if m.options.BackupDirectory == "" {
		return errcode.New(errcode.InvalidArgument, "the primary lacks the volume or its newest key, so no snapshot can keep them; pass --backup-dir, which then gets a backup")
	}
	for _, snapshot := range append(snapshots, &wire.SnapshotInfo{}) {
		if snapshot.Id != 0 && snapshot.Id <= checkpoint {
			continue
		}
		clusterID := m.standby.Meta().GetCachedCluster().Placement.GetClusterId()
		path := filepath.Join(m.options.BackupDirectory, fmt.Sprintf("%016x-%016x-%d-%d.backup", volume.Id, clusterID, epoch, snapshot.Id))
		logger := m.options.Logger.With("volume", volume.Name, "snapshot", snapshot.Name)
		err := m.writeBackup(ctx, backup.Source{VolumeName: volume.Name, SnapshotName: snapshot.Name, ReportLoss: func(file format.FileID, err error) {
			logger.Error("the standby has lost data of a file, which is damaged in the backup too", "file", file, "error", err)
		}}, path)
		if snapshot.Id != 0 && (errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.DataMissing)) {
			if isWhole, err := hasSnapshot(ctx, volume.Id, snapshot.Id, m.standby); err != nil {
				return err
			} else if !isWhole {
				logger.Error("force-rejoin has lost the names of a snapshot, so no backup keeps it")
				continue
			}
		}
		if retry.IsTransient(err) || errors.Is(err, errcode.SessionExpired) {
			return fmt.Errorf("write %s: %w", path, err)
		} else if err != nil {
			return errcode.New(errcode.InvalidArgument, "write %s: %v", path, err)
		}
		logger.Info("a backup keeps unmirrored changes", "path", path)
	}
	return nil
}

func (m *mirror) writeBackup(ctx context.Context, source backup.Source, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	output, err := os.Create(path + ".partial")
	if err != nil {
		return err
	}
	_, err = backup.Write(ctx, m.standby, source, output)
	if err := errors.Join(err, output.Sync(), output.Close()); err != nil {
		_ = os.Remove(output.Name()) // No attempt resumes it.
		return err
	}
	return cmp.Or(os.Rename(output.Name(), path), atomicfile.SyncDirectory(filepath.Dir(path)))
}
