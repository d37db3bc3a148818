package fileaudit

// Each device has its own sequence of records in a volume, so that its limit erases no other's. A name lasts as long as any
// record of its file, or of a file that was removed from its directory.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// Key prefixes in a shard. A device is the first 16 bytes of the SHA-256 of its principal.
const (
	prefixRecord byte = 0x60 + iota // volume, device, service hour, hour, file, action, snapshot, entry -> wire.FileAuditRecord
	prefixDevice                    // volume, device -> wire.FileAuditDevice
	prefixName                      // volume, file -> wire.FileAuditName
)

// VolumePrefixes has the first bytes of the keys that continue with a volume's ID, in ascending order.
var VolumePrefixes = []byte{prefixRecord, prefixDevice, prefixName}

const (
	// Retention is in service time.
	Retention = 90 * 24 * time.Hour
	// MaxDeviceRecords limits the records of one device in one volume.
	MaxDeviceRecords = 1 << 20
	// evictionMargin is how far an eviction goes below that limit. Those records share one scan (journal/creation-cost.md).
	evictionMargin = 64

	deviceKeySize    = 1 + 8 + 16
	maxRecordKeySize = deviceKeySize + 4 + 4 + format.IDSize + 1 + binary.MaxVarintLen64 + format.IDSize
	// maxExpiredRecords bounds one command, and maxCheckedDevices one read.
	maxExpiredRecords = 1024
	maxCheckedDevices = 256
	maxPrincipalSize  = 1024
	// maxSearchedDepth bounds a search of removed ancestors, which can form a cycle if they are from feature level 3.
	maxSearchedDepth = 256
)

func encodeVolumeKey(prefix byte, volume uint64, suffix []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(make([]byte, 0, deviceKeySize), prefix), volume), suffix...)
}

func replacePrefix(prefix byte, key []byte) []byte { return slices.Concat([]byte{prefix}, key[1:]) }

// Writer changes the records of one device in one volume. The caller must call Flush.
type Writer struct {
	tx        kv.Writer
	volume    uint64
	deviceKey []byte
	device    *wire.FileAuditDevice
	// maxRecordCount is MaxDeviceRecords, except in tests.
	maxRecordCount uint64
	// margin is evictionMargin, or 0 below feature level 4.
	margin uint64
	// lateRecords are the new records that precede evicted ones. Flush evicts them, so they do not lower device.FirstKey, from which
	// the next scan would step over every deleted key.
	lateRecords []storedRecord
}

type storedRecord struct {
	key    []byte
	record *wire.FileAuditRecord
}

// NewWriter takes the principal of author, and those of its names that are known.
func NewWriter(tx kv.Writer, volume uint64, author *wire.FileAuditDevice) *Writer {
	hash := sha256.Sum256([]byte(author.GetPrincipal()))
	w := openWriter(tx, encodeVolumeKey(prefixDevice, volume, hash[:16]))
	if author.GetEvictsInBatches() {
		w.margin = evictionMargin
	}
	w.device.Principal = author.GetPrincipal()
	w.device.MemberName, w.device.DeviceName = cmp.Or(author.GetMemberName(), w.device.MemberName), cmp.Or(author.GetDeviceName(), w.device.DeviceName)
	return w
}

func openWriter(tx kv.Writer, deviceKey []byte) *Writer {
	device := cmp.Or(wire.DecodeStored[wire.FileAuditDevice](tx.Get(deviceKey)), &wire.FileAuditDevice{})
	return &Writer{tx: tx, volume: binary.BigEndian.Uint64(deviceKey[1:]), deviceKey: deviceKey, device: device, maxRecordCount: MaxDeviceRecords}
}

// AddRecord ignores a record if the same hour has an equal one. That of a removal also sets the name of its file.
func (w *Writer) AddRecord(record *wire.FileAuditRecord, serviceTime time.Duration) {
	w.addRecord(record, serviceTime, nil)
}

