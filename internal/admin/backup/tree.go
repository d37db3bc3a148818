package backup

import (
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// pageReader returns the page of a directory that starts at token. A page fits one record.
type pageReader func(directory, token []byte) (*wire.ExportDirectoryResponse, error)

// writeTree writes the entries depth first, so it holds one page for each level.
func (w *streamWriter) writeTree(directory []byte, readPage pageReader) error {
	for token := []byte(nil); ; {
		page, err := readPage(directory, token)
		if err != nil {
			return err
		}
		entries := page.Entries
		if format.FileID(directory) == format.RootID && token == nil {
			entries = append([]*wire.ExportedEntry{{View: page.Directory}}, entries...)
		}
		if len(entries) > 0 {
			err = w.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Entries{Entries: &wire.ExportedEntries{Entries: entries}}})
		}
		for _, entry := range page.Entries {
			if err == nil && entry.View.Inode.GetType() == wire.Inode_DIRECTORY {
				err = w.writeTree(entry.View.File, readPage)
			}
		}
		if token = page.NextPageToken; err != nil || len(token) == 0 {
			return err
		}
	}
}
