package client

import (
	"context"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// maxSpareFiles bounds the spare files of a volume, including those being committed.
const maxSpareFiles = 32

// spareFile is the committed, empty contents of a file that has no inode yet. Its shard deletes it
// unless it gets one before its session ends.
type spareFile struct {
	id       format.FileID
	session  uint64
	contents ContentInfo
}

// spareFiles lets the creation of an empty file skip the commit of its contents. The zero value is
// disabled.
type spareFiles struct {
	mutex        sync.Mutex
	isEnabled    bool
	ready        []spareFile
	pendingCount int
}

// EnableSpareFiles makes each creation of an empty file commit the contents of a later one in the
// background, so that creations take one round trip. It is for long-lived clients, since up to
// maxSpareFiles commits are wasted (journal/mount-speed.md).
func (v *Volume) EnableSpareFiles() {
	v.spares.mutex.Lock()
	defer v.spares.mutex.Unlock()
	v.spares.isEnabled = true
}

// takeSpareFile returns a spare file of session, if one is ready. Every call starts to commit another,
// so their number grows until the calls stop missing.
func (v *Volume) takeSpareFile(session uint64) (spare spareFile, ok bool) {
	s := &v.spares
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !ok && len(s.ready) > 0 {
		spare, s.ready = s.ready[0], s.ready[1:]
		ok = spare.session == session
	}
	if s.isEnabled && len(s.ready)+s.pendingCount < maxSpareFiles {
		s.pendingCount++
		v.client.startTask(func(ctx context.Context) { v.addSpareFile(ctx, session) })
	}
	return spare, ok
}

// addSpareFile may commit under a later session than the given one, which no creation then has.
func (v *Volume) addSpareFile(ctx context.Context, session uint64) {
	id := format.NewFileID()
	contents, err := v.createContent(ctx, id, nil)
	s := &v.spares
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pendingCount--; err == nil {
		s.ready = append(s.ready, spareFile{id, session, contents})
	}
}
