package dav

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// lockCheckInterval is how often a PUT that waits for its body checks its byte-range locks.
const lockCheckInterval = time.Second

// useBufferedBody reads the whole body and calls use. Up to maxLockedBodyBytes count as a transfer, so only larger
// bodies wait for e.bodyBudget. One of unknown length reserves as it grows, so that it holds little while it is stalled.
// If that exceeds maxLockedBodyBytes and streamLargeBody is not nil, the latter gets it instead.
func (e *exchange) useBufferedBody(streamLargeBody func(io.Reader) error, use func(body []byte) error) error {
	length := e.request.ContentLength
	if err := checkConditionalSize(length); err != nil {
		return err
	}
	reader, body := e.newBodyReader(), new(bytes.Buffer)
	readPast := func(limit int) error {
		body.Grow(int(max(length, 0)) + bytes.MinRead)
		_, err := body.ReadFrom(io.LimitReader(reader, int64(limit-body.Len())+1))
		return err
	}
	reservation := bodyReservation{budget: e.bodyBudget}
	defer reservation.releaseAll()
	if length > maxLockedBodyBytes {
		if err := reservation.reserveOnce(e.ctx, length); err != nil {
			return err
		}
		if err := readPast(maxConditionalBodyBytes); err != nil {
			return err
		}
		return use(body.Bytes())
	}
	if err := e.transfers.Acquire(e.ctx, 1); err != nil {
		return err
	}
	defer e.transfers.Release(1)
	for limit := maxLockedBodyBytes; ; {
		if err := cmp.Or(readPast(limit), checkConditionalSize(int64(body.Len()))); err != nil {
			return err
		}
		if body.Len() <= limit {
			return use(body.Bytes())
		}
		if streamLargeBody != nil {
			return streamLargeBody(io.MultiReader(body, reader))
		}
		limit = min(limit+maxLockedBodyBytes, maxConditionalBodyBytes)
		if err := reservation.growTo(e.ctx, int64(limit)); err != nil {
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
	size          int64
	nextLockCheck time.Time
}

func (e *exchange) newBodyReader() *bodyReader {
	return &bodyReader{exchange: e, nextLockCheck: time.Now().Add(lockCheckInterval)}
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	readDone, lockResult := make(chan struct{}), make(chan error, 1)
	watcher := time.AfterFunc(time.Until(r.nextLockCheck), func() { lockResult <- r.interruptOnLockLoss(readDone) })
	byteCount, err := r.request.Body.Read(buffer)
	if close(readDone); !watcher.Stop() {
		if err := <-lockResult; err != nil {
			r.response.Header().Set("Connection", "close") // A read timeout cancels the context of the whole connection.
			return 0, err
		}
	}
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

// interruptOnLockLoss runs until readDone is closed, or fails the read if the request's byte-range locks have ended with
// their session. The request can then only fail, and its locks block every mutation of this server until it does.
func (r *bodyReader) interruptOnLockLoss(readDone <-chan struct{}) error {
	for {
		if err := r.lockedRoot.CheckLocks(); errors.Is(err, errcode.LockLost) {
			return errors.Join(err, http.NewResponseController(r.response).SetReadDeadline(time.Now()))
		}
		r.nextLockCheck = time.Now().Add(lockCheckInterval)
		select {
		case <-readDone:
			return nil
		case <-time.After(lockCheckInterval):
		}
	}
}
