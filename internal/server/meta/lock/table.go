// Package lock keeps the lock tables of a shard's files. A table has one sealed record per session.
// The shard cannot tell whether two locks conflict: it guarantees only that a client which acquires
// one has seen every other session's acquisitions, before its record is stored or while that is tentative.
//
// # Invariants
//
//   - Versions increase across all tables of a shard. So a record whose version is at most the highest
//     in an earlier copy of its table was in that copy, with at least the locks that it has now.
//   - A record outlives its session until Drop, which the leader proposes once every shard refuses the
//     session. So no mutation of a lock's previous holder, of any file, applies after the next grant.
//
// # Keys
//
//	0x20               the highest version
//	0x21 file          wire.LockTable
//	0x22 session file  the sequence of the session's record in that table
//	0x2c to 0x2e       see tombstone.go
package lock

import (
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/server/meta/session"
)

const (
	prefixVersion byte = 0x20 + iota
	_                  // See content.MakeLockTableKey.
	prefixSessionFile
)

// maxTableBytes keeps a table within one message. It holds 16,000 sessions with a few locks each.
const maxTableBytes = 4 << 20

// The outcomes of an update that applied. That of a refusal is empty.
var resultStored, resultTentative = []byte{1}, []byte{2}

func makeSessionKey(id uint64, file []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{prefixSessionFile}, id), file...)
}

// GetTable returns the table of a file, given as an encoded content.FileKey.
func GetTable(reader kv.Reader, file []byte) (*wire.LockTable, error) {
	table := new(wire.LockTable)
	return table, table.UnmarshalVTUnsafe(reader.Get(content.MakeLockTableKey(file)))
}

// HasRecord reports whether a session's record on a file has sequence. It does not read the table.
func HasRecord(reader kv.Reader, file []byte, sessionID, sequence uint64) bool {
	return slices.Equal(reader.Get(makeSessionKey(sessionID, file)), binary.BigEndian.AppendUint64(nil, sequence))
}

// getUsage returns what a record, which may be nil, counts against session.MaxUsageBytes.
func getUsage(record *wire.LockRecord) int64 {
	if record == nil {
		return 0
	}
	return session.RecordBytes + int64(len(record.SealedLocks)+len(record.WatchingFiles)*format.IDSize)
}

// FindRecord returns the record of a session, or nil.
func FindRecord(table *wire.LockTable, sessionID uint64) *wire.LockRecord {
	for _, record := range table.Records {
		if record.Session == sessionID {
			return record
		}
	}
	return nil
}

// Validate checks everything about an update that does not depend on the shard's state.
func Validate(request *wire.UpdateLocksRequest) (content.FileKey, error) {
	key, err := content.NewFileKey(request.Volume, request.File)
	if err != nil {
		return key, err
	}
	if size := len(request.SealedLocks); size > wire.MaxLockRecordBytes {
		return key, errcode.New(errcode.TooLarge, "sealed_locks has %d bytes, expected at most %d", size, wire.MaxLockRecordBytes)
	}
	if files := request.WatchingFiles; len(files) > 0 && !request.Freeze || len(files) > wire.MaxWatchingFiles ||
		slices.ContainsFunc(files, func(file []byte) bool { return len(file) != format.IDSize }) {
		return key, errcode.New(errcode.InvalidArgument, "watching_files has %d IDs, expected at most %d of %d bytes, and only with freeze", len(files), wire.MaxWatchingFiles, format.IDSize)
	}
	return key, session.Validate(request.Operation)
}

// Update applies a request as wire.UpdateLocksRequest specifies.
func Update(tx kv.Writer, contents *content.Batch, request *wire.UpdateLocksRequest) (*wire.UpdateLocksResponse, error) {
	key, err := Validate(request)
	if err != nil {
		return nil, err
	}
	operation, file := request.Operation, key.Encode()
	result, duplicate, err := session.Begin(tx, operation)
	if err != nil {
		return nil, err
	}
	table, err := GetTable(tx, file)
	if err != nil {
		return nil, err
	}
	if !duplicate {
		wasFrozen := isFrozen(table)
		if result, err = applyUpdate(tx, file, table, request); err != nil {
			_, _ = session.Abort(tx, operation) // A late copy must not apply once there is room.
			return nil, err
		}
		if isFrozen(table) != wasFrozen {
			contents.SetFrozen(file, !wasFrozen, request.CountFreeze)
		}
		session.Record(tx, operation, result)
	}
	if slices.Equal(result, resultStored) {
		return &wire.UpdateLocksResponse{Stored: true}, nil
	}
	return &wire.UpdateLocksResponse{Table: table, Tentative: slices.Equal(result, resultTentative)}, nil
}

func applyUpdate(tx kv.Writer, file []byte, table *wire.LockTable, request *wire.UpdateLocksRequest) (result []byte, err error) {
	isStale := !request.Release && content.HasLaterLocks(table, request.Operation.Session, request.ObservedVersion)
	switch {
	case !isStale:
		return resultStored, storeRecord(tx, file, table, request, false)
	case request.AllowTentative:
		return resultTentative, storeRecord(tx, file, table, request, true)
	}
	return nil, nil
}

