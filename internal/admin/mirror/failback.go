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
	"strings"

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

// prepareFailback fences a former primary, m.standby, and keeps its changes as its only mirror. It returns that cluster's site.
func (m *mirror) prepareFailback(ctx context.Context, primary *wire.Site, takesOver bool) (_ *wire.Site, err error) {
	if levelErr := m.standby.RequireMetaFeatureLevel(ctx, format.FeatureLevel4, "a failback"); levelErr != nil {
		return nil, cmp.Or(fenceSite(ctx, m.standby, primary.ClusterId, primary.Epoch), levelErr)
	}
	if m.session, err = m.standby.GetSessionID(ctx); err != nil {
		return nil, err
	}
	fenced, err := m.changeStandby(ctx, &wire.SiteCommand{PeerId: primary.ClusterId, TakesOver: takesOver, Command: &wire.SiteCommand_LearnEpoch{LearnEpoch: primary.Epoch}})
	if err != nil {
		return nil, err
	}
	if err = m.keepChanges(ctx, primary); err != nil { // The session's end releases the cluster, and the snapshots of failed backups.
		m.standby.DiscardSession(m.session)
		_, _ = session.CallCluster(ctx, m.standby.Client, wire.CloseSession, &wire.SessionRequest{Id: m.session}) // Otherwise it expires.
	}
	return fenced.Site, err
}

// keepChanges prepares a fenced former primary to follow its successor. It can be repeated.
func (m *mirror) keepChanges(ctx context.Context, primary *wire.Site) error {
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
		if _, err := m.changeStandby(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_KeepChanges{KeepChanges: request}}); err != nil {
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
		if _, err := m.changeStandby(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_KeepChanges{KeepChanges: undeletion}}); err != nil {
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
	if successor.GetCheckpoint().GetTimeNs() == 0 { // A cut of the successor's own state does not show that it has the keys of earlier snapshots.
		request.SnapshotFloor = 0
	}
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
		if retry.IsTransient(err) || errors.Is(err, errcode.SessionExpired) || errors.Is(err, errcode.Conflict) {
			return fmt.Errorf("write %s: %w", path, err)
		} else if err != nil {
			return errcode.New(errcode.InvalidArgument, "write %s: %v", path, err)
		}
		logger.Info("a backup keeps unmirrored changes", "path", path)
	}
	return nil
}

// writeBackup replaces path only by a backup that was whole while this mirror owned the cluster. A later owner may delete its source.
func (m *mirror) writeBackup(ctx context.Context, source backup.Source, path string) error {
	output, err := createPartialFile(path, m.session)
	if err != nil {
		return err
	}
	_, err = backup.Write(ctx, m.standby, source, output)
	err = errors.Join(err, output.Sync(), output.Close())
	if err := cmp.Or(m.checkFailbackOwner(ctx), err); err != nil {
		_ = os.Remove(output.Name()) // No attempt resumes it.
		return err
	}
	if err := os.Rename(output.Name(), path); err != nil {
		return cmp.Or(m.checkFailbackOwner(ctx), err)
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}

func (m *mirror) checkFailbackOwner(ctx context.Context) error {
	site, err := GetSite(ctx, m.standby)
	if err == nil && (site.Role != wire.Site_FENCED || site.OwnerSession != m.session) {
		return errcode.New(errcode.Conflict, "session %d no longer owns the former primary", m.session)
	}
	return err
}

// createPartialFile creates the temporary file of a session for path, and removes those of earlier sessions, which may still be open.
func createPartialFile(path string, sessionID uint64) (*os.File, error) {
	directory, prefix := filepath.Dir(path), filepath.Base(path)+"."
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s%016x.partial", prefix, sessionID)
	entries, _ := os.ReadDir(directory) // A file that stays only takes space.
	for _, entry := range entries {
		if other := entry.Name(); strings.HasPrefix(other, prefix) && strings.HasSuffix(other, ".partial") && other < name {
			_ = os.Remove(filepath.Join(directory, other))
		}
	}
	return os.Create(filepath.Join(directory, name))
}
