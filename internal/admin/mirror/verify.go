package mirror

// A switch compares the clusters before it fences the primary. It reads the tables of members, every inode, entry and block map of the
// live volumes, and the inodes, entries and file states in which each snapshot differs from the next. It reads no block.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// reconciliationTimeout bounds the wait for storage servers of the standby that have yet to fetch or check their blocks.
	reconciliationTimeout = 30 * time.Second
	// maxNamedDifferences bounds the error message. The log has all.
	maxNamedDifferences = 5
)

var errDifferent = errors.New("the standby's copy differs")

// verifyStandby follows catchUp. It fails if the standby lacks anything that the primary had at the checkpoints, unless the options allow that.
func (m *mirror) verifyStandby(ctx context.Context) error {
	differences, err := m.findDifferences(ctx, m.compareSnapshots, m.compareFiles, m.compareSnapshotContents)
	if err != nil {
		return err
	}
	if count, err := m.countDifferentMemberRecords(ctx); err != nil {
		return err
	} else if count > 0 {
		m.options.Logger.Warn("the clusters differ in their members", "record_count", count)
		differences = append(differences, fmt.Sprintf("%d records of keyrings, roles or people differ, which the mirror copies again after 'blindfs mirror detach'", count))
	}
	if count, err := m.completeGroups(ctx); err != nil {
		return err
	} else if count > 0 {
		differences = append(differences, m.reportIncompleteGroups(count))
	}
	if len(differences) == 0 || m.options.AllowsDifferences {
		return nil
	}
	return errcode.New(errcode.InvalidArgument,
		"the clusters have %d differences, so the standby is not promoted (%s); remove those snapshots or damaged files, mirror to an empty standby, or add --allow-differences",
		len(differences), strings.Join(differences[:min(len(differences), maxNamedDifferences)], "; "))
}

// verifyBlocksAfterFence replaces verifyStandby while no cluster serves. An earlier attempt has compared the metadata, but the standby
// may have lost blocks since.
func (m *mirror) verifyBlocksAfterFence(ctx context.Context) error {
	count, err := m.completeGroups(ctx)
	if err != nil || count == 0 {
		return err
	}
	if difference := m.reportIncompleteGroups(count); !m.options.AllowsDifferences {
		return errcode.New(errcode.InvalidArgument,
			"%s, so it is not promoted, and the primary stays fenced; repeat the switch once those servers run, add --allow-differences, or run 'blindfs mirror promote --fenced' in the primary", difference)
	}
	return nil
}

// reportIncompleteGroups logs the difference, and returns its description.
func (m *mirror) reportIncompleteGroups(count int) string {
	m.options.Logger.Warn("the standby may lack blocks", "placement_group_count", count)
	return fmt.Sprintf("no storage server of the standby is known to have every block of %d placement groups", count)
}

// comparison describes how the standby's copy of a volume, which has a checkpoint, differs from its source.
type comparison func(ctx context.Context, source, copied *wire.MirroredVolume) (differences []string, err error)

// findDifferences logs and returns the results of comparisons for every volume. No round may be running.
func (m *mirror) findDifferences(ctx context.Context, comparisons ...comparison) (differences []string, err error) {
	// The standby is listed first, so a snapshot that is deleted meanwhile is no difference.
	copies, err := listVolumes(ctx, m.standby, &wire.ListMirroredVolumesRequest{IncludesSnapshots: m.hasFeatureLevel4()})
	sources, sourcesErr := listVolumes(ctx, m.primary, &wire.ListMirroredVolumesRequest{IncludesSnapshots: m.hasFeatureLevel4()})
	if err := cmp.Or(err, sourcesErr); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	sourcesByID := indexByID(sources)
	err = session.RunWithConcurrency(ctx, volumeConcurrency, copies, func(ctx context.Context, copied *wire.MirroredVolume) error {
		source := sourcesByID[copied.Id]
		if source == nil || copied.Checkpoint == nil || chain.IsGroupName(copied.Name) {
			return nil // It is purged, or awaits its first round.
		}
		for _, compare := range comparisons {
			found, err := compare(ctx, source, copied)
			if err != nil {
				return fmt.Errorf("compare volume %q: %w", source.Name, err)
			}
			for _, difference := range found {
				m.options.Logger.Warn("the clusters differ", "volume", source.Name, "difference", difference)
				mutex.Lock()
				differences = append(differences, fmt.Sprintf("volume %q: %s", source.Name, difference))
				mutex.Unlock()
			}
		}
		return nil
	})
	slices.Sort(differences)
	return differences, err
}

