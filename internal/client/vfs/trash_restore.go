package vfs

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// maxTreeRemovalPause is the longest service time between two removals that belong to the removal of one tree.
	maxTreeRemovalPause = time.Minute
	trashConcurrency    = 128
)

// TrashRestoration is the result of a restore, also of one that has failed halfway.
type TrashRestoration struct {
	// Path is where the entry, or the top of the tree, is now.
	Path          string
	RestoredCount int
	// SkippedCount is the number of removed names below Path that stay in the trash.
	SkippedCount int
	// SkippedJournalIDs are those of them that may be rollback journals, ascending.
	SkippedJournalIDs []uint64
	// FirstRemovalTime is that of the oldest entry that came back below Path, or zero if none did.
	FirstRemovalTime time.Time
}

// RestoreTrash moves an entry from the trash to destination or, if that is empty, to its Path, whose missing
// directories it creates. It fails with Exists rather than replace anything.
//
// A directory comes back with the entries that were removed together with it: after the tree last gained an entry, and
// without a pause of more than a minute. Those removed earlier stay in the trash, as does a rollback journal.
func (v *Volume) RestoreTrash(ctx context.Context, id uint64, destination string) (result TrashRestoration, err error) {
	defer wrapTrashError(ctx, fmt.Sprint("restore trash entry ", id), &err)
	records, err := v.tree.ListTrash(ctx, id, id)
	if err != nil {
		return result, err
	}
	if len(records) == 0 {
		return result, newMissingTrashEntryError(id)
	}
	top := records[0]
	var descendants []*namespace.TrashRecord
	if top.Info.Mode.IsDir() {
		if records, err = v.tree.ListTrash(ctx, 0, id); err != nil {
			return result, err
		}
		descendants, result.SkippedCount = v.selectRemovedTree(top, records)
		descendants = skipJournals(descendants, nil, &result)
	}
	if destination == "" {
		result.Path, err = v.restoreToOrigin(ctx, top)
	} else {
		result.Path, err = destination, v.restoreToPath(ctx, top, destination)
	}
	if errors.Is(err, errcode.Exists) {
		err = errcode.New(errcode.Exists, "%q; choose another destination", result.Path)
	}
	if err != nil {
		return TrashRestoration{}, err
	}
	result.RestoredCount++
	err = v.restoreInPlace(ctx, descendants, &result)
	return result, err
}

// RestoreTrashBelow restores the newest entry of each unused name that was removed below an existing directory at or
// after since, which may be zero. It skips rollback journals.
func (v *Volume) RestoreTrashBelow(ctx context.Context, directory string, since time.Time) (result TrashRestoration, err error) {
	defer wrapTrashError(ctx, fmt.Sprintf("restore trash below %q", directory), &err)
	target, err := v.resolveExisting(ctx, directory, followSymlink)
	if err != nil {
		return result, err
	}
	if !target.info.Mode.IsDir() {
		return result, errcode.NotDirectory
	}
	records, err := v.tree.ListTrash(ctx, 0, math.MaxUint64)
	if err != nil {
		return result, err
	}
	paths, err := v.resolveTrashPaths(ctx, records)
	if err != nil {
		return result, err
	}
	for index := range paths {
		paths[index] = v.GetNameFolding().Fold(paths[index])
	}
	result.Path = "/" + strings.Join(target.resolvedNames, "/")
	prefix, isSeen, isExcluded := v.GetNameFolding().Fold(strings.TrimSuffix(result.Path, "/")+"/"), map[directoryName]bool{}, map[format.FileID]bool{}
	if err := v.redirectToExistingDirectories(ctx, records, paths, prefix); err != nil {
		return result, err
	}
	var selected []*namespace.TrashRecord
	for index, record := range slices.Backward(records) {
		isRequested := v.isLastRemoval(isSeen, record) && strings.HasPrefix(paths[index], prefix) && !record.Time.Before(since)
		if isRequested && !isExcluded[record.Parent] {
			selected = append(selected, record)
		} else if isExcluded[record.Info.ID] = true; isRequested {
			result.SkippedCount++ // Another type of file has had the name of its directory since.
		}
	}
	existing, err := v.listExistingSiblings(ctx, selected)
	if err == nil {
		err = v.restoreInPlace(ctx, skipJournals(selected, existing, &result), &result)
	}
	return result, err
}

