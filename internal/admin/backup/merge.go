package backup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

type merger struct {
	base *streamReader
	// next is the first record of base that is neither copied nor skipped.
	next   *wire.BackupRecord
	output *streamWriter
	// changedFile is the inode that the increment named last. Its windows come from the increment.
	changedFile []byte
	tree        *index
}

// Merge writes the full backup that results from a full backup and an incremental one since the same snapshot. It
// needs no cluster, and reads each input once.
func Merge(full, incremental io.Reader, output io.Writer) (Summary, error) {
	base, err := newStreamReader(full)
	if err != nil {
		return Summary{}, fmt.Errorf("full backup: %w", err)
	}
	changes, err := newStreamReader(incremental)
	if err != nil {
		return Summary{}, fmt.Errorf("incremental backup: %w", err)
	}
	header := proto.CloneOf(changes.header)
	switch {
	case base.header.Base != nil || header.Base == nil:
		return Summary{}, errcode.New(errcode.InvalidArgument, "expected a full backup and then an incremental one")
	case base.header.Id.Volume != header.Id.Volume || !proto.Equal(base.header.Snapshot, header.Base):
		return Summary{}, errcode.New(errcode.InvalidArgument, "the incremental backup needs a full backup of snapshot %q of volume %q", header.Base.Name, header.VolumeName)
	}
	header.Base = nil
	header.Version = getVersion(header)
	m := &merger{base: base}
	if m.tree, err = newIndex(); err != nil {
		return Summary{}, err
	}
	defer m.tree.Close()
	m.output, err = newStreamWriter(output, header)
	if err := cmp.Or(err, m.advanceBase()); err != nil {
		return Summary{}, err
	}
	_, err = changes.visitRecords(func(record *wire.BackupRecord) error { return m.mergeRecord(record, changes.offset) })
	return m.output.summary, err
}

// mergeRecord handles the record of the increment that ends at offset.
func (m *merger) mergeRecord(record *wire.BackupRecord, offset int64) error {
	switch record.Content.(type) {
	case *wire.BackupRecord_Unchanged:
		return m.copyUnchanged(record.GetUnchanged())
	case *wire.BackupRecord_ChangedInode, *wire.BackupRecord_ChangedEntry:
		if view := record.GetChangedInode(); view != nil {
			if err := m.copyFilesBefore(view.File); err != nil {
				return err
			}
			m.changedFile = view.File
		}
		// The tree that it changes comes after the windows of base.
		return m.tree.storeMessage(binary.BigEndian.AppendUint64(makeKey(prefixChange), uint64(offset)), record)
	case *wire.BackupRecord_Keyring, *wire.BackupRecord_Trailer:
		if m.output.summary.EntryCount == 0 {
			if err := m.finishBase(); err != nil {
				return err
			}
		}
	}
	return m.output.writeRecord(record)
}

// copyFilesBefore copies the windows of the unchanged files whose IDs are below end, or of all if end is nil.
func (m *merger) copyFilesBefore(end []byte) (err error) {
	for window := m.next.GetWindow(); err == nil && window != nil && (end == nil || bytes.Compare(window.File, end) < 0); window = m.next.GetWindow() {
		if !bytes.Equal(window.File, m.changedFile) {
			err = m.output.writeRecord(m.next)
		}
		err = cmp.Or(err, m.advanceBase())
	}
	return err
}

// finishBase writes the remaining windows of base, and its tree with the changes of the increment.
func (m *merger) finishBase() error {
	err := m.copyFilesBefore(nil)
	for err == nil && m.next.GetTrailer() == nil {
		err = cmp.Or(m.tree.applyRecord(m.next), m.advanceBase())
	}
	if err != nil {
		return err
	}
	err = m.tree.scanPrefix(makeKey(prefixChange), nil, func(_, value []byte) (bool, error) {
		return true, m.tree.applyRecord(wire.DecodeStored[wire.BackupRecord](value))
	})
	if err != nil {
		return err
	}
	return m.output.writeTree(format.RootID[:], m.tree.readPage)
}

func (m *merger) advanceBase() (err error) {
	if m.next, err = m.base.readRecord(); err != nil {
		return fmt.Errorf("full backup: %w", err)
	}
	return nil
}

func (m *merger) copyUnchanged(unchanged *wire.UnchangedWindows) error {
	isBefore := func(window *wire.BackupWindow, block uint64) bool {
		return cmp.Or(bytes.Compare(window.File, unchanged.File), cmp.Compare(window.Extents[0].FirstBlock, block)) < 0
	}
	isFound := false
	for window := m.next.GetWindow(); window != nil && isBefore(window, unchanged.EndBlock); window = m.next.GetWindow() {
		if !isBefore(window, unchanged.FirstBlock) {
			window.State, isFound = unchanged.State, true
			if err := m.output.writeRecord(m.next); err != nil {
				return err
			}
		}
		if err := m.advanceBase(); err != nil {
			return err
		}
	}
	if !isFound {
		return errcode.New(errcode.Corrupt, "the full backup lacks file %x from block %d", unchanged.File, unchanged.FirstBlock)
	}
	return nil
}
