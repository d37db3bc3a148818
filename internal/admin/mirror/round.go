package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// batchConcurrency bounds the batches of keys of one round.
	batchConcurrency    = 8
	garbagePollInterval = 250 * time.Millisecond
)

var (
	errPurged         = errors.New("the primary has purged the volume")
	errReleased error = errcode.New(errcode.Conflict, "the primary has released the snapshot")
)

// mirrorVolume runs a round for each of the primary's pending snapshots.
func (m *mirror) mirrorVolume(ctx context.Context, v *volume, isPaced bool) error {
	var pace *pacer
	if isPaced {
		pace = newPacer(v.lastBlockCount, m.options.Interval)
		defer func() { v.lastBlockCount = pace.blockCount }()
	}
	request := &wire.SiteCommand_Volume{Id: v.id, Checkpoint: v.checkpoint, SnapshotFloor: m.site.SnapshotFloor}
	prepared, err := m.changePrimary(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_PrepareRound{PrepareRound: request}})
	if errors.Is(err, errcode.NotFound) {
		return errPurged
	} else if err != nil {
		return fmt.Errorf("take a snapshot: %w", err)
	}
	if err := m.copyCatalog(ctx); err != nil {
		return err
	}
	hasBase := prepared.Volume.GetCheckpoint().GetId() == v.checkpoint
	for _, snapshot := range prepared.Volume.GetPending() {
		if snapshot.Id <= max(v.checkpoint, request.SnapshotFloor) {
			continue
		}
		if isLost, err := m.isLostSnapshot(ctx, v, snapshot.Id); err != nil {
			return err
		} else if isLost {
			m.options.Logger.Error("force-rejoin has lost a snapshot, which the standby does not get; run 'blindfs fsck'", "volume", v.name, "snapshot_id", snapshot.Id)
			continue
		}
		startTime, wasResumed := time.Now(), m.recordRound(v, v.checkpoint, true)
		if err := m.runRound(ctx, v, snapshot, pace, hasBase, wasResumed); err != nil {
			if errors.Is(err, errcode.NoSpace) || errcode.IsDamage(err) { // A later snapshot may lack the file.
				m.abandonPending(ctx, prepared.Volume, request)
			}
			return fmt.Errorf("copy snapshot %d: %w", snapshot.Id, err)
		}
		m.recordRound(v, snapshot.Id, false)
		m.options.Logger.Debug("copied a snapshot", "volume", v.name, "snapshot_id", snapshot.Id, "duration", time.Since(startTime))
		request.Checkpoint = snapshot.Id
		acknowledged, err := m.changePrimary(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_AcknowledgeRound{AcknowledgeRound: request}})
		if err != nil {
			return err
		}
		if hasBase = acknowledged.Volume.GetCheckpoint().GetId() == snapshot.Id; !hasBase {
			return errReleased
		}
	}
	if !hasBase || !format.IsHiddenSnapshot(v.checkpoint) { // No shard indexes the next change.
		return errcode.New(errcode.Unavailable, "the primary has returned no snapshot")
	}
	return nil
}

// isLostSnapshot reports whether a recovery has removed a member's snapshot from a shard of the primary, whose catalog still lists it.
func (m *mirror) isLostSnapshot(ctx context.Context, v *volume, id uint64) (bool, error) {
	if m.site.PairedPeerRecoveryNumber == 0 || format.IsHiddenSnapshot(id) {
		return false, nil
	}
	isWhole, err := hasSnapshot(ctx, v.id, id, m.primary)
	return !isWhole, err
}

// abandonPending makes the next attempt take a new hidden snapshot, and list the members' snapshots again.
func (m *mirror) abandonPending(ctx context.Context, prepared *wire.MirroredVolume, request *wire.SiteCommand_Volume) {
	release := &wire.SiteCommand_Volume{Id: request.Id, Checkpoint: request.Checkpoint, SnapshotFloor: prepared.Pending[len(prepared.Pending)-1].Id}
	_, _ = m.changePrimary(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_AcknowledgeRound{AcknowledgeRound: release}}) // The next failure repeats it.
}

// recordRound returns the previous value of isResumed.
func (m *mirror) recordRound(v *volume, checkpoint uint64, isResumed bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wasResumed := v.isResumed
	v.checkpoint, v.isResumed = checkpoint, isResumed
	return wasResumed
}

