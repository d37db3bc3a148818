package namespace

// The mirror copies inodes and entries by key. So a standby's tree breaks the package's invariants during a round,
// while nothing but the mirror reads it. Holds, trash records and the orphan queue stay the standby's own.

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/fileaudit"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// maxSearchedTombstones bounds the search of one queue.
const maxSearchedTombstones = 1024

func validateChangedKey(key *wire.ChangedKey) error {
	if size := len(key.GetNameHash()); size != 0 && size != wire.NameHashSize {
		return errcode.New(errcode.InvalidArgument, "name hash has %d bytes, expected 0 or %d", size, wire.NameHashSize)
	}
	return validateID(key.GetFile())
}

func validateRecordCount(count int) error {
	if count > wire.MaxTreeRecords {
		return errcode.New(errcode.TooLarge, "request has %d keys, expected at most %d", count, wire.MaxTreeRecords)
	}
	return nil
}

// listAllKeys is ListChangedKeys without a base. It can include keys that the snapshot lacks.
func (t treeReader) listAllKeys(after []byte) (suffixes [][]byte) {
	for _, kind := range []byte{prefixInode, prefixEntry} {
		prefix, count := encodeVolumePrefix(kind, uint64(t.volume)), 0
		t.reader.Scan(slices.Concat(prefix, after, []byte{0}), kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
			suffixes, count = append(suffixes, key[len(prefix):]), count+1
			return count < snapshotPageSize
		})
	}
	slices.SortFunc(suffixes, bytes.Compare)
	return suffixes[:min(len(suffixes), snapshotPageSize)]
}

// ExportRecords answers a wire.ExportRecordsRequest.
func ExportRecords(live kv.Reader, request *wire.ExportRecordsRequest) (*wire.ExportRecordsResponse, error) {
	volume := format.VolumeID(request.Volume)
	reader, err := content.OpenSnapshot(live, volume, request.Snapshot)
	base, baseErr := content.OpenSnapshot(live, volume, cmp.Or(request.BaseSnapshot, request.Snapshot))
	if err := cmp.Or(validateVolume(request.Volume), validateRecordCount(len(request.Keys)), err, baseErr); err != nil {
		return nil, err
	}
	t, response, size := treeReader{reader, volume}, &wire.ExportRecordsResponse{}, 0
	if len(request.Keys) == 0 {
		response.TrashPolicy = treeReader{live, volume}.loadTrashSummary().Policy
	}
	for _, key := range request.Keys {
		if err := validateChangedKey(key); err != nil {
			return nil, err
		}
		file, record := format.FileID(key.File), &wire.TreeRecord{Key: &wire.ChangedKey{File: key.File, NameHash: key.NameHash}}
		if len(key.NameHash) > 0 {
			record.Key.Entry = wire.DecodeStored[wire.EntryValue](reader.Get(append(t.encodeKey(prefixEntry, file), key.NameHash...)))
		} else if view := t.exportInode(key.File); view.Inode.GetLinkCount() > 0 {
			previous := FindInode(base, volume, file)
			record.Inode, record.ExtendedAttributes, record.WasUnlinked = view.Inode, view.ExtendedAttributes, previous != nil && previous.LinkCount == 0
			record.Inode.MinContents = t.findInode(file).GetMinContents()
		}
		if response.Records, size = append(response.Records, record), size+record.SizeVT(); size >= exportPageBytes {
			break
		}
	}
	return response, nil
}

// ValidateImport checks everything about a request that does not depend on the shard's state.
func ValidateImport(request *wire.ImportRecordsRequest) error {
	err := cmp.Or(validateVolume(request.Target.GetVolume()), validateRecordCount(len(request.Records)))
	for _, record := range request.Records {
		err = cmp.Or(err, validateChangedKey(record.Key),
			validateSize("sealed attributes", record.Inode.GetAttributes().GetSealed(), 0, maxSealedAttributesSize),
			validateSize("sealed extended attributes", record.ExtendedAttributes.GetSealed(), 0, maxSealedExtendedAttributesSize))
		if entry := record.Key.GetEntry(); entry != nil {
			err = cmp.Or(err, validateID(entry.Child), validateSize("sealed name", entry.SealedName, 1, maxSealedNameSize))
		}
		if inode := record.Inode; inode.GetType() == wire.Inode_DIRECTORY {
			err = cmp.Or(err, validateID(inode.Parent))
		} else if inode != nil && inode.Type != wire.Inode_FILE && inode.Type != wire.Inode_SPECIAL {
			err = cmp.Or[error](err, errcode.New(errcode.InvalidArgument, "inode %x has type %d", record.Key.GetFile(), inode.Type))
		}
	}
	if request.TrashPolicy != nil {
		err = cmp.Or(err, validateTrashPolicy(request.TrashPolicy))
	}
	if err == nil && request.ShardCount == 0 {
		return errcode.New(errcode.InvalidArgument, "shard count is 0")
	}
	return err
}

