package backup

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// WriteFile is like Write. If file starts with a backup of the same snapshots, it continues after the last intact
// window of that. It overwrites anything else.
func WriteFile(ctx context.Context, c *client.Client, source Source, file *os.File) (Summary, error) {
	b, err := newExporter(ctx, c, source)
	if err != nil {
		return Summary{}, err
	}
	position, err := b.findResumePosition(ctx, io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return Summary{}, err
	}
	size := int64(position.summary.ResumedBytes)
	if _, err = file.Seek(size, io.SeekStart); err == nil {
		err = file.Truncate(size)
	}
	if b.lastWindow != nil {
		b.stream = &streamWriter{bufio.NewWriterSize(file, bufferSize), position}
	} else if err == nil {
		b.stream, err = newStreamWriter(file, b.header)
	}
	if err != nil {
		return Summary{}, err
	}
	return b.copySnapshot(ctx)
}

// findResumePosition sets lastWindow, and returns the position after it.
func (b *exporter) findResumePosition(ctx context.Context, partial io.Reader) (position streamPosition, err error) {
	stream, err := newStreamReader(partial)
	if err != nil || stream.header.Id.Volume != b.volume || !proto.Equal(stream.header.Snapshot, b.header.Snapshot) || !proto.Equal(stream.header.Base, b.header.Base) {
		return position, nil //nolint:nilerr // Without a header there is nothing to keep.
	}
	_, err = stream.visitRecords(func(record *wire.BackupRecord) error {
		if window := record.GetWindow(); window != nil {
			b.lastWindow, position = window, stream.streamPosition
			position.summary.ResumedBytes = uint64(stream.offset)
		}
		return ctx.Err()
	})
	if errors.Is(err, errcode.Corrupt) {
		err = nil
	}
	return position, err
}
