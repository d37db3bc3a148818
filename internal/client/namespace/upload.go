package namespace

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// maxPredictedUploadSize bounds the bytes that a wrong prediction wastes.
	maxPredictedUploadSize = 256 << 10
	// minVacantTargetCount keeps a program that alternates between new and existing files from wasting uploads.
	minVacantTargetCount = 4
)

var errUploadUnused = errors.New("no creation has used the upload")

// Upload stores the blocks of a file while its caller finds out whether to create it. It commits only once a
// creation uses it, so an unused one takes no quota. It is not safe for concurrent use.
type Upload struct {
	id        format.FileID
	sessionID uint64
	keyEpoch  uint32
	cancel    context.CancelFunc

	// isUsed is set before decided is closed.
	isDecided, isUsed bool
	decided           chan struct{}

	// contents and err are set before done is closed.
	contents content.Info
	err      error
	done     chan struct{}
}

// RecordWriteTarget records whether the path of a write of a whole file was vacant.
func (t *Tree) RecordWriteTarget(isVacant bool) {
	if isVacant {
		t.vacantTargetCount.Add(1)
	} else {
		t.vacantTargetCount.Store(0)
	}
}

// expectsCreation reports whether data is small and the last writes of whole files have created them.
func (t *Tree) expectsCreation(data []byte) bool {
	return len(data) <= maxPredictedUploadSize && t.vacantTargetCount.Load() >= minVacantTargetCount
}

// StartPredictedUpload returns an Upload for NewInode, which the caller must close, or nil if it expects no creation.
func (t *Tree) StartPredictedUpload(ctx context.Context, data []byte) *Upload {
	if len(data) == 0 || !t.expectsCreation(data) {
		return nil
	}
	client := t.volume.Client
	u := &Upload{id: client.NewFileID(), sessionID: client.GetLastSessionID(), keyEpoch: t.volume.Keys().Epoch(), decided: make(chan struct{}), done: make(chan struct{})}
	ctx, u.cancel = context.WithCancel(ctx)
	go func() {
		defer close(u.done)
		u.contents, u.err = t.createContents(ctx, u.id, data, func() error {
			if <-u.decided; !u.isUsed {
				return errUploadUnused
			}
			return nil
		})
	}()
	return u
}

// finish commits the contents for an attempt of c, unless u is nil, has been used, or began in another session.
func (u *Upload) finish(c *creation) (_ content.Info, isUsed bool, _ error) {
	if u == nil || u.isDecided || u.sessionID != c.sessionID {
		return content.Info{}, false, nil
	}
	u.isDecided, u.isUsed = true, true
	close(u.decided)
	<-u.done
	c.id, c.keyEpoch = u.id, u.keyEpoch
	return u.contents, true, u.err
}

// Close ends an unused upload. The data is not read after it returns. It does nothing if u is nil.
func (u *Upload) Close() {
	if u == nil {
		return
	}
	if !u.isDecided {
		u.isDecided = true
		close(u.decided)
	}
	u.cancel()
	<-u.done
}