// completeGroups returns the number of the standby's placement groups that stay incomplete after a refill.
func (m *mirror) completeGroups(ctx context.Context) (incompleteCount int, err error) {
	groups, err := m.waitForCompleteGroups(ctx)
	if err == nil && len(groups) > 0 && m.site.Role != wire.Site_PROMOTING { // That role takes no block.
		if err := m.refillGroups(ctx, groups); err != nil {
			m.options.Logger.Warn("the search for blocks that the standby has lost failed", "error", err)
		}
		m.markStaleCheckpoints(ctx) // The primary may never have had the blocks that only those retain.
		if _, err := m.catchUp(ctx); err != nil {
			return 0, err
		}
		groups, err = m.waitForCompleteGroups(ctx)
	}
	return len(groups), err
}

// waitForCompleteGroups returns the groups that are still incomplete after reconciliationTimeout.
func (m *mirror) waitForCompleteGroups(ctx context.Context) ([]uint32, error) {
	for deadline := time.Now().Add(reconciliationTimeout); ; {
		groups, err := m.listIncompleteGroups(ctx)
		if err != nil || len(groups) == 0 || time.Now().After(deadline) {
			return groups, err
		}
		if err := periodic.Sleep(ctx, garbagePollInterval); err != nil {
			return nil, err
		}
	}
}

// compareSnapshots is the comparison that describes each snapshot that no round can copy any more.
func (m *mirror) compareSnapshots(ctx context.Context, source, copied *wire.MirroredVolume) (differences []string, err error) {
	for _, info := range source.Snapshots {
		if info.Name == "" || info.Id > max(copied.Checkpoint.Id, m.site.SnapshotFloor) {
			continue // It is local, or awaits its round.
		}
		isCopied := slices.ContainsFunc(copied.Snapshots, func(other *wire.SnapshotInfo) bool { return other.Id == info.Id })
		if isCopied && m.site.RecoveryNumber > 0 {
			if isCopied, err = hasSnapshot(ctx, source.Id, info.Id, m.standby); err != nil {
				return nil, err
			}
		}
		if !isCopied {
			differences = append(differences, fmt.Sprintf("only the primary has snapshot %q", info.Name))
		}
	}
	return differences, nil
}

// compareFiles is the comparison that describes the first inode or file that differs. The primary must retain the standby's checkpoint.
func (m *mirror) compareFiles(ctx context.Context, source, copied *wire.MirroredVolume) ([]string, error) {
	r := &round{source: m.primary, standby: m.standby, limits: m.limits, snapshot: copied.Checkpoint.Id, target: &wire.ImportTarget{Volume: source.Id}}
	err := r.visitBatches(ctx, m.primary, r.snapshot, func(ctx context.Context, keys []*wire.ChangedKey) error {
		return r.compareBatch(ctx, keys, 0, r.compareFile)
	})
	if err == nil { // This finds the keys that only the standby has.
		err = r.visitBatches(ctx, m.standby, 0, func(ctx context.Context, keys []*wire.ChangedKey) error {
			return r.compareBatch(ctx, keys, 0, func(context.Context, *wire.TreeRecord) error { return nil })
		})
	}
	if errors.Is(err, errDifferent) {
		return []string{err.Error()}, nil
	}
	return nil, err
}

// compareSnapshotContents is the comparison that describes each snapshot of both clusters that differs. It follows compareFiles,
// and goes back from the checkpoint, so it needs only the keys that either cluster has changed before the next equal snapshot.
func (m *mirror) compareSnapshotContents(ctx context.Context, source, copied *wire.MirroredVolume) (differences []string, err error) {
	checkpoint, copiedIDs := copied.Checkpoint.Id, map[uint64]bool{}
	for _, info := range copied.Snapshots {
		copiedIDs[info.Id] = info.Id < checkpoint
	}
	isLost := func(err error) bool {
		return errors.Is(err, errcode.FileDeleted) || errors.Is(err, errcode.DataMissing)
	}
	laterID := checkpoint
	for _, info := range slices.SortedFunc(slices.Values(source.Snapshots), func(a, b *wire.SnapshotInfo) int { return cmp.Compare(b.Id, a.Id) }) {
		if info.Name == "" || !copiedIDs[info.Id] {
			continue
		}
		err := m.compareSnapshot(ctx, source.Id, info.Id, laterID)
		if isLost(err) && laterID != checkpoint { // The later one may have been deleted.
			laterID, err = checkpoint, m.compareSnapshot(ctx, source.Id, info.Id, checkpoint)
		}
		switch {
		case err == nil:
			laterID = info.Id
		case errors.Is(err, errDifferent):
			differences = append(differences, fmt.Sprintf("snapshot %q: %v", info.Name, err))
		case !isLost(err): // Otherwise the primary lacks it now, or compareSnapshots has named it.
			return nil, err
		}
	}
	return differences, nil
}

