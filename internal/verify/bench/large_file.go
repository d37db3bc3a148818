package bench

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// tick is a logical time. The ticks of one file order the starts and acknowledgements of its operations.
type tick uint64

// never is the acknowledgement time of an operation that is in flight or has failed.
const never tick = math.MaxUint64

// version is a byte range that one write may have left in a file.
type version struct {
	start, end            int64
	pattern               pattern
	started, acknowledged tick
}

// activeRead collects the versions that a read in flight may return.
type activeRead struct {
	start, end int64
	versions   []version
}

// largeFile is a file with its model. Any number of clients may read it and overwrite parts of it;
// only a sole writer may change its size.
//
// The model keeps, for each written block, the versions that a read may still return. An acknowledged
// write removes those acknowledged before it started, so memory depends on the file's size and not
// on the number of writes.
type largeFile struct {
	path        string
	prefill     pattern
	prefillSize int64

	mutex        sync.Mutex
	clock        tick
	blocks       map[int64][]version
	reads        []*activeRead
	size         int64
	unknownSizes []int64 // the sizes that failed operations may have set
}

func newLargeFile(prefill pattern, size int64) *largeFile {
	return &largeFile{prefill: prefill, prefillSize: size, size: size, blocks: map[int64][]version{}}
}

// create makes the file on the cluster and prefills it.
func (f *largeFile) create(ctx context.Context, volume Volume, path string) error {
	f.path = path
	if err := volume.OpenForWriting(ctx, path); err != nil {
		return err
	}
	buffer := make([]byte, min(4*chunkSize, f.prefillSize))
	for offset := int64(0); offset < f.prefillSize; offset += int64(len(buffer)) {
		data := f.prefill.fill(buffer[:min(int64(len(buffer)), f.prefillSize-offset)], offset)
		if err := volume.WriteAt(ctx, f.path, data, offset); err != nil {
			return err
		}
	}
	return nil
}

// write fills buffer from p and writes it at offset.
func (f *largeFile) write(ctx context.Context, volume Volume, p pattern, buffer []byte, offset int64) error {
	write := f.beginWrite(offset, offset+int64(len(buffer)), p)
	err := volume.WriteAt(ctx, f.path, p.fill(buffer, offset), offset)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endWrite(write, max(f.size, write.end), err)
	return err
}

// truncate sets the size to length. The file holds only zeros from dataEnd on.
func (f *largeFile) truncate(ctx context.Context, volume Volume, length, dataEnd int64) error {
	write := f.beginWrite(length, max(length, dataEnd), zeros)
	err := volume.Truncate(ctx, f.path, length)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endWrite(write, length, err)
	return err
}

// read fills buffer from offset and verifies it. The range must lie within the file.
func (f *largeFile) read(ctx context.Context, volume Volume, buffer []byte, offset int64) error {
	read := f.beginRead(offset, offset+int64(len(buffer)))
	byteCount, err := volume.ReadAt(ctx, f.path, buffer, offset)
	f.endRead(read)
	if err != nil {
		return err
	}
	if byteCount != len(buffer) {
		return newWrongAnswer("file %v: read at offset %d returned %d bytes, expected %d", f.path, offset, byteCount, len(buffer))
	}
	if wrongOffset, found := findMismatch(buffer, offset, read.versions); found {
		return newWrongAnswer("file %v: the bytes from offset %d match no write that can be current", f.path, wrongOffset)
	}
	return nil
}

// verify checks the size and every byte. No operation may be in flight.
func (f *largeFile) verify(ctx context.Context, volume Volume) (byteCount int64, err error) {
	size, err := volume.GetSize(ctx, f.path)
	if err != nil {
		return 0, err
	}
	if size != f.size && !slices.Contains(f.unknownSizes, size) {
		return 0, newWrongAnswer("file %v: size is %d, expected %d", f.path, size, f.size)
	}
	buffer := make([]byte, min(chunkSize, size))
	for byteCount < size {
		chunk := buffer[:min(chunkSize, size-byteCount)]
		if err := f.read(ctx, volume, chunk, byteCount); err != nil {
			return byteCount, err
		}
		byteCount += int64(len(chunk))
	}
	return byteCount, nil
}

