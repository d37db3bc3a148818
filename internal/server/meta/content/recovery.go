package content

// What a shard does after a recovery (see package consensus), in which it or another group may have lost commits.

import (
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// RestartFeed continues the change feed above every sequence that was issued. Each storage server then finds its
// cursor trimmed, and compares all of its groups with the maps.
func RestartFeed(tx kv.Writer, recoveryNumber uint32) {
	totals, base := loadSummary(tx), format.GetRecoveryBase(recoveryNumber)
	totals.trimmedSequence, totals.newestSequence = base, base
	totals.store(tx)
}

// GetRecoveryNumber returns that of the shard's last recovery, to whose base RestartFeed has raised the sequence.
func GetRecoveryNumber(reader kv.Reader) uint32 {
	return uint32(loadSummary(reader).newestSequence / format.GetRecoveryBase(1))
}

// ResetRepair makes RepairCursor 0 until a repair has compared the files with their inodes.
func ResetRepair(tx kv.Writer) { tx.Delete(makeIntegerKey(prefixAccessCursor, uint64(RepairCursor))) }

// emptyRecoveryKey shares the table of the cursors. No command reads it, so a replica of an earlier release may lack it.
var emptyRecoveryKey = makeIntegerKey(prefixAccessCursor, 1<<32)

// RecordEmptyRestart sets the result of GetEmptyRecoveryNumber.
func RecordEmptyRestart(tx kv.Writer, recoveryNumber uint32) {
	tx.Set(emptyRecoveryKey, binary.BigEndian.AppendUint64(nil, uint64(recoveryNumber)))
}

// GetEmptyRecoveryNumber returns the number of the recovery in which the shard restarted empty, or 0 once a repair has followed it.
func GetEmptyRecoveryNumber(reader kv.Reader) uint32 {
	return uint32(decodeInteger(reader.Get(emptyRecoveryKey)))
}

// CheckLossRecorded fails while the shard could serve a volume whose names it has lost as an unused one.
func CheckLossRecorded(reader kv.Reader) error {
	if number := GetEmptyRecoveryNumber(reader); number > 0 {
		return errcode.New(errcode.Unavailable, "the shard restarted empty in recovery %d, and has not reported its lost volumes yet", number)
	}
	return nil
}

// ListTrimmedSequences returns up to MaxTrimRecords of the records above after that RestartFeed has left behind.
func ListTrimmedSequences(reader kv.Reader, after uint64) (sequences []uint64) {
	scanFeed(reader, after, loadSummary(reader).trimmedSequence, func(sequence uint64, _ []byte) bool {
		sequences = append(sequences, sequence)
		return len(sequences) < MaxTrimRecords
	})
	return sequences
}

// FindNextFence returns the first volume above after that has a fence, or 0.
func FindNextFence(reader kv.Reader, after format.VolumeID) (volume format.VolumeID) {
	reader.Scan(getSuccessor(makeIntegerKey(prefixVolumeFence, uint64(after))), []byte{prefixVolumeFence + 1}, func(key, _ []byte) bool {
		volume = format.VolumeID(decodeInteger(key[1:]))
		return false
	})
	return volume
}

// ListVolumeFiles returns up to limit files of one volume above after, and none at the end.
func ListVolumeFiles(reader kv.Reader, after FileKey, limit int) (keys []FileKey) {
	reader.Scan(getSuccessor(makeFileKey(prefixFile, after)), []byte{prefixFile + 1}, func(key, _ []byte) bool {
		next := decodeFileKey(key[1:])
		if len(keys) > 0 && next.Volume != keys[0].Volume {
			return false
		}
		keys = append(keys, next)
		return len(keys) < limit
	})
	return keys
}

// IsSettled reports whether a listed file exists and has had an inode, unless its volume is being restored.
func IsSettled(reader kv.Reader, key FileKey) bool {
	record := loadRecord(reader, key)
	return !record.Deleted && reader.Get(makeCreationKey(record.Creator, key)) == nil
}

// Repair applies a wire.RepairCommand.
func (b *Batch) Repair(command *wire.RepairCommand) error {
	if err := b.markIncomplete(command.IncompleteFileKeys); err != nil {
		return err
	}
	for _, sequence := range command.TrimmedSequences {
		b.tx.Delete(makeIntegerKey(prefixFeed, sequence))
	}
	// A later entry of the access log may have started the epoch of the fence again.
	if volume := format.VolumeID(command.Volume); volume != 0 && FenceCursor.Get(b.tx) <= command.AccessVersion {
		fence := LoadVolumeFence(b.tx, volume)
		fence.KeyEpoch, fence.ExposedKeyEpoch = uint64(command.KeyEpoch), 0
		fence.store(b.tx, volume)
	}
	RepairCursor.Advance(b.tx, command.CompletedVersion)
	if command.CompletedVersion > 0 {
		b.tx.Delete(emptyRecoveryKey)
	}
	return nil
}

// skipLostGenerations precedes a commit, so that no generation of a file ever names two contents.
func (e *editor) skipLostGenerations() {
	if state := e.record.State; state.Generation > 0 {
		skippedCount := uint64(e.batch.RecoveryNumber-e.record.RecoveryNumber) * format.GenerationsPerRecovery
		if skippedCount > 0 {
			e.record.SkippedGenerations = append(e.record.SkippedGenerations, &wire.GenerationRange{First: state.Generation + 1, Last: state.Generation + skippedCount})
		}
		skippedCount += e.record.GenerationBase - min(e.record.GenerationBase, state.Generation)
		e.record.GenerationBase = 0
		state.Generation, state.ResealCount = state.Generation+skippedCount, state.ResealCount+skippedCount
	}
	e.record.RecoveryNumber = e.batch.RecoveryNumber
}
