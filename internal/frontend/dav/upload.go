package dav

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"net/http"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// maxConditionalBodyBytes is the most that one atomic write can hold.
	maxConditionalBodyBytes = format.MaxWriteSize - 1
	// maxLockedBodyBytes is the most that the holder of a file's lock writes in place without a condition, so that
	// programs that have the file open keep writing to it. A streamed upload buffers as much.
	maxLockedBodyBytes = 32 << 20
	// maxConditionalAttempts bounds the writes to a file that keeps changing while its conditions hold.
	maxConditionalAttempts = 8
)

func (e *exchange) servePut() error {
	if e.request.Header.Get("Content-Range") != "" {
		return newStatusError(http.StatusBadRequest, "PUT has a Content-Range header, expected the whole file")
	}
	if err := e.parseModifyTime(); err != nil {
		return err
	}
	end, err := e.beginMutation()
	if err != nil {
		return err
	}
	defer end()

	_, err = e.volume.Stat(e.ctx, e.path)
	isCreated := isMissing(err)
	if isCreated {
		err = e.checkParentLocks(e.path)
	}
	if err != nil {
		return err
	}
	defer e.ignoreCancellationIfLocked(e.path)()
	holdsLock := e.observed[e.path] != nil // Without a condition, only the token of a lock makes the request observe its file.
	isConditional, mayBeSmall := e.hasVersionCondition(), e.request.ContentLength <= maxLockedBodyBytes
	if !isCreated && (isConditional || holdsLock && (mayBeSmall || e.hasHardLinks)) {
		var putLargeBody func(io.Reader) error
		if !isConditional && !e.hasHardLinks {
			putLargeBody = func(body io.Reader) error { return translateCreationError(e.putFile(e.path, body, vfs.PutOptions{})) }
		}
		if isCreated, err = e.overwriteIfUnchanged(putLargeBody); err == nil {
			err = e.applyModifyTime(e.path)
		}
	} else {
		err = e.putNewFile(vfs.PutOptions{ModTime: e.modifyTime, NoReplace: isConditional})
	}
	if err == nil {
		e.writeMutationStatus(isCreated)
	}
	return err
}

// putNewFile streams the body into a new file, which then takes the name.
func (e *exchange) putNewFile(options vfs.PutOptions) error {
	if err := e.transfers.Acquire(e.ctx, 1); err != nil {
		return err
	}
	defer e.transfers.Release(1)
	return translateCreationError(e.putFile(e.path, e.newBodyReader(), options))
}

// overwriteIfUnchanged writes the body in place, in one commit that follows the generation for which the
// preconditions held. So the file keeps its other hard links. putLargeBody is as in useBufferedBody.
func (e *exchange) overwriteIfUnchanged(putLargeBody func(io.Reader) error) (isCreated bool, err error) {
	err = e.useBufferedBody(putLargeBody, func(body []byte) error {
		for attemptCount := 1; ; attemptCount++ {
			// Stat comes first, so a change during the check fails the write.
			info, err := e.volume.Stat(e.ctx, e.path)
			if isCreated = isMissing(err); isCreated {
				err = e.recreateFile(body)
			} else if err == nil {
				err = e.overwriteFile(body, info)
			}
			if isChanged := errors.Is(err, errcode.Conflict) || errors.Is(err, fs.ErrExist) || isMissing(err); !isChanged {
				if err == nil && !isCreated {
					return e.recordOverwrite(body)
				}
				return err
			}
			if attemptCount == maxConditionalAttempts {
				return cmp.Or(e.checkPreconditions(), errFileKeepsChanging)
			}
		}
	})
	return isCreated, err
}

func (e *exchange) overwriteFile(body []byte, expected fs.FileInfo) error {
	if err := e.checkPreconditions(); err != nil {
		return err
	}
	if len(e.observed) == 0 {
		return e.volume.OverwriteFile(e.ctx, e.path, body)
	}
	return e.volume.OverwriteInPlace(e.ctx, e.path, expected, func() error { return e.volume.WriteFileIfUnchanged(e.ctx, e.path, body, expected) })
}

// recreateFile orders the request after the removal or rename of its file during the upload.
func (e *exchange) recreateFile(body []byte) error {
	for index := range e.locks {
		e.locks[index].hardLink = ""
	}
	if err := cmp.Or(e.checkPreconditions(), e.checkParentLocks(e.path)); err != nil {
		return err
	}
	return translateCreationError(e.putFile(e.path, bytes.NewReader(body), vfs.PutOptions{NoReplace: true}))
}