// AddEntryRecord is AddRecord for a rename or removal, or the mirror's import of either. It equals only one of the same entry, whose name has nameHash, so no
// name of the file is lost.
func (w *Writer) AddEntryRecord(record *wire.FileAuditRecord, serviceTime time.Duration, nameHash []byte) {
	if record.Action == wire.FileAuditRecord_REMOVE {
		w.forgetRemoval(record.Parent)
	}
	if record.Action == wire.FileAuditRecord_MIRROR {
		w.forgetRemovalBelow(record.File, record.Parent)
	}
	entryHash := sha256.Sum256(slices.Concat(record.Parent, nameHash))
	if w.addRecord(record, serviceTime, entryHash[:format.IDSize]); record.Action == wire.FileAuditRecord_RENAME {
		w.updateName(record.File, func(name *wire.FileAuditName) {
			name.RenamedParent, name.RenamedSealedName = record.Parent, record.SealedName
		})
	}
}

// forgetRemoval clears the removed entry of a directory that exists again. So a name gets only a parent that has none, and
// the names form no cycle, whose reference counts would never reach 0.
func (w *Writer) forgetRemoval(directory []byte) {
	if stored := wire.DecodeStored[wire.FileAuditName](w.tx.Get(encodeVolumeKey(prefixName, w.volume, directory))); len(stored.GetParent()) > 0 {
		w.updateName(directory, func(name *wire.FileAuditName) { name.Parent, name.SealedName = nil, nil })
		w.releaseName(stored.Parent)
	}
}

// forgetRemovalBelow prevents a cycle if file gets directory as its parent. The mirror can remove a directory before its entries,
// so only a name that puts directory below file is outdated.
func (w *Writer) forgetRemovalBelow(file, directory []byte) {
	for depth := 0; len(directory) > 0 && depth < maxSearchedDepth; depth++ {
		parent := wire.DecodeStored[wire.FileAuditName](w.tx.Get(encodeVolumeKey(prefixName, w.volume, directory))).GetParent()
		if bytes.Equal(parent, file) {
			w.forgetRemoval(directory)
			return
		}
		directory = parent
	}
}

// PrefetchName reads the name of file, which each new record of it changes.
func PrefetchName(reader kv.Reader, volume uint64, file []byte) {
	reader.Get(encodeVolumeKey(prefixName, volume, file))
}

// FindRenamedEntry returns the source of the last rename of file, if the audit has one.
func FindRenamedEntry(reader kv.Reader, volume uint64, file []byte) (parent, sealedName []byte) {
	name := wire.DecodeStored[wire.FileAuditName](reader.Get(encodeVolumeKey(prefixName, volume, file)))
	return name.GetRenamedParent(), name.GetRenamedSealedName()
}

func (w *Writer) addRecord(record *wire.FileAuditRecord, serviceTime time.Duration, keySuffix []byte) {
	key := encodeHourKey(w.deviceKey, uint32(serviceTime/time.Hour))
	key = binary.BigEndian.AppendUint32(key, uint32(record.TimeNs/int64(time.Hour)))
	key = append(binary.AppendUvarint(append(append(key, record.File...), byte(record.Action)), record.Snapshot), keySuffix...)
	// Each record refers to its file's name, so a new file needs no read of key. Only the purge of a volume, which then gets no
	// CREATE, can leave a record without a name.
	isNewFile := record.Action == wire.FileAuditRecord_CREATE && kv.Get(w.tx, encodeVolumeKey(prefixName, w.volume, record.File)) == nil
	if isNewFile || w.tx.Get(key) == nil {
		w.tx.Set(key, wire.MustMarshal(record))
		w.updateName(record.File, func(name *wire.FileAuditName) { name.ReferenceCount++ })
		isFirst := w.device.RecordCount == 0 || bytes.Compare(key, w.device.FirstKey) < 0
		if isFirst && w.margin > 0 && w.device.EvictedCount > 0 && w.device.RecordCount+w.margin >= w.maxRecordCount {
			w.lateRecords = append(w.lateRecords, storedRecord{key, record})
		} else if isFirst {
			w.device.FirstKey = key
		}
		w.device.RecordCount++
	}
	if record.Action == wire.FileAuditRecord_REMOVE || record.Action == wire.FileAuditRecord_MIRROR && len(record.Parent) > 0 {
		var previousParent []byte
		w.updateName(record.Parent, func(name *wire.FileAuditName) { name.ReferenceCount++ })
		w.updateName(record.File, func(name *wire.FileAuditName) {
			previousParent, name.Parent, name.SealedName = name.Parent, record.Parent, record.SealedName
		})
		w.releaseName(previousParent)
	}
}