// ImportRecords applies a wire.ImportRecordsRequest. A failure keeps the records before the one that failed.
func ImportRecords(tx kv.Writer, entry consensus.Entry, request *wire.ImportRecordsRequest) (*wire.ImportRecordsResponse, error) {
	if err := ValidateImport(request); err != nil {
		return nil, err
	}
	if isPast, err := content.CheckImport(tx, request.Target); err != nil || isPast {
		return &wire.ImportRecordsResponse{}, err
	}
	t := newTreeWriter(&preservingWriter{Writer: tx}, format.VolumeID(request.Target.Volume), entry).withCommand(&wire.NamespaceCommand{ShardCount: request.ShardCount})
	response := &wire.ImportRecordsResponse{}
	if request.TrashPolicy != nil {
		summary := t.loadTrashSummary()
		summary.Policy = request.TrashPolicy
		t.storeTrashSummary(summary)
		return response, nil
	}
	if request.PurgesTrash {
		var ids []uint64
		for _, record := range t.scanTrash(t.loadTrashSummary().FirstId, cleanupBatchSize) {
			ids = append(ids, record.Id)
		}
		if err := t.purgeTrash(ids); err != nil {
			return nil, err
		}
		response.HasTrash, response.HasGarbage = len(ids) == cleanupBatchSize, t.mayHaveAnyTombstone()
	}
	if request.FirstStaleTrashId != 0 {
		var err error
		if response.NextTrashId, err = t.purgeStaleTrash(request.FirstStaleTrashId); err != nil {
			return nil, err
		}
	}
	return response, t.importRecords(request, response)
}

// purgeStaleTrash erases the stale records of one page, and returns the first ID of the next, or 0. Such a record would
// restore contents that the primary has changed since, or a directory that has its name again.
func (t treeWriter) purgeStaleTrash(firstID uint64) (nextID uint64, err error) {
	var ids []uint64
	records := t.scanTrash(max(firstID, t.loadTrashSummary().FirstId), cleanupBatchSize)
	for _, record := range records {
		if record.ChangeIndex < t.findInode(format.FileID(record.Child)).GetStaleTrashIndex() {
			ids = append(ids, record.Id)
		}
	}
	if len(records) == cleanupBatchSize {
		nextID = records[len(records)-1].Id + 1
	}
	return nextID, t.purgeTrash(ids)
}

func (t treeWriter) importRecords(request *wire.ImportRecordsRequest, response *wire.ImportRecordsResponse) error {
	if request.Author != nil {
		t.auditRemovedEntries(request)
	}
	for _, record := range request.Records {
		file := format.FileID(record.Key.File)
		if len(record.Key.NameHash) == 0 {
			if err := t.importInode(file, record, request); err != nil {
				return err
			}
			if inode := t.findInode(file); inode.GetTrashCount() > 0 && inode.StaleTrashIndex > 0 {
				response.HasStaleTrash = true
			}
		} else if key, value := append(t.encodeKey(prefixEntry, file), record.Key.NameHash...), record.Key.Entry; value != nil {
			t.tx.Set(key, wire.MustMarshal(&wire.EntryValue{Child: value.Child, SealedName: value.SealedName}))
		} else if t.tx.Get(key) != nil {
			t.tx.Delete(key)
		}
	}
	return nil
}

// auditRemovedEntries precedes the import of the records. It keeps the names that the paths in this cluster's file audit need.
func (t treeWriter) auditRemovedEntries(request *wire.ImportRecordsRequest) {
	var w *fileaudit.Writer
	for _, record := range request.Records {
		if len(record.Key.NameHash) == 0 {
			continue
		}
		entry := wire.DecodeStored[wire.EntryValue](t.tx.Get(t.encodeEntryKey(&wire.EntryKey{Parent: record.Key.File, NameHash: record.Key.NameHash})))
		if entry == nil || bytes.Equal(entry.Child, record.Key.Entry.GetChild()) {
			continue
		}
		if w == nil {
			w = fileaudit.NewWriter(t.tx, uint64(t.volume), request.Author)
		}
		removal := &wire.FileAuditRecord{File: entry.Child, Action: wire.FileAuditRecord_MIRROR, TimeNs: t.entry.Time.UnixNano(), Parent: record.Key.File, SealedName: entry.SealedName}
		w.AddEntryRecord(removal, time.Duration(request.ServiceTimeNs), record.Key.NameHash)
	}
	if w != nil {
		w.Flush()
	}
}

