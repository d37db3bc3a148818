package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

type merger struct {
	base *streamReader
	// next is the first record of base that is neither copied nor skipped.
	next    *wire.BackupRecord
	output  *streamWriter
	summary Summary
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
	m := &merger{base: base, output: newStreamWriter(output)}
	if err := cmp.Or(m.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Header{Header: header}}), m.advanceBase()); err != nil {
		return Summary{}, err
	}
	_, err = changes.visitRecords(func(record *wire.BackupRecord) error {
		if unchanged := record.GetUnchanged(); unchanged != nil {
			return m.copyUnchanged(unchanged)
		}
		return m.writeRecord(record)
	})
	return m.summary, err
}

func (m *merger) writeRecord(record *wire.BackupRecord) error {
	m.summary.addRecord(record)
	return m.output.writeRecord(record)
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
			if err := m.writeRecord(m.next); err != nil {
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
