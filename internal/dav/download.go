package dav

import (
	"errors"
	"io"
	"io/fs"

	"golang.org/x/net/webdav"

	"github.com/blindfs/blindfs"
)

// The read-ahead doubles with each sequential read.
const (
	minReadAheadBytes = 64 << 10
	maxReadAheadBytes = 16 << 20
)

// download is a webdav.File that reads one pinned generation.
type download struct {
	*resource
	info     fileInfo
	snapshot *blindfs.Snapshot
	position io.Seeker
	// buffer holds the bytes from bufferOffset on.
	buffer       []byte
	bufferOffset int64
}

// openDownload pins the file that base names. For a directory it returns base.
func openDownload(base *resource) (webdav.File, error) {
	file, err := base.files.volume.Open(base.ctx, base.name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.IsDir() {
		return base, err
	}
	snapshot, err := file.Pin()
	if err != nil {
		return nil, err
	}
	d := &download{resource: base, snapshot: snapshot, info: fileInfo{FileInfo: info, size: snapshot.Size(), generation: snapshot.Generation()}}
	d.position = io.NewSectionReader(snapshot, 0, snapshot.Size())
	return d, nil
}

func (d *download) Read(destination []byte) (int, error) {
	offset, _ := d.Seek(0, io.SeekCurrent)
	if offset >= d.info.size {
		return 0, io.EOF
	}
	if bufferEnd := d.bufferOffset + int64(len(d.buffer)); offset < d.bufferOffset || offset >= bufferEnd {
		size := minReadAheadBytes
		if offset == bufferEnd {
			size = min(max(size, 2*len(d.buffer)), maxReadAheadBytes)
		}
		if cap(d.buffer) < size {
			d.buffer = make([]byte, size)
		}
		byteCount, err := d.snapshot.ReadAt(d.buffer[:size], offset)
		if err != nil && !errors.Is(err, io.EOF) {
			d.buffer = nil
			return 0, d.files.translateError(err)
		}
		d.buffer, d.bufferOffset = d.buffer[:byteCount], offset
	}
	byteCount := copy(destination, d.buffer[offset-d.bufferOffset:])
	_, err := d.Seek(int64(byteCount), io.SeekCurrent)
	return byteCount, err
}

func (d *download) Seek(offset int64, whence int) (int64, error) {
	return d.position.Seek(offset, whence)
}

func (d *download) Stat() (fs.FileInfo, error) { return d.info, nil }
func (d *download) Close() error               { return d.snapshot.Close() }
