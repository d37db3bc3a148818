package fileaudit

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const testVolume = 7

func openTestStore(t *testing.T) *kv.Store {
	db, err := kv.Open(vfs.NewMem(), "db", kv.Options{MemoryBytes: 1 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db.Store(1)
}

func runInTransaction(t *testing.T, test func(tx kv.Writer)) {
	require.NoError(t, openTestStore(t).Update(1, 1, test))
}

func newFileID(number int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 8), uint64(number))
}

func addRecords(tx kv.Writer, member string, maxRecordCount uint64, serviceTime time.Duration, records ...*wire.FileAuditRecord) {
	w := NewWriter(tx, testVolume, &wire.FileAuditDevice{Principal: member, MemberName: member})
	w.maxRecordCount = maxRecordCount
	for _, record := range records {
		w.AddRecord(record, serviceTime)
	}
	w.Flush()
}

func newReads(first, count int) (records []*wire.FileAuditRecord) {
	for index := range count {
		records = append(records, &wire.FileAuditRecord{File: newFileID(first + index), Action: wire.FileAuditRecord_READ, TimeNs: int64(first + index)})
	}
	return records
}

func newRemoval(file, parent int) *wire.FileAuditRecord {
	return &wire.FileAuditRecord{File: newFileID(file), Action: wire.FileAuditRecord_REMOVE, Parent: newFileID(parent), SealedName: []byte("name")}
}

func readMember(t *testing.T, reader kv.Reader, member string) (device *wire.FileAuditDevice, recordCount int) {
	for request := (&wire.ReadFileAuditRequest{Volume: testVolume, MemberName: member}); ; {
		page, err := Read(reader, request)
		require.NoError(t, err)
		for _, batch := range page.Batches {
			device, recordCount = batch.Device, recordCount+len(batch.Records)
		}
		if request.PageToken = page.NextPageToken; request.PageToken == nil {
			return device, recordCount
		}
	}
}

func TestDeviceEvictsOnlyItsOwnRecordsAndNoNameInUse(t *testing.T) {
	runInTransaction(t, func(tx kv.Writer) {
		const limit = 3 * wire.MaxFileAuditRecords
		addRecords(tx, "reader", limit, 0, newReads(1, 1)...)
		addRecords(tx, "flooder", limit, 0, newRemoval(1, 2), newRemoval(2, 3))
		addRecords(tx, "flooder", limit, time.Hour, newReads(100, limit+10)...)

		device, recordCount := readMember(t, tx, "flooder")
		require.Equal(t, limit, recordCount)
		require.Equal(t, []int64{12, 109}, []int64{int64(device.EvictedCount), device.EvictedTimeNs})
		device, recordCount = readMember(t, tx, "reader")
		require.Equal(t, 1, recordCount)
		require.Zero(t, device.EvictedCount)
		response, err := Read(tx, &wire.ReadFileAuditRequest{Volume: testVolume, Files: [][]byte{newFileID(1), newFileID(2), newFileID(3)}})
		require.NoError(t, err)
		require.Len(t, response.Names, 2, "the names of the file that was read and of its directory")
	})
}

// scanRecorder records the lower bound of each Scan.
type scanRecorder struct {
	kv.Writer
	lowerBounds [][]byte
}

func (r *scanRecorder) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	r.lowerBounds = append(r.lowerBounds, lower)
	r.Writer.Scan(lower, upper, visit)
}

