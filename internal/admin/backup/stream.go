package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	magic = "blindfs backup\n"
	// incrementalVersion keeps a release that knows only full backups from beginning a restore.
	incrementalVersion = 1<<16 | format.Version
	peopleVersion      = 2<<16 | format.Version
	maxRecordSize      = 6 << 20
	checksumSize       = 4
	bufferSize         = 256 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func getVersion(header *wire.BackupHeader) uint32 {
	if header.HasPeople {
		return peopleVersion
	}
	if header.Base != nil {
		return incrementalVersion
	}
	return format.Version
}

type streamWriter struct {
	output *bufio.Writer
	streamPosition
}

// streamPosition is the state of a stream after some of its records.
type streamPosition struct {
	checksum uint32
	summary  Summary
	// lastFile and lastState are from the last record that has blocks of a file.
	lastFile  []byte
	lastState *wire.FileState
}

// unifyState gives record the state of the earlier records of its file, and reports whether both describe the same contents.
// Each site counts its own generations, so the states differ in a backup that was resumed on the other site.
func (p *streamPosition) unifyState(record *wire.BackupRecord) bool {
	var file []byte
	var state **wire.FileState
	if window := record.GetWindow(); window != nil {
		file, state = window.File, &window.State
	} else if unchanged := record.GetUnchanged(); unchanged != nil {
		file, state = unchanged.File, &unchanged.State
	} else {
		return true
	}
	if !bytes.Equal(file, p.lastFile) {
		p.lastFile, p.lastState = file, *state
	} else if (*state).GetBlockCount() != p.lastState.GetBlockCount() || !bytes.Equal((*state).GetEdgeWriteId(), p.lastState.GetEdgeWriteId()) {
		return false
	}
	*state = p.lastState
	return true
}

// newStreamWriter writes through the header.
func newStreamWriter(output io.Writer, header *wire.BackupHeader) (*streamWriter, error) {
	w := &streamWriter{output: bufio.NewWriterSize(output, bufferSize)}
	_, _ = w.output.WriteString(magic) // It fits the buffer.
	return w, w.writeRecord(&wire.BackupRecord{Content: &wire.BackupRecord_Header{Header: header}})
}

func (w *streamWriter) writeRecord(record *wire.BackupRecord) error {
	if !w.unifyState(record) {
		return errcode.New(errcode.Conflict, "file %x has other contents than in the earlier part of the backup; delete that part, and start again", w.lastFile)
	}
	return w.writeFrame(record)
}

// writeFrame writes record with its length and checksum.
func (w *streamWriter) writeFrame(record *wire.BackupRecord) error {
	size := record.SizeVT()
	if size > maxRecordSize {
		return errcode.New(errcode.TooLarge, "backup record has %d bytes, limit %d", size, maxRecordSize)
	}
	frame := binary.BigEndian.AppendUint32(make([]byte, 0, size+8), uint32(size))[:4+size]
	if _, err := record.MarshalToSizedBufferVT(frame[4:]); err != nil {
		return err
	}
	w.summary.addRecord(record)
	w.checksum = crc32.Update(w.checksum, checksumTable, frame)
	if _, err := w.output.Write(binary.BigEndian.AppendUint32(frame, w.checksum)); err != nil || record.GetTrailer() == nil {
		return err
	}
	return w.output.Flush()
}

type streamReader struct {
	header *wire.BackupHeader
	input  *bufio.Reader
	offset int64
	streamPosition
}

// newStreamReader reads through the header.
func newStreamReader(input io.Reader) (*streamReader, error) {
	r := &streamReader{input: bufio.NewReaderSize(input, bufferSize)}
	start, err := r.readBytes(len(magic))
	if errors.Is(err, errcode.Corrupt) || err == nil && string(start) != magic {
		return nil, errcode.New(errcode.InvalidArgument, "the input is not a blindfs backup")
	} else if err != nil {
		return nil, err
	}
	record, err := r.readRecord()
	if err != nil {
		return nil, err
	}
	switch r.header = record.GetHeader(); {
	case r.header.GetId() == nil:
		return nil, errcode.New(errcode.Corrupt, "the backup has no header")
	case r.header.Version != getVersion(r.header):
		return nil, errcode.New(errcode.UnsupportedVersion, "the backup has version %d, expected %d", r.header.Version, getVersion(r.header))
	}
	return r, nil
}

// newFullStreamReader refuses an increment.
func newFullStreamReader(input io.Reader) (*streamReader, error) {
	stream, err := newStreamReader(input)
	if err != nil {
		return nil, err
	}
	return stream, stream.checkFull()
}

func (r *streamReader) checkFull() error {
	if base := r.header.Base; base != nil {
		return errcode.New(errcode.InvalidArgument, "the backup is incremental; merge it with a full backup of snapshot %q first", base.Name)
	}
	if r.header.HasPeople {
		return errcode.New(errcode.InvalidArgument, "the backup is of people, and has no volume")
	}
	return nil
}

func (r *streamReader) readBytes(size int) ([]byte, error) {
	buffer := make([]byte, size)
	count, err := io.ReadFull(r.input, buffer)
	if r.offset += int64(count); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errcode.New(errcode.Corrupt, "the backup is incomplete: it ends at byte %d, before its trailer", r.offset)
	}
	return buffer, err
}