func (w *Writer) updateName(file []byte, update func(*wire.FileAuditName)) {
	key := encodeVolumeKey(prefixName, w.volume, file)
	name := cmp.Or(wire.DecodeStored[wire.FileAuditName](w.tx.Get(key)), &wire.FileAuditName{})
	if update(name); name.ReferenceCount > 0 {
		w.tx.Set(key, wire.MustMarshal(name))
	} else {
		w.tx.Delete(key)
	}
}

// releaseName accepts an empty file, and one whose name the purge of the volume has deleted.
func (w *Writer) releaseName(file []byte) {
	for len(file) > 0 {
		var parent []byte
		w.updateName(file, func(name *wire.FileAuditName) {
			if name.ReferenceCount = max(name.ReferenceCount, 1) - 1; name.ReferenceCount == 0 {
				parent = name.Parent
			}
		})
		file = parent
	}
}

// eraseRecords erases up to limit of the oldest records whose keys precede end, and returns the latest of their times.
func (w *Writer) eraseRecords(end []byte, limit int) (erasedCount int, timeNs int64) {
	var records []storedRecord
	if w.device.RecordCount == 0 || limit == 0 || bytes.Compare(w.device.FirstKey, end) >= 0 {
		return 0, 0
	}
	w.tx.Scan(w.device.FirstKey, end, func(key, value []byte) bool {
		records = append(records, storedRecord{key, wire.DecodeStored[wire.FileAuditRecord](value)})
		return len(records) < limit
	})
	for _, stored := range records {
		w.eraseRecord(stored)
		w.device.FirstKey, timeNs = stored.key, max(timeNs, stored.record.TimeNs)
	}
	if len(records) < limit {
		w.device.FirstKey = end
	}
	return len(records), timeNs
}

func (w *Writer) eraseRecord(stored storedRecord) {
	w.tx.Delete(stored.key)
	w.releaseName(stored.record.File)
	w.device.RecordCount = max(w.device.RecordCount, 1) - 1
}

func (w *Writer) countEvictions(count int, timeNs int64) {
	w.device.EvictedCount, w.device.EvictedTimeNs = w.device.EvictedCount+uint64(count), max(w.device.EvictedTimeNs, timeNs)
}

// Flush evicts the device's oldest records beyond its limit, and stores its header.
func (w *Writer) Flush() {
	for _, late := range w.lateRecords {
		w.eraseRecord(late)
		w.countEvictions(1, late.record.TimeNs)
	}
	if count := w.device.RecordCount; count > w.maxRecordCount {
		w.countEvictions(w.eraseRecords(kv.GetPrefixEnd(replacePrefix(prefixRecord, w.deviceKey)), int(count-w.maxRecordCount+w.margin)))
	}
	if w.device.RecordCount > 0 {
		w.tx.Set(w.deviceKey, wire.MustMarshal(w.device))
	} else if w.tx.Get(w.deviceKey) != nil {
		w.tx.Delete(w.deviceKey)
	}
}

func isContentAccess(action wire.FileAuditRecord_Action) bool {
	return wire.FileAuditRecord_READ <= action && action <= wire.FileAuditRecord_RESEAL || action == wire.FileAuditRecord_PREFETCH || action == wire.FileAuditRecord_MIRROR
}

