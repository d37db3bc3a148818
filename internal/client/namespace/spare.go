package namespace

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// The bounds on the spare files of a volume that has created a file, including those being committed. With
// minSpareFiles, each has time to get its read lease before a sequence of creations reaches it.
const (
	minSpareFiles = 4
	maxSpareFiles = 32
)

// spareFileLifetime bounds how long a spare file whose block was lost can damage a new file, and keep the cluster unhealthy.
const spareFileLifetime = 90 * time.Second

// spareFile is the committed, empty contents of a file that has no inode yet. Its shard deletes it
// unless it gets one before its session ends.
type spareFile struct {
	id        format.FileID
	sessionID uint64
	keyEpoch  uint32 // at most that of the contents
	contents  content.Info
	expiry    time.Time
}

// spareFiles lets the creation of an empty file skip the commit of its contents. The zero value is
// disabled.
type spareFiles struct {
	mutex        sync.Mutex
	isEnabled    bool
	ready        []spareFile
	pendingCount int
	// delayCount is the number of creations that still start no commit of a spare file.
	delayCount int
}

// EnableSpareFiles makes each creation of an empty file commit the contents of a later one in the
// background, so that creations take one round trip. It is for long-lived clients, since up to
// maxSpareFiles commits are wasted (journal/mount-speed.md).
func (t *Tree) EnableSpareFiles() {
	t.spares.mutex.Lock()
	defer t.spares.mutex.Unlock()
	t.spares.isEnabled = true
}

// DelaySpareFiles commits no spare file for the next minSpareFiles creations. It is for a client of many volumes,
// because an unused spare file costs a commit and a deletion, and keeps t in memory for spareFileLifetime.
func (t *Tree) DelaySpareFiles() {
	t.spares.mutex.Lock()
	defer t.spares.mutex.Unlock()
	t.spares.delayCount = minSpareFiles
}

// GetMaxSpareFiles returns how many spare files the client may hold. Each uses one block of the quota.
func (t *Tree) GetMaxSpareFiles() uint64 {
	t.spares.mutex.Lock()
	defer t.spares.mutex.Unlock()
	if !t.spares.isEnabled {
		return 0
	}
	return maxSpareFiles
}

// takeSpareFile returns a spare file of sessionID and keyEpoch, if one is ready. Every call starts to commit another,
// so their number grows until the calls stop missing.
func (t *Tree) takeSpareFile(sessionID uint64, keyEpoch uint32) (spare spareFile, ok bool) {
	s := &t.spares
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.delayCount > 0 {
		s.delayCount--
		return spare, false
	}
	for !ok && len(s.ready) > 0 {
		spare, s.ready = s.ready[0], s.ready[1:]
		if ok = spare.sessionID == sessionID && spare.keyEpoch >= keyEpoch; !ok && spare.sessionID == sessionID {
			t.discardSpareFile(spare)
		}
	}
	targetCount := min(max(len(s.ready)+s.pendingCount+1, minSpareFiles), maxSpareFiles)
	for s.isEnabled && len(s.ready)+s.pendingCount < targetCount {
		s.pendingCount++
		t.volume.Client.StartTask(func(ctx context.Context) { t.root.addSpareFile(ctx, sessionID) })
	}
	return spare, ok
}

// addSpareFile commits a spare file and labels it with sessionID. If the session is replaced meanwhile, the label
// is that of an expired session, so takeSpareFile discards the file.
func (t *Tree) addSpareFile(ctx context.Context, sessionID uint64) {
	id, keyEpoch := t.volume.Client.NewFileID(), t.volume.Keys().Epoch()
	contents, err := t.createContents(ctx, id, nil, nil)
	s := &t.spares
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pendingCount--; err == nil {
		s.ready = append(s.ready, spareFile{id, sessionID, keyEpoch, contents, time.Now().Add(spareFileLifetime)})
		time.AfterFunc(spareFileLifetime, func() { t.expireSpareFile(id) })
	}
}

// discardSpareFile deletes contents under a retired key at their expiry. The inode that this takes would be work for
// the rekey that usually follows a new key.
func (t *Tree) discardSpareFile(spare spareFile) {
	time.AfterFunc(time.Until(spare.expiry), func() { t.deleteSpareFile(spare) })
}

// expireSpareFile deletes a spare file unless it has been taken.
func (t *Tree) expireSpareFile(id format.FileID) {
	s := &t.spares
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.ready, func(spare spareFile) bool { return spare.id == id }); index >= 0 {
		t.deleteSpareFile(s.ready[index])
		s.ready = slices.Delete(s.ready, index, index+1)
	}
}

// deleteSpareFile gives an unused spare file an inode without a name, and closes that, in the background.
func (t *Tree) deleteSpareFile(spare spareFile) {
	t.volume.Client.StartTask(func(ctx context.Context) {
		c := &creation{holdToken: rand.Uint64(), spare: &spare}
		if _, err := t.root.attemptCreation(ctx, c); err == nil || errors.Is(err, errcode.OutcomeUnknown) {
			t.openHandle(c.id, c.holdToken, c.sessionID).Close()
		}
	})
}
