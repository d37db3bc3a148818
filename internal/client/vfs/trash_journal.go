package vfs

// A program with a rollback journal creates it, writes an older file beside it, and commits by removing the journal. Its
// return would undo that commit, so only a restore of its own ID brings it back.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxJournalRemovalDelay is the longest time between the last write of a transaction and the removal of its journal.
const maxJournalRemovalDelay = 2 * time.Second

// skipJournals deletes from records, which are newest first, each file whose removal is closer to the write of an older
// sibling than to the next removal in its directory. existing has the siblings that are not in the trash, by directory.
func skipJournals(records []*namespace.TrashRecord, existing map[format.FileID][]namespace.Info, result *TrashRestoration) []*namespace.TrashRecord {
	byDirectory, isJournal := map[format.FileID][]*namespace.TrashRecord{}, map[uint64]bool{}
	for _, record := range records {
		byDirectory[record.Parent] = append(byDirectory[record.Parent], record)
	}
	for directory, removed := range byDirectory {
		var siblings []*namespace.TrashRecord // The ID of an existing one is 0.
		for _, info := range existing[directory] {
			siblings = append(siblings, &namespace.TrashRecord{Entry: namespace.Entry{Info: info}})
		}
		siblings = slices.DeleteFunc(append(siblings, removed...), func(sibling *namespace.TrashRecord) bool { return !sibling.Info.Mode.IsRegular() })
		slices.SortFunc(siblings, func(a, b *namespace.TrashRecord) int { return a.Info.ModifyTime.Compare(b.Info.ModifyTime) })
		for index, record := range removed {
			delay := maxJournalRemovalDelay
			if index > 0 {
				delay = min(delay, removed[index-1].Time.Sub(record.Time))
			}
			if record.Info.Mode.IsRegular() && followsSiblingWrite(record, siblings, delay) {
				isJournal[record.ID] = true
			}
		}
	}
	result.SkippedCount += len(isJournal)
	result.SkippedJournalIDs = slices.Sorted(maps.Keys(isJournal))
	return slices.DeleteFunc(records, func(record *namespace.TrashRecord) bool { return isJournal[record.ID] })
}

// followsSiblingWrite reports whether one of siblings, which are sorted by ModifyTime, existed before and after record,
// and was last written while record existed, less than delay before its removal. AccessTime is the time of creation.
func followsSiblingWrite(record *namespace.TrashRecord, siblings []*namespace.TrashRecord, delay time.Duration) bool {
	first, _ := slices.BinarySearchFunc(siblings, record.Time.Add(-delay), func(sibling *namespace.TrashRecord, start time.Time) int {
		return cmp.Or(sibling.Info.ModifyTime.Compare(start), -1)
	})
	for _, sibling := range siblings[first:] {
		if sibling.Info.ModifyTime.After(record.Time) {
			break
		}
		creationTime := record.Info.AccessTime
		if (sibling.ID == 0 || sibling.ID > record.ID) && sibling.Info.AccessTime.Before(creationTime) && sibling.Info.ModifyTime.After(creationTime) {
			return true
		}
	}
	return false
}

// listExistingSiblings returns the entries of the existing directories of records, which are newest first.
func (v *Volume) listExistingSiblings(ctx context.Context, records []*namespace.TrashRecord) (map[format.FileID][]namespace.Info, error) {
	var directories []format.FileID
	isKnown, siblings := map[format.FileID]bool{}, map[format.FileID][]namespace.Info{}
	for _, record := range records {
		if !isKnown[record.Parent] {
			directories = append(directories, record.Parent)
		}
		isKnown[record.Parent], isKnown[record.Info.ID] = true, true
	}
	var mutex sync.Mutex
	return siblings, session.RunWithConcurrency(ctx, trashConcurrency, directories, func(ctx context.Context, directory format.FileID) error {
		return v.visitExistingEntries(ctx, directory, &mutex, func(entry namespace.Entry) { siblings[directory] = append(siblings[directory], entry.Info) })
	})
}