// ValidateRequest accepts the records that a Recorder can send.
func ValidateRequest(request *wire.RecordFileAuditRequest) error {
	recordCount := 0
	for _, batch := range request.Batches {
		if size := len(batch.GetDevice().GetPrincipal()); size == 0 || size > maxPrincipalSize || len(batch.Records) == 0 {
			return errcode.New(errcode.InvalidArgument, "batch has a principal of %d bytes and %d records, expected 1 to %d bytes and a record", size, len(batch.GetRecords()), maxPrincipalSize)
		}
		for _, record := range batch.Records {
			if recordCount++; len(record.GetFile()) != format.IDSize || !isContentAccess(record.Action) {
				return errcode.New(errcode.InvalidArgument, "record has file %x and action %s, expected an ID and an access to contents", record.GetFile(), record.GetAction())
			}
		}
	}
	if recordCount == 0 || recordCount > wire.MaxFileAuditRecords {
		return errcode.New(errcode.InvalidArgument, "request has %d records, expected 1 to %d", recordCount, wire.MaxFileAuditRecords)
	}
	return nil
}

// InodeFinder reports whether a snapshot of volume, or its live state for 0, has an inode.
type InodeFinder func(reader kv.Reader, volume, snapshot uint64, file format.FileID) bool

// ApplyRecords ignores the IDs of no file and of no snapshot, with which a reader could otherwise evict its own records.
func ApplyRecords(tx kv.Writer, request *wire.RecordFileAuditRequest, hasInode InodeFinder) error {
	if err := ValidateRequest(request); err != nil {
		return err
	}
	for _, batch := range request.Batches {
		addBatch(tx, batch, time.Duration(request.ServiceTimeNs), hasInode).Flush()
	}
	return nil
}

// PrefetchRecords reads what ApplyRecords will, except for an eviction, which must see its own changes to terminate.
// reader is that of kv.Store.Prefetch.
func PrefetchRecords(reader kv.Reader, request *wire.RecordFileAuditRequest, hasInode InodeFinder) {
	if ValidateRequest(request) == nil {
		for _, batch := range request.Batches {
			addBatch(discardingWriter{reader}, batch, time.Duration(request.ServiceTimeNs), hasInode)
		}
	}
}

// addBatch returns a Writer that needs Flush.
func addBatch(tx kv.Writer, batch *wire.FileAuditBatch, serviceTime time.Duration, hasInode InodeFinder) *Writer {
	w := NewWriter(tx, batch.Volume, batch.Device)
	for _, sent := range batch.Records {
		record, file := &wire.FileAuditRecord{File: sent.File, Action: sent.Action, TimeNs: sent.TimeNs}, format.FileID(sent.File)
		if sent.Snapshot != 0 && hasInode(tx, batch.Volume, sent.Snapshot, file) {
			record.Snapshot = sent.Snapshot
		}
		if record.Snapshot != 0 || tx.Get(encodeVolumeKey(prefixName, batch.Volume, sent.File)) != nil || hasInode(tx, batch.Volume, 0, file) {
			w.AddRecord(record, serviceTime)
		}
	}
	return w
}

// discardingWriter is a kv.Writer without effect.
type discardingWriter struct{ kv.Reader }

func (discardingWriter) Set(_, _ []byte) {}
func (discardingWriter) Delete([]byte)   {}

func encodeHourKey(deviceKey []byte, serviceHour uint32) []byte {
	return binary.BigEndian.AppendUint32(append(append(make([]byte, 0, maxRecordKeySize), prefixRecord), deviceKey[1:]...), serviceHour)
}

