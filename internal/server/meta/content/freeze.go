package content

import (
	"fmt"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// ErrFileFrozen refuses a commit, which the client then sends again.
var ErrFileFrozen error = errcode.New(errcode.Overloaded, "frozen for a conditional change of names")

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

// FenceCommits has the effect of a freeze that ends at once. It ignores a file that does not exist.
func (b *Batch) FenceCommits(fence *wire.CommitFence) error {
	key, err := NewFileKey(fence.Volume, fence.File)
	if err != nil {
		return err
	}
	if e := b.editFile(key); e.checkExists() == nil {
		e.record.FreezeCount++
		e.save()
	}
	return nil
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

func (f *file) checkNotFrozen() error {
	if f.record.Frozen {
		return fmt.Errorf("file %s is %w", f.key.File, ErrFileFrozen)
	}
	return nil
}