// compareSnapshot fails with errDifferent unless the clusters agree on the snapshot id, given that they do on laterID.
func (m *mirror) compareSnapshot(ctx context.Context, volume, id, laterID uint64) error {
	changes := &round{base: id, target: &wire.ImportTarget{Volume: volume}}
	r := &round{source: m.primary, standby: m.standby, limits: m.limits, snapshot: id, target: changes.target}
	for _, c := range []*client.Client{m.primary, m.standby} {
		if err := changes.visitBatches(ctx, c, laterID, func(ctx context.Context, keys []*wire.ChangedKey) error {
			return r.compareBatch(ctx, keys, id, r.compareSnapshotState)
		}); err != nil {
			return err
		}
	}
	return nil
}

// compareSnapshotState fails with errDifferent unless a file has one state in the round's snapshot of both clusters. A round
// imports a state only together with the whole map. It ignores a file that the source has lost.
func (r *round) compareSnapshotState(ctx context.Context, record *wire.TreeRecord) error {
	if err := r.limits.files.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.limits.files.Release(1)
	f := &fileCopy{round: r, file: format.FileID(record.Key.File)}
	expected, err := f.lookUp(ctx, r.source, r.snapshot)
	if errors.Is(err, errcode.FileDeleted) {
		return nil
	} else if err != nil {
		return err
	}
	actual, err := f.lookUp(ctx, r.standby, r.snapshot)
	if (err == nil || errors.Is(err, errcode.FileDeleted)) && !isSameState(expected.State, actual.GetState()) {
		return errDifferent
	}
	return err
}

// compareBatch fails with errDifferent unless the standby has the records of keys as the round's snapshot has them: in its
// snapshot copiedID, or for 0 in its live volume.
func (r *round) compareBatch(ctx context.Context, keys []*wire.ChangedKey, copiedID uint64, compareFile func(context.Context, *wire.TreeRecord) error) error {
	for len(keys) > 0 {
		expected, err := r.exportRecords(ctx, r.source, r.snapshot, keys)
		if err != nil {
			return err
		}
		actual, err := r.exportRecords(ctx, r.standby, copiedID, keys[:len(expected)])
		if err != nil {
			return err
		}
		for index, record := range actual {
			if !proto.Equal(selectImportedFields(expected[index]), selectImportedFields(record)) {
				return fmt.Errorf("inode %x or an entry of it: %w", record.Key.GetFile(), errDifferent)
			}
		}
		if err := visitFiles(ctx, expected[:len(actual)], compareFile); err != nil {
			return err
		}
		keys = keys[len(actual):]
	}
	return nil
}

// selectImportedFields returns a copy of record without the fields that each cluster keeps for itself.
func selectImportedFields(record *wire.TreeRecord) *wire.TreeRecord {
	selected := &wire.TreeRecord{Key: &wire.ChangedKey{}, ExtendedAttributes: record.ExtendedAttributes}
	if entry := record.Key.GetEntry(); entry != nil {
		selected.Key.Entry = &wire.EntryValue{Child: entry.Child, SealedName: entry.SealedName}
	}
	if i := record.Inode; i != nil {
		selected.Inode = &wire.Inode{
			Type: i.Type, LinkCount: i.LinkCount, Attributes: i.Attributes, CreateTimeNs: i.CreateTimeNs, ChangeTimeNs: i.ChangeTimeNs, ModifyTimeNs: i.ModifyTimeNs,
			Parent: i.Parent, EntryCount: i.EntryCount, SubdirectoryCount: i.SubdirectoryCount, Generation: i.Generation,
		}
	}
	return selected
}

// compareFile fails with errDifferent if a round would change the standby's contents of a file.
func (r *round) compareFile(ctx context.Context, record *wire.TreeRecord) error {
	if err := r.limits.files.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.limits.files.Release(1)
	f := &fileCopy{round: r, file: format.FileID(record.Key.File)}
	return f.visitDifferences(ctx, func(*wire.ImportWindowRequest) error { return errDifferent })
}
