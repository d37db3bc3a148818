package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

var errPurged = errors.New("the primary has purged the volume")

// mirrorVolume runs a round for each of the primary's pending snapshots.
func (m *mirror) mirrorVolume(ctx context.Context, v *volume, isPaced bool) error {
	var pace *pacer
	if isPaced {
		pace = newPacer(v.lastBlockCount, m.options.Interval)
		defer func() { v.lastBlockCount = pace.blockCount }()
	}
	request := &wire.SiteCommand_Volume{Id: v.id, Checkpoint: v.checkpoint, SnapshotFloor: m.site.SnapshotFloor}
	prepared, err := changeSite(ctx, m.primary, &wire.SiteCommand{Command: &wire.SiteCommand_PrepareRound{PrepareRound: request}})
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
		startTime, wasResumed := time.Now(), m.recordRound(v, v.checkpoint, true)
		if err := m.runRound(ctx, v, snapshot, pace, hasBase, wasResumed); err != nil {
			return fmt.Errorf("copy snapshot %d: %w", snapshot.Id, err)
		}
		m.recordRound(v, snapshot.Id, false)
		m.options.Logger.Debug("copied a snapshot", "volume", v.name, "snapshot_id", snapshot.Id, "duration", time.Since(startTime))
		hasBase, request.Checkpoint = true, snapshot.Id
		if _, err := changeSite(ctx, m.primary, &wire.SiteCommand{Command: &wire.SiteCommand_AcknowledgeRound{AcknowledgeRound: request}}); err != nil {
			return err
		}
	}
	if !format.IsHiddenSnapshot(v.checkpoint) {
		return errcode.New(errcode.Unavailable, "the primary has returned no snapshot")
	}
	return nil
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

// checkRetained also fails if the primary has had a recovery, which may have damaged the snapshot.
func (m *mirror) checkRetained(ctx context.Context, v *volume, snapshot uint64) error {
	response, err := changeSite(ctx, m.primary, &wire.SiteCommand{Command: &wire.SiteCommand_AcknowledgeRound{AcknowledgeRound: &wire.SiteCommand_Volume{Id: v.id}}})
	if err != nil {
		return err
	}
	for _, pending := range response.Volume.GetPending() {
		if pending.Id == snapshot && response.Site.RecoveryNumber == m.site.PairedPeerRecoveryNumber {
			return nil
		}
	}
	return errcode.New(errcode.Conflict, "the primary has released the snapshot, or has had a recovery")
}

// round makes the standby's live volume equal to a snapshot of source, which is the standby itself in a rollback.
type round struct {
	source, standby *client.Client
	limits          *limits
	pacer           *pacer
	// base is a snapshot that both have, or 0.
	base, snapshot uint64
	target         *wire.ImportTarget
	// mayRepeatWrites says that the standby may have stored some of the blocks before.
	mayRepeatWrites bool
	// deletesAtOnce is that of wire.ImportRecordsRequest.
	deletesAtOnce bool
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
	shard := format.GetVolumeShard(format.VolumeID(r.target.Volume), r.standby.ShardCount())
	for {
		response, err := session.Call(ctx, r.standby.Client, shard, wire.ImportRecords, &wire.ImportRecordsRequest{Target: r.target, PurgesTrash: true})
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
	batches, ctx := errgroup.WithContext(ctx)
	batches.SetLimit(batchConcurrency)
	var keys []*wire.ChangedKey
	startBatch := func() {
		batch := keys
		keys = nil
		batches.Go(func() error { return r.copyBatch(ctx, batch) })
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
	volume := format.VolumeID(r.target.Volume)
	for len(keys) > 0 {
		request := &wire.ExportRecordsRequest{Volume: r.target.Volume, Snapshot: r.snapshot, BaseSnapshot: r.base, Keys: keys}
		exported, err := session.Call(ctx, r.source.Client, format.GetVolumeShard(volume, r.source.ShardCount()), wire.ExportRecords, request)
		if err != nil {
			return err
		}
		if count := len(exported.Records); count == 0 || count > len(keys) {
			return errcode.New(errcode.Corrupt, "the response has %d records for %d keys", count, len(keys))
		}
		imported := &wire.ImportRecordsRequest{Target: r.target, Records: exported.Records, DeletesAtOnce: r.deletesAtOnce}
		if _, err := session.Call(ctx, r.standby.Client, format.GetVolumeShard(volume, r.standby.ShardCount()), wire.ImportRecords, imported); err != nil {
			return err
		}
		err = session.RunWithConcurrency(ctx, wire.MaxTreeRecords, exported.Records, func(ctx context.Context, record *wire.TreeRecord) error {
			if record.Inode.GetType() != wire.Inode_FILE {
				return nil
			}
			if err := r.copyFile(ctx, format.FileID(record.Key.File), r.mayRepeatWrites || record.WasUnlinked); err != nil {
				return fmt.Errorf("file %x: %w", record.Key.File, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
		keys = keys[len(exported.Records):]
	}
	return nil
}
