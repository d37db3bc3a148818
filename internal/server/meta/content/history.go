package content

// A name and its contents are in different shards, so a recovery can keep the name and lose the commits that preceded
// it. The inode therefore records a version of the contents, which their history must include.

import (
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

func buildHistory(record *wire.FileRecord) *wire.ContentsHistory {
	generation := record.State.GetGeneration() - record.State.GetResealCount()
	return &wire.ContentsHistory{
		Current:            &wire.ContentsVersion{Generation: generation, RestoredBlockCount: record.RestoredBlockCount},
		SkippedGenerations: record.SkippedGenerations,
	}
}

// GetHistory returns an empty history if the file does not exist.
func GetHistory(reader kv.Reader, key FileKey) *wire.ContentsHistory {
	record := loadRecord(reader, key)
	if record.State == nil || record.Deleted {
		return &wire.ContentsHistory{}
	}
	history := buildHistory(record)
	history.RecoveryNumber = GetRecoveryNumber(reader)
	history.SpansRecovery = len(record.SkippedGenerations) > 0 || record.RecoveryNumber < history.RecoveryNumber
	return history
}

// IncludesVersion reports whether history has every commit up to version, which may be nil.
func IncludesVersion(history *wire.ContentsHistory, version *wire.ContentsVersion) bool {
	generation, current := version.GetGeneration(), history.GetCurrent()
	isSkipped := func(skipped *wire.GenerationRange) bool {
		return skipped.First <= generation && generation <= skipped.Last
	}
	return generation <= current.GetGeneration() && version.GetRestoredBlockCount() <= current.GetRestoredBlockCount() &&
		!slices.ContainsFunc(history.GetSkippedGenerations(), isSkipped)
}

// GetPlaintextGeneration returns the generation of a file's last change of plaintext, or 0 if it has no state.
func GetPlaintextGeneration(reader kv.Reader, key FileKey) uint64 {
	state := loadRecord(reader, key).State
	return state.GetGeneration() - state.GetResealCount()
}

// CheckRequiredGeneration fails with DataMissing if the file exists and lacks the generation required, which may be 0.
func CheckRequiredGeneration(reader kv.Reader, key FileKey, required uint64) error {
	if record := loadRecord(reader, key); record.State != nil && !record.Deleted {
		return checkRequiredGeneration(record, key, required)
	}
	return nil
}

func checkRequiredGeneration(record *wire.FileRecord, key FileKey, required uint64) error {
	if required != 0 && !IncludesVersion(buildHistory(record), &wire.ContentsVersion{Generation: required}) {
		return errcode.New(errcode.DataMissing, "force-rejoin has lost generation %d of file %s, which this client wrote; open the file with O_TRUNC or remove it, and write it again", required, key.File)
	}
	return nil
}

// LacksVersion reports whether a file exists, is not marked incomplete yet, and lacks a commit up to version.
func LacksVersion(reader kv.Reader, key FileKey, version *wire.ContentsVersion) bool {
	return GetState(reader, key) != nil && !IncludesVersion(GetHistory(reader, key), version)
}

// GetCompleteState is GetState, but returns nil if the contents lack minimum. A snapshot shares the record of a file
// that has had no commit since, and can predate the name that made it incomplete.
func GetCompleteState(reader kv.Reader, key FileKey, minimum *wire.ContentsVersion, isSnapshot bool) *wire.FileState {
	record := loadRecord(reader, key)
	if record.Incomplete && !isSnapshot || record.Deleted || minimum != nil && !IncludesVersion(buildHistory(record), minimum) {
		return nil
	}
	return record.State
}

// markIncomplete also stops the clients that have the files open, and do not read their inodes.
func (b *Batch) markIncomplete(encodedKeys [][]byte) error {
	keys, err := ParseFileKeys(encodedKeys)
	if err != nil {
		return err
	}
	if err := b.checkNotLeased(keys); err != nil {
		return err
	}
	for _, key := range keys {
		if e := b.editFile(key); e.checkExists() == nil {
			e.record.Incomplete = true
			e.save()
		}
	}
	return nil
}

// checkComplete is checkExists for a read or a commit.
func (f *file) checkComplete() error {
	if err := f.checkExists(); err != nil || !f.record.Incomplete {
		return err
	}
	return NewIncompleteError(f.key.File)
}

// NewIncompleteError describes contents that lack the version of their inode.
func NewIncompleteError(file format.FileID) error {
	return errcode.New(errcode.DataMissing, "force-rejoin has lost commits of file %s that preceded its name; 'blindfs cat --incomplete' prints what remains", file)
}

// IsMarkedIncomplete reports whether a repair has found that the contents lack the version of their inode.
func IsMarkedIncomplete(reader kv.Reader, key FileKey) bool {
	return loadRecord(reader, key).Incomplete
}