// appendVersions appends the versions of a block to result. The caller holds the mutex.
func (f *largeFile) appendVersions(result []version, blockIndex int64) []version {
	if versions, ok := f.blocks[blockIndex]; ok {
		return append(result, versions...)
	}
	start, end := blockIndex*format.BlockSize, (blockIndex+1)*format.BlockSize
	if start < f.prefillSize {
		result = append(result, version{start: start, end: min(end, f.prefillSize), pattern: f.prefill})
	}
	if end > f.prefillSize {
		result = append(result, version{start: max(start, f.prefillSize), end: end, pattern: zeros})
	}
	return result
}

// clip returns the part of v in a block.
func (v version) clip(blockIndex int64) version {
	v.start, v.end = max(v.start, blockIndex*format.BlockSize), min(v.end, (blockIndex+1)*format.BlockSize)
	return v
}

func (f *largeFile) beginWrite(start, end int64, p pattern) version {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.clock++
	write := version{start: start, end: end, pattern: p, started: f.clock, acknowledged: never}
	for index := start / format.BlockSize; start < end && index*format.BlockSize < end; index++ {
		versions, ok := f.blocks[index]
		if !ok {
			versions = f.appendVersions(nil, index)
		}
		f.blocks[index] = append(versions, write.clip(index))
	}
	for _, read := range f.reads {
		if start < read.end && read.start < end {
			read.versions = append(read.versions, write)
		}
	}
	return write
}

// endWrite records the outcome of write, which sets the file's size to size. The caller holds the mutex.
func (f *largeFile) endWrite(write version, size int64, err error) {
	if err != nil {
		if !slices.Contains(f.unknownSizes, size) {
			f.unknownSizes = append(f.unknownSizes, size)
		}
		return
	}
	f.clock++
	f.size = size
	var scratch [16]version
	for index := write.start / format.BlockSize; write.start < write.end && index*format.BlockSize < write.end; index++ {
		kept := scratch[:0]
		for _, v := range f.blocks[index] {
			if v.started == write.started {
				v.acknowledged = f.clock
			}
			if v.acknowledged > write.started {
				kept = append(kept, v)
				continue
			}
			if before := v; v.start < write.start {
				before.end = min(v.end, write.start)
				kept = append(kept, before)
			}
			if after := v; v.end > write.end {
				after.start = max(v.start, write.end)
				kept = append(kept, after)
			}
		}
		f.blocks[index] = append(f.blocks[index][:0], kept...)
	}
}

func (f *largeFile) beginRead(start, end int64) *activeRead {
	read := &activeRead{start: start, end: end, versions: make([]version, 0, 8)}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index := start / format.BlockSize; index*format.BlockSize < end; index++ {
		read.versions = f.appendVersions(read.versions, index)
	}
	f.reads = append(f.reads, read)
	return read
}

func (f *largeFile) endRead(read *activeRead) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := slices.Index(f.reads, read)
	f.reads = slices.Delete(f.reads, index, index+1)
}

// findMismatch splits data, which was read at offset, at the ends of all versions. The same writes
// cover every byte of such an interval, so it must equal one version as a whole. The result is the
// start of the first interval that does not. It reorders versions.
func findMismatch(data []byte, offset int64, versions []version) (wrongOffset int64, found bool) {
	slices.SortFunc(versions, func(a, b version) int { return int(a.start - b.start) })
	covering := make([]version, 0, 16)
	for start, dataEnd := offset, offset+int64(len(data)); start < dataEnd; {
		for len(versions) > 0 && versions[0].start <= start {
			covering, versions = append(covering, versions[0]), versions[1:]
		}
		covering = slices.DeleteFunc(covering, func(v version) bool { return v.end <= start })
		end := dataEnd
		if len(versions) > 0 {
			end = min(end, versions[0].start)
		}
		for _, v := range covering {
			end = min(end, v.end)
		}
		interval := data[start-offset : end-offset]
		if !slices.ContainsFunc(covering, func(v version) bool { return v.pattern.countMatching(interval, start) == len(interval) }) {
			return start, true
		}
		start = end
	}
	return 0, false
}
