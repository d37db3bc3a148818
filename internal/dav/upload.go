package dav

import (
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/blindfs/blindfs"
)

func (e *exchange) servePut() error {
	if e.request.Header.Get("Content-Range") != "" {
		return newStatusError(http.StatusBadRequest, "PUT has a Content-Range header, expected the whole file")
	}
	end, err := e.beginMutation(scope{root: e.path})
	if err != nil {
		return err
	}
	defer end()
	if err := e.transfers.Acquire(e.ctx, 1); err != nil {
		return err
	}
	defer e.transfers.Release(1)

	attributes, err := e.volume.ExtendedAttributes(e.ctx, e.path)
	isCreated := isMissing(err)
	if isCreated {
		err = e.checkParentLocks(e.path)
	}
	if err != nil {
		return err
	}
	options := blindfs.PutOptions{ExtendedAttributes: selectUserAttributes(attributes), NoReplace: e.request.Header.Get("If-None-Match") == "*"}
	if _, err := e.volume.Put(e.ctx, e.path, &bodyReader{exchange: e}, options); err != nil {
		return translateCreationError(err)
	}
	e.writeMutationStatus(isCreated)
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