func (r *streamReader) readRecord() (*wire.BackupRecord, error) {
	start := r.offset
	prefix, err := r.readBytes(4)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(prefix)
	if size > maxRecordSize {
		return nil, errcode.New(errcode.Corrupt, "the record at byte %d of the backup has %d bytes, limit %d", start, size, maxRecordSize)
	}
	body, err := r.readBytes(int(size) + checksumSize)
	if err != nil {
		return nil, err
	}
	r.checksum = crc32.Update(crc32.Update(r.checksum, checksumTable, prefix), checksumTable, body[:size])
	record := &wire.BackupRecord{}
	if r.checksum != binary.BigEndian.Uint32(body[size:]) || record.UnmarshalVTUnsafe(body[:size]) != nil || record.Content == nil {
		return nil, errcode.New(errcode.Corrupt, "the record at byte %d of the backup is damaged", start)
	}
	isMisplaced := r.header != nil && record.GetTrailer() == nil && r.header.HasPeople != (record.GetPeople() != nil)
	if isMisplaced || !isWellFormed(record, r.header.GetBase() != nil) || !r.unifyState(record) {
		return nil, errcode.New(errcode.Corrupt, "the record at byte %d of the backup is malformed", start)
	}
	r.summary.addRecord(record)
	if record.GetTrailer() != nil {
		if _, err := r.input.Peek(1); err == nil {
			return nil, errcode.New(errcode.Corrupt, "the backup continues at byte %d, after its trailer", r.offset)
		}
	}
	return record, nil
}

func isWellFormed(record *wire.BackupRecord, isIncrement bool) bool {
	isID := func(id []byte) bool { return len(id) == format.IDSize }
	switch content := record.Content.(type) {
	case *wire.BackupRecord_Window:
		window := content.Window
		return isID(window.File) && window.State != nil && len(window.Extents) > 0 && uint64(len(window.SealedBlocks)) == countBlocks(window)*format.SealedBlockSize &&
			!slices.ContainsFunc(window.Extents, func(extent *wire.Extent) bool {
				return extent.BlockCount == 0 || extent.FirstBlock >= format.MaxBlockCount
			})
	case *wire.BackupRecord_Entries:
		return !isIncrement && !slices.ContainsFunc(content.Entries.Entries, func(entry *wire.ExportedEntry) bool {
			return !isID(entry.View.GetFile()) || entry.Key != nil && !isID(entry.Key.Parent)
		})
	case *wire.BackupRecord_Unchanged:
		return isIncrement
	case *wire.BackupRecord_ChangedInode:
		return isIncrement && isID(content.ChangedInode.File)
	case *wire.BackupRecord_ChangedEntry:
		return isIncrement && isID(content.ChangedEntry.File)
	}
	return true
}

// Summary describes a backup.
type Summary struct {
	// WasRestored is set if Restore wrote nothing, because an earlier call had finished.
	WasRestored bool      `json:"was_restored,omitempty"`
	VolumeName  string    `json:"volume"`
	StartTime   time.Time `json:"start_time"`
	EntryCount  uint64    `json:"entry_count"`
	SealedBytes uint64    `json:"sealed_bytes"`
	// HasPeople is set for a backup of people, whose EntryCount is their number.
	HasPeople bool `json:"has_people,omitempty"`
	// VolumeID is 0 with HasPeople.
	VolumeID uint64 `json:"-"`
	// BaseName is the snapshot that an incremental backup depends on.
	BaseName string `json:"base,omitempty"`
	// ResumedBytes is the part of the output that an interrupted call had written.
	ResumedBytes uint64 `json:"resumed_bytes,omitempty"`
}

func (s *Summary) addRecord(record *wire.BackupRecord) {
	if header := record.GetHeader(); header != nil {
		s.VolumeName, s.StartTime, s.BaseName = header.VolumeName, time.Unix(0, header.StartTimeNs), header.Base.GetName()
		s.HasPeople, s.VolumeID = header.HasPeople, header.Id.GetVolume()
	}
	s.EntryCount += uint64(len(record.GetPeople().GetPeople()))
	s.EntryCount += uint64(len(record.GetEntries().GetEntries()))
	if record.GetChangedEntry() != nil {
		s.EntryCount++
	}
	s.SealedBytes += uint64(len(record.GetWindow().GetSealedBlocks()))
}

// visitRecords calls visit for each record after the header, through the trailer.
func (r *streamReader) visitRecords(visit func(*wire.BackupRecord) error) (Summary, error) {
	for {
		record, err := r.readRecord()
		if err == nil {
			err = visit(record)
		}
		if err != nil || record.GetTrailer() != nil {
			return r.summary, err
		}
	}
}

// Verify reads a backup to its end and checks its checksums. Only a member can authenticate the contents.
func Verify(input io.Reader) (Summary, error) {
	stream, err := newStreamReader(input)
	if err != nil {
		return Summary{}, err
	}
	return stream.visitRecords(func(*wire.BackupRecord) error { return nil })
}

func countBlocks(window *wire.BackupWindow) (count uint64) {
	for _, extent := range window.Extents {
		count += uint64(extent.BlockCount)
	}
	return count
}

// NewFragmentRange names the blocks of an extent within one window.
func NewFragmentRange(volume uint64, file []byte, extent *wire.Extent) *wire.FragmentRange {
	return &wire.FragmentRange{Volume: volume, File: file, WriteId: extent.WriteId, FirstBlock: extent.FirstBlock, BlockCount: extent.BlockCount}
}
