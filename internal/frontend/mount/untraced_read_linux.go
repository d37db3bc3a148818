package mount

// An untraced request that follows another one may be a later part of its call, or a new call. After a change of the file,
// the new generation is right for both if it still has the bytes that the call can have received. Otherwise the mount
// refuses the request, which gives a short count or EINTR (journal/bugs/known11-untraced-callers.md).

import (
	"context"
	"hash/maphash"
	"os"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// maxReadDigests bounds the replies that are read again after a change.
const maxReadDigests = 32

var digestSeed = maphash.MakeSeed()

// readDigest identifies the data of one reply.
type readDigest struct {
	size int
	hash uint64
}

// appendDigest returns the digests of a readPart with data that follows previous, which may be nil.
func (f *fileSystem) appendDigest(previous *readPart, data []byte) []readDigest {
	var digests []readDigest
	if previous != nil {
		// The replies of consecutive short reads fit into one request.
		if digests = previous.digests; len(digests) == 0 || len(digests) >= maxReadDigests && !previous.isShort || len(digests) >= maxShortCalls {
			return nil
		}
	}
	digests = append(slices.Clip(digests), readDigest{len(data), maphash.Bytes(digestSeed, data)})
	if previous != nil && previous.isShort {
		return digests
	}
	// A request that is not the last has all its pages, and a buffer has at most two partly used ones.
	bufferCount := 0
	for index, digest := range slices.Backward(digests) {
		if bufferCount += max((f.requestSize-digest.size)/os.Getpagesize()/2-1, 0); bufferCount > maxBufferCount {
			return digests[index:]
		}
	}
	return digests
}

// mayContinue reports whether the next request can belong to the same call, if its thread is in call. That excludes
// asynchronous calls with many buffers, because their programs do not expect EINTR between small reads.
func (p *readPart) mayContinue(call systemCall) bool {
	return call.isAsynchronous() && p.mayBeFull || call == systemCall{}
}

// readAfterDigests reads from a generation in which the bytes before the request match digests. ok is false if they do not.
func (f *fileSystem) readAfterDigests(ctx context.Context, opened *openHandle, in *fuse.ReadIn, digests []readDigest, buffer []byte) (byteCount int, generation uint64, ok bool) {
	size := len(buffer)
	for _, digest := range digests {
		size += digest.size
	}
	if len(digests) == 0 || !f.joinedReadBytes.TryAcquire(int64(size)) {
		return 0, 0, false
	}
	defer f.joinedReadBytes.Release(int64(size))
	data := make([]byte, size)
	byteCount, generation, _, err := opened.file.ReadWithGeneration(ctx, data, int64(in.Offset)-int64(size-len(buffer)))
	if err != nil {
		return 0, 0, false
	}
	data = data[:byteCount]
	for _, digest := range digests {
		if len(data) < digest.size || maphash.Bytes(digestSeed, data[:digest.size]) != digest.hash {
			return 0, 0, false
		}
		data = data[digest.size:]
	}
	return copy(buffer, data), generation, true
}
