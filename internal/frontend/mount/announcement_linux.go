package mount

import (
	"sync"
	"time"
)

// capabilityAttribute is what the kernel reads before a program's truncate, to remove it, unless fallocate
// or copy_file_range has done so since the last stat. It does not read it before a truncate of its own.
const capabilityAttribute = "security.capability"

// truncateAnnouncement records the last read of a file's capabilityAttribute. The zero value has none.
type truncateAnnouncement struct {
	mutex    sync.Mutex
	threadID uint32
	expiry   time.Time
	// skipCount is the number of reads that belong to an open with O_TRUNC, which no truncate follows.
	skipCount int
}

func (a *truncateAnnouncement) skipNext() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.skipCount++
}

func (a *truncateAnnouncement) record(threadID uint32) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.skipCount > 0 {
		a.skipCount--
		return
	}
	a.threadID, a.expiry = threadID, time.Now().Add(replyDelay)
}

// take reports whether the thread's current request is its first change since it read the attribute.
func (a *truncateAnnouncement) take(threadID uint32) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isAnnounced := a.threadID == threadID && time.Now().Before(a.expiry)
	if isAnnounced {
		a.expiry = time.Time{}
	}
	return isAnnounced
}