// runRound takes the standby to snapshot. Without hasBase, the primary lacks the standby's checkpoint.
func (m *mirror) runRound(ctx context.Context, v *volume, snapshot *wire.SnapshotInfo, pace *pacer, hasBase, isResumed bool) error {
	request := &wire.SiteCommand_Volume{Id: v.id, Checkpoint: v.checkpoint, Snapshot: snapshot}
	begun, err := m.changeStandby(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_BeginRound{BeginRound: request}})
	if err != nil || begun.Volume.GetCheckpoint().GetId() == snapshot.Id {
		return err
	}
	r := &round{source: m.primary, standby: m.standby, limits: m.limits, pacer: pace, snapshot: snapshot.Id, target: &wire.ImportTarget{Volume: v.id, Snapshot: snapshot.Id, Session: m.session}}
	r.logger = m.options.Logger.With("volume", v.name)
	if hasBase && begun.Volume.GetIsDiverged() {
		if hasBase, err = hasSnapshot(ctx, v.id, v.checkpoint, m.primary, m.standby); err != nil {
			return err
		}
	}
	if hasBase {
		r.base = v.checkpoint
	}
	isDiverged := begun.Volume.GetIsDiverged() || r.base != v.checkpoint
	if r.mayRepeatWrites = isResumed || isDiverged; isDiverged {
		err = r.replaceOwnChanges(ctx, begun.Volume.GetIsForked())
	}
	if err == nil {
		err = r.copyKeys(ctx, m.primary, snapshot.Id)
	}
	if err == nil { // No shard has dropped a snapshot, and passed for one that is newer than the base.
		err = m.checkRetained(ctx, v, snapshot.Id)
	}
	if err == nil {
		_, err = m.changeStandby(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_CommitRound{CommitRound: request}})
	}
	return err
}

// hasSnapshot reports whether every shard of the clusters has a snapshot, or was added after it. A shard can lose one in a recovery.
func hasSnapshot(ctx context.Context, volume, id uint64, clusters ...*client.Client) (bool, error) {
	if id == 0 {
		return false, nil
	}
	query := &wire.ListChangedKeysRequest{Volume: volume, BaseSnapshot: id, Snapshot: id, IsMirror: true}
	for _, c := range clusters {
		if err := c.VisitChangedKeys(ctx, query, func(*wire.ChangedKey) error { return nil }); errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.DataMissing) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}

// checkRetained also fails unless isAttached holds, because a recovery may have damaged the snapshot.
func (m *mirror) checkRetained(ctx context.Context, v *volume, snapshot uint64) error {
	response, err := m.changePrimary(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_AcknowledgeRound{AcknowledgeRound: &wire.SiteCommand_Volume{Id: v.id}}})
	if err != nil {
		return err
	}
	if !m.isAttached(response.Site) {
		return errNotAttached
	}
	if !slices.ContainsFunc(response.Volume.GetPending(), func(pending *wire.SnapshotInfo) bool { return pending.Id == snapshot }) {
		return errReleased
	}
	return nil
}

// round makes the standby's live volume equal to a snapshot of source, which is the standby itself in a rollback.
type round struct {
	source, standby *client.Client
	limits          *limits
	pacer           *pacer
	logger          *slog.Logger
	// base is a snapshot that both have, or 0.
	base, snapshot uint64
	target         *wire.ImportTarget
	// mayRepeatWrites says that the standby may have stored some of the blocks before.
	mayRepeatWrites bool
	// deletesAtOnce is that of wire.ImportRecordsRequest.
	deletesAtOnce bool
	// hasStaleTrash is that of any wire.ImportRecordsResponse since the last purgeStaleTrash.
	hasStaleTrash atomic.Bool
}

// replaceOwnChanges copies the keys that the standby has changed since the base. With isForked the primary's keyring cannot
// decrypt those changes, so it also deletes every unlinked inode among them and the trash, before a snapshot can retain them.
func (r *round) replaceOwnChanges(ctx context.Context, isForked bool) error {
	r.deletesAtOnce = isForked
	if err := r.copyKeys(ctx, r.standby, 0); err != nil || !isForked {
		return err
	}
	return r.purgeTrash(ctx)
}

// purgeTrash erases the standby's own trash, and returns once no deleted file or snapshot of the volume references a block.
func (r *round) purgeTrash(ctx context.Context) error {
	for {
		response, err := r.importRecords(ctx, &wire.ImportRecordsRequest{PurgesTrash: true})
		if err != nil || !response.HasTrash && !response.HasGarbage {
			return err
		}
		if !response.HasTrash {
			if err := periodic.Sleep(ctx, garbagePollInterval); err != nil {
				return err
			}
		}
	}
}

// copyKeys copies the keys that have changed in a cluster from the base up to its snapshot with the given ID, or 0 for its live volume.
func (r *round) copyKeys(ctx context.Context, changed *client.Client, snapshot uint64) error {
	if err := r.visitBatches(ctx, changed, snapshot, r.copyBatch); err != nil || !r.hasStaleTrash.Swap(false) {
		return err
	}
	return r.purgeStaleTrash(ctx)
}