// redirectToExistingDirectories changes the Parent of each record whose removed directory, above or below prefix, has the
// path of an existing one, or else of one that was removed later. paths has the path of each record.
func (v *Volume) redirectToExistingDirectories(ctx context.Context, records []*namespace.TrashRecord, paths []string, prefix string) error {
	isRemoved, successors, newest := map[format.FileID]bool{}, map[format.FileID]format.FileID{}, map[directoryName]*namespace.TrashRecord{}
	for index, record := range slices.Backward(records) {
		if successor, exists := successors[record.Parent]; exists {
			record.Parent = successor
		}
		isRemoved[record.Info.ID] = true
		isRelevant := strings.HasPrefix(paths[index], prefix) || strings.HasPrefix(prefix, paths[index]+"/")
		if !isRelevant {
			continue
		}
		name := directoryName{record.Parent, v.GetNameFolding().Fold(record.Name)}
		if newest[name] == nil {
			newest[name] = record
		}
		if !record.Info.Mode.IsDir() {
			continue
		}
		if restored := newest[name]; restored != record && restored.Info.Mode.IsDir() && !restored.WasReplaced {
			successors[record.Info.ID] = restored.Info.ID
		}
		if isRemoved[record.Parent] {
			continue
		}
		if info, err := v.tree.Lookup(ctx, record.Parent, record.Name); ignoreMissing(err) != nil {
			return err
		} else if info.Mode.IsDir() {
			successors[record.Info.ID] = info.ID
		}
	}
	return nil
}

// isLastRemoval reports whether record is the last that has left its name unused. It must see the newest record first.
func (v *Volume) isLastRemoval(isSeen map[directoryName]bool, record *namespace.TrashRecord) bool {
	name := directoryName{record.Parent, v.GetNameFolding().Fold(record.Name)}
	wasSeen := isSeen[name]
	isSeen[name] = true
	return !wasSeen && !record.WasReplaced
}

// selectRemovedTree returns the descendants of top that RestoreTrash restores, and the number of the other removed names.
func (v *Volume) selectRemovedTree(top *namespace.TrashRecord, records []*namespace.TrashRecord) (selected []*namespace.TrashRecord, skippedCount int) {
	isInTree, isSeen := map[format.FileID]bool{top.Info.ID: true}, map[directoryName]bool{}
	additionIndex, startTime, isEarlier := top.AdditionIndex, top.ServiceTime, false
	for _, record := range slices.Backward(records) { // A directory is removed after its entries.
		if !isInTree[record.Parent] || !v.isLastRemoval(isSeen, record) {
			continue
		}
		isInTree[record.Info.ID] = record.Info.Mode.IsDir()
		if isEarlier = isEarlier || record.ChangeIndex < additionIndex || startTime-record.ServiceTime > maxTreeRemovalPause; isEarlier {
			skippedCount++
		} else {
			selected, additionIndex, startTime = append(selected, record), max(additionIndex, record.AdditionIndex), record.ServiceTime
		}
	}
	return selected, skippedCount
}

func (v *Volume) restoreToPath(ctx context.Context, record *namespace.TrashRecord, path string) error {
	target, err := v.resolve(ctx, path, keepSymlink)
	if err == nil {
		err = target.checkVacant(record.Info.Mode)
	}
	if err != nil {
		return fmt.Errorf("%q: %w", path, err)
	}
	return v.tree.RestoreTrashRecord(ctx, record, target.parent, target.name)
}