func countKeys(reader kv.Reader, prefix byte) (count int) {
	reader.Scan([]byte{prefix}, []byte{prefix + 1}, func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}

func TestEvictionsShareScansAndNeverRescanDeletedKeys(t *testing.T) {
	runInTransaction(t, func(tx kv.Writer) {
		const limit, addedCount = 1000, 3000
		recorder := &scanRecorder{Writer: tx}
		for index, file := range rand.New(rand.NewPCG(1, 2)).Perm(addedCount) {
			w := NewWriter(recorder, testVolume, &wire.FileAuditDevice{Principal: "importer", EvictsInBatches: true})
			w.maxRecordCount = limit
			w.AddRecord(&wire.FileAuditRecord{File: newFileID(file), Action: wire.FileAuditRecord_CREATE}, time.Duration(index/2000)*time.Hour)
			w.Flush()
			require.LessOrEqual(t, w.device.RecordCount, uint64(limit))
			require.GreaterOrEqual(t, int(w.device.RecordCount), min(index+1, limit-evictionMargin))
		}
		require.LessOrEqual(t, len(recorder.lowerBounds), (addedCount-limit)/evictionMargin+1)
		require.True(t, slices.IsSortedFunc(recorder.lowerBounds, bytes.Compare), "the lower bounds of the scans ascend")

		device, recordCount := readMember(t, tx, "")
		require.EqualValues(t, recordCount, device.RecordCount)
		require.EqualValues(t, addedCount-recordCount, device.EvictedCount)
		require.Equal(t, recordCount, countKeys(tx, prefixName))
		command, _ := FindExpired(tx, nil, Retention+2*time.Hour)
		require.NoError(t, ApplyExpiry(tx, command))
		require.Zero(t, countKeys(tx, prefixRecord)+countKeys(tx, prefixName)+countKeys(tx, prefixDevice), "keys after the expiry")
	})
}

func TestPrefetchedRecordsReadNothingFromDisk(t *testing.T) {
	store := openTestStore(t)
	request := &wire.RecordFileAuditRequest{Batches: []*wire.FileAuditBatch{{Volume: testVolume, Device: &wire.FileAuditDevice{Principal: "reader"}, Records: newReads(1, 20)}}}
	hasInode := func(reader kv.Reader, _, _ uint64, file format.FileID) bool { return reader.Get(file[:]) == nil }
	store.Prefetch(func(reader kv.Reader) { PrefetchRecords(reader, request, hasInode) })
	require.NoError(t, store.Update(1, 1, func(tx kv.Writer) {
		require.NoError(t, ApplyRecords(tx, request, hasInode))
		require.Equal(t, 20, countKeys(tx, prefixRecord))
	}))
	require.Zero(t, store.GetMissCount())
}

func TestExpiryLeavesNoKey(t *testing.T) {
	runInTransaction(t, func(tx kv.Writer) {
		expireRecords := func(serviceTime time.Duration) {
			for cursor, more := []byte(nil), true; more; more = cursor != nil {
				var command *wire.ExpireFileAuditCommand
				if command, cursor = FindExpired(tx, cursor, serviceTime); command != nil {
					require.NoError(t, ApplyExpiry(tx, command))
				}
			}
		}
		for index := range maxCheckedDevices + 1 {
			addRecords(tx, string(rune(0x100+index)), MaxDeviceRecords, 0, newReads(1, 1)...)
		}
		addRecords(tx, "busy", MaxDeviceRecords, 0, append(newReads(1, 2*maxExpiredRecords), newRemoval(1, 2), newRemoval(1, 3), newRemoval(3, 4))...)
		addRecords(tx, "busy", MaxDeviceRecords, 2*time.Hour, newReads(1, 1)...)

		expireRecords(Retention)
		_, recordCount := readMember(t, tx, "")
		require.Equal(t, maxCheckedDevices+1+2*maxExpiredRecords+2+1, recordCount)
		expireRecords(Retention + time.Hour)
		_, recordCount = readMember(t, tx, "")
		require.Equal(t, 1, recordCount)
		expireRecords(Retention + 3*time.Hour)
		tx.Scan([]byte{prefixRecord}, nil, func(key, _ []byte) bool {
			t.Errorf("key %x remains", key)
			return false
		})
	})
}

func FuzzCommands(f *testing.F) {
	batch := &wire.FileAuditBatch{Volume: testVolume, Device: &wire.FileAuditDevice{Principal: "device"}, Records: newReads(1, 2)}
	f.Add(wire.MustMarshal(&wire.RecordFileAuditRequest{Batches: []*wire.FileAuditBatch{batch}}), wire.MustMarshal(&wire.ExpireFileAuditCommand{DeviceKeys: [][]byte{{prefixDevice}}}))
	f.Fuzz(func(t *testing.T, encodedRequest, encodedExpiry []byte) {
		var request wire.RecordFileAuditRequest
		var expiry wire.ExpireFileAuditCommand
		if request.UnmarshalVTUnsafe(encodedRequest) != nil || expiry.UnmarshalVTUnsafe(encodedExpiry) != nil {
			return
		}
		runInTransaction(t, func(tx kv.Writer) {
			_ = ApplyRecords(tx, &request, func(kv.Reader, uint64, uint64, format.FileID) bool { return true })
			_ = ApplyExpiry(tx, &expiry)
			device, recordCount := readMember(t, tx, "")
			require.GreaterOrEqual(t, uint64(recordCount), device.GetRecordCount())
		})
	})
}

// scanCounter counts the scans of an eviction.
type scanCounter struct {
	kv.Reader
	scanCount *int
}

func (c scanCounter) Scan(start, end []byte, visit func(key, value []byte) bool) {
	*c.scanCount++
	c.Reader.Scan(start, end, visit)
}

// An eviction follows the parents of names, which can form a cycle. It ends only because it reads its own changes.
func TestPrefetchEvictsNothing(t *testing.T) {
	runInTransaction(t, func(tx kv.Writer) {
		addRecords(tx, "reader", MaxDeviceRecords, 0, newReads(1, 1)...)
		w := NewWriter(tx, testVolume, &wire.FileAuditDevice{Principal: "reader"})
		w.device.RecordCount = MaxDeviceRecords
		w.Flush()
		request := &wire.RecordFileAuditRequest{Batches: []*wire.FileAuditBatch{{Volume: testVolume, Device: w.device, Records: newReads(2, 1)}}}
		hasInode, scanCount := func(kv.Reader, uint64, uint64, format.FileID) bool { return true }, 0
		PrefetchRecords(scanCounter{tx, &scanCount}, request, hasInode)
		require.Zero(t, scanCount)
		require.NoError(t, ApplyRecords(tx, request, hasInode))
		device, _ := readMember(t, tx, "reader")
		require.EqualValues(t, 1, device.EvictedCount)
	})
}

// Directory 1 is removed from 2 and restored. Then 2 moves into 1, and is removed from there.
func TestNamesOfMutuallyRemovedDirectoriesExpire(t *testing.T) {
	requireNamesExpire(t, newRemoval(1, 2), newRemoval(2, 1))
}

func TestNamesOfImportedRemovalsExpire(t *testing.T) {
	removals := []*wire.FileAuditRecord{newRemoval(1, 2), newRemoval(3, 1), newRemoval(2, 3)}
	for _, removal := range removals {
		removal.Action = wire.FileAuditRecord_MIRROR
	}
	requireNamesExpire(t, removals...)
}

func requireNamesExpire(t *testing.T, removals ...*wire.FileAuditRecord) {
	runInTransaction(t, func(tx kv.Writer) {
		w := NewWriter(tx, testVolume, &wire.FileAuditDevice{Principal: "writer"})
		for _, removal := range removals {
			w.AddEntryRecord(removal, 0, nil)
		}
		w.Flush()
		command, _ := FindExpired(tx, nil, Retention+time.Hour)
		require.NoError(t, ApplyExpiry(tx, command))
		tx.Scan(nil, nil, func(key, _ []byte) bool {
			t.Errorf("key %x outlasts the records", key)
			return true
		})
	})
}