// purgeStaleTrash erases the standby's own trash records of the inodes that the round has linked or unlinked.
func (r *round) purgeStaleTrash(ctx context.Context) error {
	for id := uint64(1); id != 0; {
		response, err := r.importRecords(ctx, &wire.ImportRecordsRequest{FirstStaleTrashId: id})
		if err != nil {
			return err
		}
		id = response.NextTrashId
	}
	return nil
}

func (r *round) importRecords(ctx context.Context, request *wire.ImportRecordsRequest) (*wire.ImportRecordsResponse, error) {
	request.Target, request.DeletesAtOnce, request.MarksStaleTrash = r.target, r.deletesAtOnce, r.standby.HasCachedMetaFeatureLevel(format.FeatureLevel4)
	response, err := session.Call(ctx, r.standby.Client, format.GetVolumeShard(format.VolumeID(r.target.Volume), r.standby.ShardCount()), wire.ImportRecords, request)
	if response.GetHasStaleTrash() {
		r.hasStaleTrash.Store(true)
	}
	return response, err
}

// exportRecords returns the records of the first keys in a snapshot of c, or in its live volume for 0.
func (r *round) exportRecords(ctx context.Context, c *client.Client, snapshot uint64, keys []*wire.ChangedKey) ([]*wire.TreeRecord, error) {
	request := &wire.ExportRecordsRequest{Volume: r.target.Volume, Snapshot: snapshot, BaseSnapshot: r.base, Keys: keys}
	exported, err := session.Call(ctx, c.Client, format.GetVolumeShard(format.VolumeID(r.target.Volume), c.ShardCount()), wire.ExportRecords, request)
	if count := len(exported.GetRecords()); err == nil && (count == 0 || count > len(keys)) {
		return nil, errcode.New(errcode.Corrupt, "the response has %d records for %d keys", count, len(keys))
	}
	return exported.GetRecords(), err
}

// visitBatches calls visit concurrently with the keys of copyKeys.
func (r *round) visitBatches(ctx context.Context, changed *client.Client, snapshot uint64, visit func(context.Context, []*wire.ChangedKey) error) error {
	batches, ctx := errgroup.WithContext(ctx)
	batches.SetLimit(batchConcurrency)
	var keys []*wire.ChangedKey
	startBatch := func() {
		batch := keys
		keys = nil
		batches.Go(func() error { return visit(ctx, batch) })
	}
	query := &wire.ListChangedKeysRequest{Volume: r.target.Volume, BaseSnapshot: r.base, Snapshot: snapshot, IsMirror: true}
	err := changed.VisitChangedKeys(ctx, query, func(key *wire.ChangedKey) error {
		if keys = append(keys, &wire.ChangedKey{File: key.File, NameHash: key.NameHash}); len(keys) == wire.MaxTreeRecords {
			startBatch()
		}
		return ctx.Err()
	})
	startBatch()
	return cmp.Or(batches.Wait(), err)
}

// copyBatch imports an inode before its contents, which no tombstone of the standby can then delete.
func (r *round) copyBatch(ctx context.Context, keys []*wire.ChangedKey) error {
	for len(keys) > 0 {
		records, err := r.exportRecords(ctx, r.source, r.snapshot, keys)
		if err == nil {
			_, err = r.importRecords(ctx, &wire.ImportRecordsRequest{Records: records})
		}
		if err == nil {
			err = visitFiles(ctx, records, r.copyFile)
		}
		if err != nil {
			return err
		}
		keys = keys[len(records):]
		if incomplete := slices.DeleteFunc(records, func(record *wire.TreeRecord) bool { return !record.IsIncomplete }); len(incomplete) > 0 {
			if err := r.standby.RequireMetaFeatureLevel(ctx, format.FeatureLevel4, "the copy of a file with lost commits"); err != nil {
				return err
			}
			if _, err := r.importRecords(ctx, &wire.ImportRecordsRequest{Records: incomplete}); err != nil {
				return err
			}
		}
	}
	return nil
}

// visitFiles calls visit concurrently for each record of a regular file.
func visitFiles(ctx context.Context, records []*wire.TreeRecord, visit func(context.Context, *wire.TreeRecord) error) error {
	return session.RunWithConcurrency(ctx, wire.MaxTreeRecords, records, func(ctx context.Context, record *wire.TreeRecord) error {
		if record.Inode.GetType() != wire.Inode_FILE {
			return nil
		}
		if err := visit(ctx, record); err != nil {
			return fmt.Errorf("file %x: %w", record.Key.File, err)
		}
		return nil
	})
}
