package mount

// io_uring continues a read that has reached the end of the file. If the file has grown meanwhile, the mount serves that
// request only from a generation that has the bytes which the call has received (journal/bugs/retry1-continued-short-reads.md).

import (
	"context"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// shortRead is a read whose last request reached the end of the file, with remainingSize bytes left.
type shortRead struct {
	readPart
	remainingSize uint32
}

// shortReadSet has a handle's last maxShortCalls short reads that no request has continued. The zero value is ready for use.
type shortReadSet struct {
	mutex sync.Mutex
	reads []shortRead
}

func (s *shortReadSet) addRead(read shortRead) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reads = append(s.reads[max(len(s.reads)+1-maxShortCalls, 0):], read)
}

// takeContinuedRead removes and returns a read that a request may continue, or nil. If several with different
// bytes qualify, all lose their digests, because no request tells which one it continues.
func (s *shortReadSet) takeContinuedRead(in *fuse.ReadIn) *shortRead {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var indexes []int
	for index := range s.reads {
		if read := &s.reads[index]; read.end == in.Offset && (in.Size == read.remainingSize || read.mayBeFull && in.Size > read.remainingSize) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	first := indexes[0]
	if slices.ContainsFunc(indexes, func(index int) bool { return !slices.Equal(s.reads[index].digests, s.reads[first].digests) }) {
		for _, index := range indexes {
			s.reads[index].digests = nil
		}
	}
	read := s.reads[first]
	s.reads = slices.Delete(s.reads, first, first+1)
	return &read
}

// mustMatchShortRead reports whether a request that may continue previous must come from a generation with its bytes.
func (f *fileSystem) mustMatchShortRead(ctx context.Context, file *node, in *fuse.ReadIn, previous *shortRead) bool {
	// A larger request continues only a call that the kernel splits, which has the exceptions of readDirect.
	if in.Size > previous.remainingSize && (f.options.AllowUntraced || file.startedWriteCount.Load() != previous.writeCount) {
		return false
	}
	caller := classifyCaller(ctx, f.describeRead(getInodeNumber(file.id), in))
	return caller == ringSubmitter || caller == ringWorker || caller == unknownCaller && !f.options.AllowUntraced
}