// restoreToOrigin restores record to its path, and returns that. It creates new directories for removed ancestors, whose
// own records thus remain restorable as trees.
func (v *Volume) restoreToOrigin(ctx context.Context, record *namespace.TrashRecord) (string, error) {
	chain, err := v.listRemovedAncestors(ctx, record)
	if err != nil {
		return "", err
	}
	parent, err := v.tree.Stat(ctx, chain[0].Parent)
	if errors.Is(err, errcode.FileDeleted) || err == nil && parent.LinkCount == 0 {
		err = errcode.New(errcode.NotFound, "the directory of %q no longer exists; choose a destination", chain[0].Name)
	}
	if err != nil {
		return "", err
	}
	paths, err := v.resolveTrashPaths(ctx, chain)
	if err != nil {
		return "", err
	}
	for index, ancestor := range chain[:len(chain)-1] {
		directory := parent.ID
		parent, err = v.tree.Create(ctx, directory, ancestor.Name, namespace.NewInode{Mode: ancestor.Info.Mode, UID: ancestor.Info.UID, GID: ancestor.Info.GID})
		if errors.Is(err, errcode.Exists) {
			if parent, err = v.tree.Lookup(ctx, directory, ancestor.Name); err == nil && !parent.Mode.IsDir() {
				err = errcode.Exists
			}
		}
		if err != nil {
			return paths[index], err
		}
	}
	return paths[len(chain)-1], v.tree.RestoreTrashRecord(ctx, record, parent.ID, record.Name)
}

// listRemovedAncestors returns the records of the removed directories above record, outermost first, and then record.
func (v *Volume) listRemovedAncestors(ctx context.Context, record *namespace.TrashRecord) ([]*namespace.TrashRecord, error) {
	chain := []*namespace.TrashRecord{record}
	if linkCount, err := v.tree.GetLinkCount(ctx, record.Parent); ignoreMissing(err) != nil || linkCount > 0 {
		return chain, err
	}
	records, err := v.tree.ListTrash(ctx, record.ID, math.MaxUint64)
	for _, later := range records {
		if later.Info.ID == chain[len(chain)-1].Parent && later.Info.Mode.IsDir() {
			chain = append(chain, later)
		}
	}
	slices.Reverse(chain)
	return chain, err
}

// restoreInPlace restores records to their own directories and names, level by level. It skips a name that is in use.
func (v *Volume) restoreInPlace(ctx context.Context, records []*namespace.TrashRecord, result *TrashRestoration) (err error) {
	isPending, children := map[format.FileID]bool{}, map[format.FileID][]*namespace.TrashRecord{}
	for _, record := range records {
		isPending[record.Info.ID], children[record.Parent] = true, append(children[record.Parent], record)
	}
	result.SkippedCount += len(records)
	var mutex sync.Mutex
	for level := slices.DeleteFunc(records, func(record *namespace.TrashRecord) bool { return isPending[record.Parent] }); len(level) > 0 && err == nil; {
		var nextLevel []*namespace.TrashRecord
		err = session.RunWithConcurrency(ctx, trashConcurrency, level, func(_ context.Context, record *namespace.TrashRecord) error {
			// The failure of one restore does not cancel the others, whose outcomes would then be unknown.
			if err := v.tree.RestoreTrashRecord(ctx, record, record.Parent, record.Name); errors.Is(err, errcode.Exists) {
				return nil
			} else if err != nil {
				return fmt.Errorf("%q: %w", record.Name, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			result.RestoredCount, result.SkippedCount = result.RestoredCount+1, result.SkippedCount-1
			if result.FirstRemovalTime.IsZero() || record.Time.Before(result.FirstRemovalTime) {
				result.FirstRemovalTime = record.Time
			}
			nextLevel = append(nextLevel, children[record.Info.ID]...)
			return nil
		})
		level = nextLevel
	}
	return err
}
