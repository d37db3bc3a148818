package content

import (
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// AnnounceMode raises the mode version of a file. It is idempotent, and ignores a file that does not exist.
func (b *Batch) AnnounceMode(announcement *wire.ModeAnnouncement) error {
	key, err := NewFileKey(announcement.Volume, announcement.File)
	if err != nil {
		return err
	}
	if e := b.editFile(key); e.checkExists() == nil && announcement.AttributeVersion > e.record.ModeVersion {
		e.record.ModeVersion = announcement.AttributeVersion
		e.save()
	}
	return nil
}

// GetModeVersion returns the highest attribute version that was announced for a file.
func (s Shard) GetModeVersion(reader kv.Reader, key FileKey) uint64 {
	return s.loadFile(reader, key).record.GetModeVersion()
}
