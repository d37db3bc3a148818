package backup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	magic = "blindfs backup\n"
	// incrementalVersion keeps a release that knows only full backups from beginning a restore.
	incrementalVersion = 1<<16 | format.Version
	maxRecordSize      = 6 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func getVersion(header *wire.BackupHeader) uint32 {
	if header.Base != nil {
		return incrementalVersion
	}
	return format.Version
}

// streamWriter is safe for concurrent use.
type streamWriter struct {
	mutex    sync.Mutex
	output   *bufio.Writer
	checksum uint32
}

func newStreamWriter(output io.Writer) *streamWriter {
	w := &streamWriter{output: bufio.NewWriterSize(output, 256<<10)}
	_, _ = w.output.WriteString(magic) // It fits the buffer.
	return w
}

func (w *streamWriter) writeRecord(record *wire.BackupRecord) error {
	size := record.SizeVT()
	if size > maxRecordSize {
		return errcode.New(errcode.TooLarge, "backup record has %d bytes, limit %d", size, maxRecordSize)
	}
	frame := binary.BigEndian.AppendUint32(make([]byte, 0, size+8), uint32(size))[:4+size]
	if _, err := record.MarshalToSizedBufferVT(frame[4:]); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.checksum = crc32.Update(w.checksum, checksumTable, frame)
	if _, err := w.output.Write(binary.BigEndian.AppendUint32(frame, w.checksum)); err != nil || record.GetTrailer() == nil {
		return err
	}
	return w.output.Flush()
}

type streamReader struct {
	header   *wire.BackupHeader
	input    *bufio.Reader
	offset   int64
	checksum uint32
}

// newStreamReader reads through the header.
func newStreamReader(input io.Reader) (*streamReader, error) {
	r := &streamReader{input: bufio.NewReaderSize(input, 256<<10)}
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
	body, err := r.readBytes(int(size) + 4)
	if err != nil {
		return nil, err
	}
	r.checksum = crc32.Update(crc32.Update(r.checksum, checksumTable, prefix), checksumTable, body[:size])
	record := &wire.BackupRecord{}
	if r.checksum != binary.BigEndian.Uint32(body[size:]) || record.UnmarshalVTUnsafe(body[:size]) != nil || record.Content == nil {
		return nil, errcode.New(errcode.Corrupt, "the record at byte %d of the backup is damaged", start)
	}
	if window := record.GetWindow(); window != nil {
		if len(window.File) != format.IDSize || len(window.Extents) == 0 || uint64(len(window.SealedBlocks)) != countBlocks(window)*format.SealedBlockSize {
			return nil, errcode.New(errcode.Corrupt, "the window at byte %d of the backup is malformed", start)
		}
	}
	if record.GetUnchanged() != nil && r.header.GetBase() == nil {
		return nil, errcode.New(errcode.Corrupt, "the record at byte %d of the full backup refers to another backup", start)
	}
	if record.GetTrailer() != nil {
		if _, err := r.input.Peek(1); err == nil {
			return nil, errcode.New(errcode.Corrupt, "the backup continues at byte %d, after its trailer", r.offset)
		}
	}
	return record, nil
}

// Summary describes a backup.
type Summary struct {
	VolumeName  string    `json:"volume"`
	StartTime   time.Time `json:"start_time"`
	EntryCount  uint64    `json:"entry_count"`
	SealedBytes uint64    `json:"sealed_bytes"`
	// BaseName is the snapshot that an incremental backup depends on.
	BaseName string `json:"base,omitempty"`
}

func (s *Summary) addRecord(record *wire.BackupRecord) {
	if header := record.GetHeader(); header != nil {
		s.VolumeName, s.StartTime, s.BaseName = header.VolumeName, time.Unix(0, header.StartTimeNs), header.Base.GetName()
	}
	s.EntryCount += uint64(len(record.GetEntries().GetEntries()))
	s.SealedBytes += uint64(len(record.GetWindow().GetSealedBlocks()))
}

// visitRecords calls visit for each record after the header, through the trailer.
func (r *streamReader) visitRecords(visit func(*wire.BackupRecord) error) (summary Summary, err error) {
	record := &wire.BackupRecord{Content: &wire.BackupRecord_Header{Header: r.header}}
	for summary.addRecord(record); record.GetTrailer() == nil; summary.addRecord(record) {
		if record, err = r.readRecord(); err != nil {
			return summary, err
		}
		if err := visit(record); err != nil {
			return summary, err
		}
	}
	return summary, nil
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

func newFragmentRange(volume uint64, file []byte, extent *wire.Extent) *wire.FragmentRange {
	return &wire.FragmentRange{Volume: volume, File: file, WriteId: extent.WriteId, FirstBlock: extent.FirstBlock, BlockCount: extent.BlockCount}
}