// FindExpired checks some devices from cursor on, which is nil at first. command is nil if none has expired records, and next
// is nil after the last device. Otherwise the caller applies command, and continues at next.
func FindExpired(reader kv.Reader, cursor []byte, serviceTime time.Duration) (command *wire.ExpireFileAuditCommand, next []byte) {
	if serviceTime < Retention {
		return nil, nil
	}
	if cursor == nil {
		cursor = []byte{prefixDevice}
	}
	serviceHour, checkedCount := uint32((serviceTime-Retention)/time.Hour), 0
	var deviceKeys [][]byte
	reader.Scan(cursor, []byte{prefixDevice + 1}, func(key, value []byte) bool {
		if checkedCount++; checkedCount > maxCheckedDevices {
			next = key
		} else if bytes.Compare(wire.DecodeStored[wire.FileAuditDevice](value).FirstKey, encodeHourKey(key, serviceHour)) < 0 {
			deviceKeys = append(deviceKeys, key)
		}
		return next == nil
	})
	if len(deviceKeys) == 0 {
		return nil, next
	}
	return &wire.ExpireFileAuditCommand{DeviceKeys: deviceKeys, ServiceHour: serviceHour}, deviceKeys[0]
}

// ApplyExpiry erases up to maxExpiredRecords.
func ApplyExpiry(tx kv.Writer, command *wire.ExpireFileAuditCommand) error {
	remainingCount := maxExpiredRecords
	for _, key := range command.DeviceKeys {
		if len(key) != deviceKeySize || key[0] != prefixDevice {
			return errcode.New(errcode.InvalidArgument, "%x is not the key of a device of the file audit", key)
		}
		w := openWriter(tx, key)
		erasedCount, _ := w.eraseRecords(encodeHourKey(key, command.ServiceHour), remainingCount)
		w.Flush()
		if remainingCount -= erasedCount; remainingCount == 0 {
			break
		}
	}
	return nil
}

// Read answers a request. A page can be empty and have a successor.
func Read(reader kv.Reader, request *wire.ReadFileAuditRequest) (*wire.ReadFileAuditResponse, error) {
	if len(request.Files) > wire.MaxFileAuditRecords {
		return nil, errcode.New(errcode.TooLarge, "request has %d files, limit %d", len(request.Files), wire.MaxFileAuditRecords)
	}
	response := &wire.ReadFileAuditResponse{}
	for _, file := range request.Files {
		if name := wire.DecodeStored[wire.FileAuditName](reader.Get(encodeVolumeKey(prefixName, request.Volume, file))); len(name.GetParent()) > 0 {
			response.Names = append(response.Names, &wire.FileAuditName{File: file, Parent: name.Parent, SealedName: name.SealedName})
		}
	}
	if len(request.Files) == 0 {
		readRecords(reader, request, response)
	}
	return response, nil
}

func readRecords(reader kv.Reader, request *wire.ReadFileAuditRequest, response *wire.ReadFileAuditResponse) {
	prefix := encodeVolumeKey(prefixRecord, request.Volume, nil)
	var keys, values [][]byte
	reader.Scan(slices.Concat(prefix, request.PageToken), kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		if len(keys) == wire.MaxFileAuditRecords {
			response.NextPageToken = key[len(prefix):]
			return false
		}
		keys, values = append(keys, key), append(values, value)
		return true
	})
	var batch *wire.FileAuditBatch
	var isSelected bool
	for index, key := range keys {
		if index == 0 || !bytes.HasPrefix(key, keys[index-1][:deviceKeySize]) {
			batch = &wire.FileAuditBatch{Device: wire.DecodeStored[wire.FileAuditDevice](reader.Get(replacePrefix(prefixDevice, key[:deviceKeySize])))}
			if isSelected = request.MemberName == "" || request.MemberName == batch.Device.GetMemberName(); isSelected {
				response.Batches = append(response.Batches, batch)
			}
		}
		if record := wire.DecodeStored[wire.FileAuditRecord](values[index]); isSelected && record.TimeNs >= request.MinTimeNs {
			batch.Records = append(batch.Records, record)
		}
	}
	if response.NextPageToken != nil && !isSelected { // The rest of that device's records are skipped.
		if end := kv.GetPrefixEnd(keys[len(keys)-1][:deviceKeySize]); bytes.HasPrefix(end, prefix) {
			response.NextPageToken = end[len(prefix):]
		}
	}
}
