package vfs

// Servers record file IDs, and keep the sealed names of removed files. The name of any other is only in the listing of its directory.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

var errDamagedListing = errcode.New(errcode.Corrupt, "a directory is damaged, so some paths are unknown; omit the path")

// FileAuditFilter selects records. Its zero value selects all.
type FileAuditFilter struct {
	// Path selects the files that are, were renamed from, or were removed at or below it, also before a directory was renamed.
	Path   string
	Member string
	Since  time.Time
}

// FileAuditRecord is a device's first access of one kind to a file in an hour.
type FileAuditRecord struct {
	Time time.Time
	// Principal is the name in the device's certificate.
	Member, Device, Principal string
	// Action is a wire.FileAuditRecord_Action in lower case, or "evict" for the last of EvictedCount records that a limit has erased.
	Action       string
	EvictedCount uint64
	File         format.FileID
	// Path is where the file is, or was removed, and follows renames of its directories. It is relative or empty if a name is unknown.
	Path string
	// PreviousPath is the source of a rename.
	PreviousPath string
	// SnapshotID is set for a read of a snapshot, and SnapshotName while that exists.
	SnapshotID   uint64
	SnapshotName string
}

// ReadFileAudit returns records in the order of their times. It lists the whole volume. The caller must administer that.
func (v *Volume) ReadFileAudit(ctx context.Context, filter FileAuditFilter) (result []FileAuditRecord, err error) {
	defer wrapPathError(ctx, "read the file audit of", cmp.Or(filter.Path, "/"), &err)
	select {
	case <-time.After(2 * wire.FileAuditDelay): // The servers send the accesses that have preceded the call.
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	filter.Since = filter.Since.Truncate(time.Hour) // A record stands for the later accesses in its hour.
	records, devices, err := v.tree.ReadFileAudit(ctx, filter.Member, filter.Since)
	if err != nil {
		return nil, err
	}
	folding := v.GetNameFolding()
	history, prefix := records, folding.Fold(strings.TrimSuffix(path.Clean("/"+filter.Path), "/")+"/")
	if prefix != "/" && (filter.Member != "" || !filter.Since.IsZero()) { // The filter can exclude the rename of a selected path.
		if history, _, err = v.tree.ReadFileAudit(ctx, "", time.Time{}); err != nil {
			return nil, err
		}
		history = append(history, records...)
	}
	names, snapshotNames, err := v.findAuditedNames(ctx, history)
	if err != nil && (prefix != "/" || !errors.Is(err, errDamagedListing)) { // A writer that damages a name hides only paths.
		return nil, err
	}
	isSelected := func(filePath string) bool {
		return prefix == "/" || strings.HasPrefix(folding.Fold(filePath)+"/", prefix)
	}
	wasSelected := names.findFilesBelow(folding, prefix, history)
	for _, record := range records {
		described := newFileAuditRecord(record.Device, strings.ToLower(record.Action.String()), record.Time)
		described.File, described.SnapshotID, described.SnapshotName = record.File, record.Snapshot, snapshotNames[record.Snapshot]
		paths := names.listPaths(record.File)
		switch entryPath := names.buildPath(directoryName{record.Entry.Parent, record.Entry.Name}); {
		case record.Action == wire.FileAuditRecord_RENAME:
			described.PreviousPath = entryPath
		case entryPath != "":
			paths = []string{entryPath}
		}
		if index := slices.IndexFunc(paths, isSelected); index >= 0 || wasSelected[record.File] {
			described.Path = paths[max(index, 0)]
			result = append(result, described)
		}
	}
	for _, device := range devices {
		if evicted := newFileAuditRecord(device, "evict", time.Unix(0, device.GetEvictedTimeNs())); device.GetEvictedCount() > 0 && !evicted.Time.Before(filter.Since) {
			evicted.EvictedCount = device.EvictedCount
			result = append(result, evicted)
		}
	}
	return sortAuditRecords(result), nil
}

func newFileAuditRecord(device *wire.FileAuditDevice, action string, accessTime time.Time) FileAuditRecord {
	return FileAuditRecord{Time: accessTime, Member: device.GetMemberName(), Device: device.GetDeviceName(), Principal: device.GetPrincipal(), Action: action}
}

// sortAuditRecords also removes the repetitions within an hour, which several servers or hours of service time cause.
func sortAuditRecords(records []FileAuditRecord) []FileAuditRecord {
	slices.SortStableFunc(records, func(a, b FileAuditRecord) int { return a.Time.Compare(b.Time) })
	isSeen := map[FileAuditRecord]bool{}
	return slices.DeleteFunc(records, func(record FileAuditRecord) (isRepeated bool) {
		record.Time = record.Time.Truncate(time.Hour)
		isRepeated, isSeen[record] = isSeen[record], true
		return isRepeated
	})
}

// auditedNames has the entries of files, and of all directories.
type auditedNames struct {
	// first has one entry of each inode, and others its further hard links.
	first    map[format.FileID]directoryName
	others   map[format.FileID][]directoryName
	prefixes map[format.FileID]string
}

func (n *auditedNames) buildPath(entry directoryName) string {
	if entry.name == "" {
		return ""
	}
	return buildPathPrefix(n.first, n.prefixes, entry.parent) + entry.name
}

// findFilesBelow returns the files at or below prefix, resolving each component by present entries and by the former ones in history.
func (n *auditedNames) findFilesBelow(folding naming.Folding, prefix string, history []namespace.FileAuditRecord) map[format.FileID]bool {
	files, children := map[directoryName][]format.FileID{}, map[format.FileID][]format.FileID{}
	addEntry := func(entry directoryName, file format.FileID) {
		if entry.name = folding.Fold(entry.name); entry.name != "" {
			files[entry], children[entry.parent] = append(files[entry], file), append(children[entry.parent], file)
		}
	}
	for file, entry := range n.first {
		addEntry(entry, file)
		for _, other := range n.others[file] {
			addEntry(other, file)
		}
	}
	for _, record := range history {
		addEntry(directoryName{record.Entry.Parent, record.Entry.Name}, record.File)
	}
	isFound := map[format.FileID]bool{format.RootID: true}
	for name := range strings.FieldsFuncSeq(prefix, func(character rune) bool { return character == '/' }) {
		parents := isFound
		isFound = map[format.FileID]bool{}
		for parent := range parents {
			for _, file := range files[directoryName{parent, name}] {
				isFound[file] = true
			}
		}
	}
	for queue := slices.Collect(maps.Keys(isFound)); len(queue) > 0; queue = queue[1:] {
		for _, child := range children[queue[0]] {
			if !isFound[child] {
				queue, isFound[child] = append(queue, child), true
			}
		}
	}
	return isFound
}

// listPaths returns at least one path, which can be empty.
func (n *auditedNames) listPaths(file format.FileID) []string {
	if file == format.RootID {
		return []string{"/"}
	}
	paths := []string{n.buildPath(n.first[file])}
	for _, entry := range n.others[file] {
		paths = append(paths, n.buildPath(entry))
	}
	slices.Sort(paths)
	return paths
}

// findAuditedNames takes each name from the volume, else from the audit's removals, and else from the snapshot that was read.
func (v *Volume) findAuditedNames(ctx context.Context, records []namespace.FileAuditRecord) (names *auditedNames, snapshotNames map[uint64]string, err error) {
	names = &auditedNames{map[format.FileID]directoryName{}, map[format.FileID][]directoryName{}, map[format.FileID]string{format.RootID: "/"}}
	if len(records) == 0 {
		return names, nil, nil
	}
	var files []format.FileID
	isAudited, snapshotFiles := map[format.FileID]bool{}, map[uint64][]format.FileID{}
	for _, record := range records {
		files, isAudited[record.File] = append(files, record.File, record.Entry.Parent), true
		if record.Snapshot != 0 {
			snapshotFiles[record.Snapshot] = append(snapshotFiles[record.Snapshot], record.File)
		}
	}
	listingErr := v.addListedNames(ctx, names, isAudited)
	if err := cmp.Or(v.addRemovedNames(ctx, names, files), listingErr); err != nil || len(snapshotFiles) == 0 {
		return names, nil, err
	}
	snapshots, err := v.tree.ListSnapshots(ctx)
	snapshotNames = map[uint64]string{}
	for _, info := range snapshots {
		snapshotNames[info.Id] = info.Name
		if err != nil || !slices.ContainsFunc(snapshotFiles[info.Id], func(file format.FileID) bool { return names.first[file].name == "" }) {
			continue
		}
		snapshot, openErr := v.OpenSnapshot(ctx, info.Name)
		if openErr == nil {
			err = snapshot.addListedNames(ctx, names, isAudited)
		} else if !errors.Is(openErr, session.ErrNoSnapshotKey) {
			err = ignoreMissing(openErr)
		}
	}
	return names, snapshotNames, err
}

// addListedNames lists each level of the tree concurrently. It adds the directories, and the files in isAudited.
func (v *Volume) addListedNames(ctx context.Context, names *auditedNames, isAudited map[format.FileID]bool) (err error) {
	var mutex sync.Mutex
	var hasDamage atomic.Bool
	isListed := map[format.FileID]bool{}
	for next := []format.FileID{format.RootID}; len(next) > 0 && err == nil; {
		level := next
		next = nil
		err = session.RunWithConcurrency(ctx, trashConcurrency, level, func(ctx context.Context, directory format.FileID) error {
			err := v.visitExistingEntries(ctx, directory, &mutex, func(entry namespace.Entry) {
				id, name, isDirectory := entry.Info.ID, directoryName{directory, entry.Name}, entry.Info.Mode.IsDir()
				if isDirectory && !isListed[id] {
					next, isListed[id] = append(next, id), true
				}
				if names.first[id].name == "" && (isDirectory || isAudited[id]) {
					names.first[id] = name
				} else if !isDirectory && isAudited[id] && v.tree.GetSnapshotID() == 0 {
					names.others[id] = append(names.others[id], name)
				}
			})
			if errcode.IsDamage(err) {
				hasDamage.Store(true)
				return nil
			}
			return err
		})
	}
	if err == nil && hasDamage.Load() {
		return errDamagedListing
	}
	return err
}

// addRemovedNames adds those of files that have no name yet, and their removed ancestors.
func (v *Volume) addRemovedNames(ctx context.Context, names *auditedNames, files []format.FileID) error {
	for isVisited := (map[format.FileID]bool{format.RootID: true, {}: true}); len(files) > 0; {
		files = slices.DeleteFunc(files, func(file format.FileID) (isKnown bool) {
			isKnown, isVisited[file] = isVisited[file] || names.first[file].name != "", true
			return isKnown
		})
		entries, err := v.tree.ReadRemovedEntries(ctx, files)
		if err != nil {
			return err
		}
		files = nil
		for file, entry := range entries {
			names.first[file], files = directoryName{entry.Parent, entry.Name}, append(files, entry.Parent)
		}
	}
	return nil
}
