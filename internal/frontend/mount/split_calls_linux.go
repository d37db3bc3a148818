package mount

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
)

// splitCalls makes one operation of the requests into which the kernel splits a traced read or write.
type splitCalls struct {
	readParts   *lru.Cache[uint32, *readPart]
	writeParts  *lru.Cache[writerKey, writePart]
	joinedBytes *semaphore.Weighted
	// joinedReadBytes is apart from joinedBytes, because an abandoned read holds its share until its handle is released.
	joinedReadBytes *semaphore.Weighted
}

func newSplitCalls() *splitCalls {
	c := &splitCalls{joinedBytes: semaphore.NewWeighted(maxJoinedSize), joinedReadBytes: semaphore.NewWeighted(maxJoinedSize)}
	c.readParts, _ = lru.New[uint32, *readPart](maxTrackedCallers)
	c.writeParts, _ = lru.New[writerKey, writePart](maxTrackedCallers)
	return c
}
