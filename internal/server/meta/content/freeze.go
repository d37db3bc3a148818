package content

import (
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// SetFrozen sets whether a file refuses commits, and with isCounted adds 1 to its freeze count. It ignores a file that
// does not exist.
func (b *Batch) SetFrozen(encodedKey []byte, isFrozen, isCounted bool) {
	if e := b.editFile(decodeFileKey(encodedKey)); e.checkExists() == nil {
		if e.record.Frozen = isFrozen; isCounted {
			e.record.FreezeCount++
		}
		e.save()
	}
}

// GetFreezeCount returns how often a file has been frozen.
func (s Shard) GetFreezeCount(reader kv.Reader, key FileKey) uint64 {
	return s.loadFile(reader, key).record.GetFreezeCount()
}

// FindEndedFreezes returns the freeze count of a file, or nil if that is 0 or the file is frozen.
func (s Shard) FindEndedFreezes(reader kv.Reader, key FileKey) *wire.FreezeCount {
	if record := s.loadFile(reader, key).record; record.GetFreezeCount() > 0 && !record.Frozen {
		return &wire.FreezeCount{Count: record.FreezeCount}
	}
	return nil
}

// checkNotFrozen returns an error on which the client sends its request again.
func (f *file) checkNotFrozen() error {
	if f.record.Frozen {
		return errcode.New(errcode.Overloaded, "file %s is frozen for a conditional change of names", f.key.File)
	}
	return nil
}