func isFrozen(table *wire.LockTable) bool {
	return slices.ContainsFunc(table.Records, (*wire.LockRecord).GetFreeze)
}

func storeRecord(tx kv.Writer, file []byte, table *wire.LockTable, request *wire.UpdateLocksRequest, isTentative bool) error {
	id := request.Operation.Session
	if len(request.SealedLocks) == 0 {
		return deleteRecord(tx, file, table, id)
	}
	record := FindRecord(table, id)
	// A release that creates a record is a freeze, which acquires no lock. Below feature level 2 it counts as an acquisition.
	if !request.Release || record == nil && !request.CountFreeze {
		if err := consumeTombstones(tx, file, request); err != nil {
			return err
		}
	}
	previousUsage := getUsage(record)
	if record == nil {
		record = &wire.LockRecord{Session: id}
		table.Records = append(table.Records, record)
	}
	record.Sequence, record.SealedLocks = request.Operation.Sequence, request.SealedLocks
	record.Tentative, record.Freeze, record.WatchingFiles = isTentative, request.Freeze, request.WatchingFiles
	growth := getUsage(record) - previousUsage
	if size := table.SizeVT(); growth > 0 && size > maxTableBytes {
		return errcode.New(errcode.TooLarge, "lock table would have %d bytes, expected at most %d", size, maxTableBytes)
	}
	if err := session.CheckUsage(tx, request.Volume, growth); err != nil {
		return err
	}
	session.AddUsage(tx, request.Volume, growth)
	if !request.Release || record.Version == 0 {
		record.Version = incrementCounter(tx, prefixVersion)
	}
	tx.Set(makeSessionKey(id, file), binary.BigEndian.AppendUint64(nil, record.Sequence))
	return storeTable(tx, file, table)
}

func deleteRecord(tx kv.Writer, file []byte, table *wire.LockTable, sessionID uint64) error {
	if record := FindRecord(table, sessionID); record != nil {
		// An encoded content.FileKey starts with the volume.
		session.AddUsage(tx, binary.BigEndian.Uint64(file), -getUsage(record))
	}
	table.Records = slices.DeleteFunc(table.Records, func(record *wire.LockRecord) bool { return record.Session == sessionID })
	tx.Delete(makeSessionKey(sessionID, file))
	return storeTable(tx, file, table)
}

func storeTable(tx kv.Writer, file []byte, table *wire.LockTable) error {
	if len(table.Records) == 0 {
		tx.Delete(content.MakeLockTableKey(file))
		return nil
	}
	value, err := table.MarshalVT()
	if err == nil {
		tx.Set(content.MakeLockTableKey(file), value)
	}
	return err
}

func incrementCounter(tx kv.Writer, prefix byte) uint64 {
	key, count := []byte{prefix}, uint64(1)
	if stored := tx.Get(key); stored != nil {
		count += binary.BigEndian.Uint64(stored)
	}
	tx.Set(key, binary.BigEndian.AppendUint64(nil, count))
	return count
}

// ListFiles returns the encoded keys of up to limit files on which a session has a record.
func ListFiles(reader kv.Reader, sessionID uint64, limit int) (files [][]byte) {
	prefix := makeSessionKey(sessionID, nil)
	reader.Scan(prefix, makeSessionKey(sessionID+1, nil), func(key, _ []byte) bool {
		files = append(files, key[len(prefix):])
		return len(files) < limit
	})
	return files
}

// GetSessionPrefix returns the prefix of the keys that list a session's locked files in volume.
func GetSessionPrefix(sessionID uint64, volume format.VolumeID) []byte {
	return makeSessionKey(sessionID, binary.BigEndian.AppendUint64(nil, uint64(volume)))
}

// Drop deletes records of an expired session.
func Drop(tx kv.Writer, contents *content.Batch, command *wire.DropLocksCommand) error {
	if !session.IsExpired(tx, command.Session) {
		return errcode.New(errcode.InvalidArgument, "session %d has not expired", command.Session)
	}
	for _, file := range command.FileKeys {
		table, err := GetTable(tx, file)
		if err != nil {
			return err
		}
		// A resent tentative request returns the table without the dropped record, and its confirmation consumes no tombstone.
		mayBeAcquired := command.CheckTentative && slices.ContainsFunc(table.Records, func(record *wire.LockRecord) bool {
			return record.Tentative && !session.IsExpired(tx, record.Session)
		})
		if command.AddTombstones && !mayBeAcquired && FindRecord(table, command.Session) != nil {
			addTombstone(tx, file, command.Session)
		}
		wasFrozen := isFrozen(table)
		if err := deleteRecord(tx, file, table, command.Session); err != nil {
			return err
		}
		if wasFrozen {
			contents.SetFrozen(file, isFrozen(table), false)
		}
	}
	return nil
}
