package dav

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/blindfs/blindfs"
)

const (
	// maxConditionalBodyBytes is the most that one atomic write can hold.
	maxConditionalBodyBytes = blindfs.MaxWriteSize - 1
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

	attributes, err := e.volume.ExtendedAttributes(e.ctx, e.path)
	isCreated := isMissing(err)
	if isCreated {
		err = e.checkParentLocks(e.path)
	}
	if err != nil {
		return err
	}
	isSmall := e.request.ContentLength >= 0 && e.request.ContentLength <= maxLockedBodyBytes
	if isConditional := e.hasVersionCondition(); !isCreated && (isConditional || e.hasHardLinks || isSmall && e.observed[e.path] != nil) {
		if err = e.overwriteIfUnchanged(); err == nil {
			err = e.applyModifyTime(e.path)
		}
	} else {
		err = e.putNewFile(blindfs.PutOptions{ModTime: e.modifyTime, ExtendedAttributes: selectUserAttributes(attributes), NoReplace: isConditional})
	}
	if err == nil {
		e.writeMutationStatus(isCreated)
	}
	return err
}

// putNewFile streams the body into a new file, which then takes the name.
func (e *exchange) putNewFile(options blindfs.PutOptions) error {
	if err := e.transfers.Acquire(e.ctx, 1); err != nil {
		return err
	}
	defer e.transfers.Release(1)
	return translateCreationError(e.putFile(e.path, &bodyReader{exchange: e}, options))
}

// overwriteIfUnchanged writes the body in place, in one commit that follows the generation for which the
// preconditions held. So the file keeps its other hard links.
func (e *exchange) overwriteIfUnchanged() error {
	reservedBytes := e.request.ContentLength
	if reservedBytes < 0 {
		reservedBytes = maxConditionalBodyBytes
	}
	if err := checkConditionalSize(reservedBytes); err != nil {
		return err
	}
	if err := e.bufferedBytes.Acquire(e.ctx, reservedBytes); err != nil {
		return err
	}
	defer e.bufferedBytes.Release(reservedBytes)
	body := bytes.NewBuffer(make([]byte, 0, max(e.request.ContentLength, 0)+bytes.MinRead))
	size, err := body.ReadFrom(io.LimitReader(&bodyReader{exchange: e}, maxConditionalBodyBytes+1))
	if err != nil {
		return err
	}
	if err := checkConditionalSize(size); err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		// Stat comes first, so a change during the check fails the write.
		info, err := e.volume.Stat(e.ctx, e.path)
		if isMissing(err) {
			return newStatusError(http.StatusPreconditionFailed, "%q was removed during the upload", e.path)
		}
		if err == nil {
			err = e.checkPreconditions()
		}
		if err == nil && len(e.observed) == 0 && !e.hasVersionCondition() {
			err = e.volume.WriteFile(e.ctx, e.path, body.Bytes(), info.Mode().Perm())
		} else if err == nil {
			err = e.volume.WriteFileIfUnchanged(e.ctx, e.path, body.Bytes(), info)
		}
		if err == nil {
			return e.recordOverwrite(body.Bytes())
		}
		if !errors.Is(err, blindfs.ErrModified) || attemptCount == maxConditionalAttempts {
			return err
		}
	}
}

func checkConditionalSize(size int64) error {
	if size > maxConditionalBodyBytes {
		return newStatusError(http.StatusRequestEntityTooLarge, "the body has at least %d bytes, expected at most %d for a conditional overwrite or a file with hard links", size, maxConditionalBodyBytes)
	}
	return nil
}

// bodyReader checks the ETags again at the end of the body, because an upload can take long.
type bodyReader struct {
	*exchange
	size int64
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.request.Body.Read(buffer)
	r.size += int64(byteCount)
	if errors.Is(err, io.EOF) {
		// macOS sends chunks, and their total in this header.
		if expected := r.request.Header.Get("X-Expected-Entity-Length"); expected != "" && expected != strconv.FormatInt(r.size, 10) {
			return 0, newStatusError(http.StatusBadRequest, "the body has %d bytes, but X-Expected-Entity-Length is %q", r.size, expected)
		}
		if err := r.checkPreconditions(); err != nil {
			return 0, err
		}
	} else if err != nil {
		return 0, newStatusError(http.StatusBadRequest, "read the request body: %v", err)
	}
	return byteCount, err
}