// importInode leaves the deletion of an inode and its contents to the orphan queue, unless request.DeletesAtOnce is set.
func (t treeWriter) importInode(file format.FileID, record *wire.TreeRecord, request *wire.ImportRecordsRequest) error {
	local, exported := t.findInode(file), record.Inode
	if request.MarksStaleTrash && local.GetTrashCount() > 0 && (local.LinkCount == 0) != (exported.GetLinkCount() == 0) {
		local.StaleTrashIndex = t.getChangeIndex()
	}
	if exported.GetLinkCount() == 0 {
		if local.GetLinkCount() > 0 && file != format.RootID {
			local.LinkCount, local.EntryCount, local.SubdirectoryCount = 0, 0, 0
			storeInode(t.tx, address{t.volume, file}, local)
		}
		if request.DeletesAtOnce && file != format.RootID {
			t.reclaimAtOnce(file, format.GetFileShard(file, request.ShardCount))
		}
		return nil
	}
	if exported.Type == wire.Inode_FILE && (local == nil || mayHaveMarkedContents(local)) && t.mayHaveTombstone(file, request.ShardCount) {
		return errcode.New(errcode.Overloaded, "the contents of file %s may await their deletion", file)
	}
	if local != nil {
		t.setTrashBlockCount(local, 0)
	}
	var minContents *wire.ContentsVersion
	if record.IsIncomplete { // No contents include this version.
		minContents = &wire.ContentsVersion{Generation: math.MaxUint64}
	}
	storeInode(t.tx, address{t.volume, file}, &wire.Inode{
		Type: exported.Type, LinkCount: exported.LinkCount, Attributes: exported.Attributes, ChangeIndex: t.getChangeIndex(),
		CreateTimeNs: exported.CreateTimeNs, ChangeTimeNs: exported.ChangeTimeNs, ModifyTimeNs: exported.ModifyTimeNs,
		Parent: exported.Parent, EntryCount: exported.EntryCount, SubdirectoryCount: exported.SubdirectoryCount,
		Generation: exported.Generation, GenerationBase: request.Target.GenerationBase, AdditionIndex: t.getChangeIndex(),
		HoldCount: local.GetHoldCount(), TrashCount: local.GetTrashCount(), TrashVersion: local.GetTrashVersion(),
		StaleTrashIndex: local.GetStaleTrashIndex(), MinContents: minContents,
	})
	if key := t.encodeKey(prefixExtendedAttributes, file); record.ExtendedAttributes != nil {
		t.tx.Set(key, wire.MustMarshal(record.ExtendedAttributes))
	} else if t.tx.Get(key) != nil {
		t.tx.Delete(key)
	}
	return nil
}

// reclaimAtOnce ends the holds and the grace period of an inode without links.
func (t treeWriter) reclaimAtOnce(file format.FileID, fileShard uint32) {
	if t.findInode(file).GetHoldCount() > 0 {
		releaseInodeHolds(t.tx, address{t.volume, file})
	}
	switch inode := t.findInode(file); {
	case inode == nil: // An unfinished creation may have left contents.
		getTombstoneQueue(fileShard).addItem(t.tx, queueItem{address: address{t.volume, file}})
	case inode.TrashCount > 0:
		t.trashInode(file, inode, fileShard)
	default:
		t.deleteInode(file, inode, fileShard)
	}
}

// mayHaveAnyTombstone is mayHaveTombstone for all files of the volume.
func (t treeReader) mayHaveAnyTombstone() (isFound bool) {
	prefix, queueKeySize, count := []byte{prefixTombstone}, len(getTombstoneQueue(0)), 0
	t.reader.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		if len(key) > queueKeySize {
			count++
			isFound = count > maxSearchedTombstones || decodeAddress(value).volume == t.volume
		}
		return !isFound
	})
	return isFound
}

// mayHaveTombstone reports whether contents that are imported now could still be deleted or trashed.
func (t treeReader) mayHaveTombstone(file format.FileID, shardCount uint32) bool {
	pending := getTombstoneQueue(format.GetFileShard(file, shardCount))
	removed, added := pending.getBounds(t.reader)
	for sequence := removed + 1; sequence <= added; sequence++ {
		if added-removed > maxSearchedTombstones || pending.getItem(t.reader, sequence).address == (address{t.volume, file}) {
			return true
		}
	}
	return false
}
