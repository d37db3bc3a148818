package dav

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"

	"github.com/blindfs/blindfs/internal/errcode"
)

// statusError is an error with its own HTTP status.
type statusError struct {
	status  int
	message string
}

func newStatusError(status int, format string, arguments ...any) error {
	return &statusError{status: status, message: fmt.Sprintf(format, arguments...)}
}

func (e *statusError) Error() string { return e.message }

func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errcode.NotDirectory)
}

func getStatus(err error) int {
	if known, ok := errors.AsType[*statusError](err); ok {
		return known.status
	}
	switch {
	case errors.Is(err, fs.ErrPermission):
		return http.StatusForbidden
	case errors.Is(err, errcode.InvalidArgument), errors.Is(err, errcode.NameTooLong):
		return http.StatusBadRequest
	case errors.Is(err, errcode.IsDirectory):
		return http.StatusMethodNotAllowed
	case errors.Is(err, errcode.NotEmpty):
		return http.StatusConflict
	case errors.Is(err, errcode.NoSpace):
		return http.StatusInsufficientStorage
	case errors.Is(err, errcode.Unavailable), errors.Is(err, errcode.Overloaded), errors.Is(err, errcode.OutcomeUnknown):
		return http.StatusServiceUnavailable
	}
	return http.StatusInternalServerError
}

// responseWriter replaces the response of package webdav if the volume has failed before the header
// is sent. That package turns most errors into 404 or 405, or leaves the entry out of a listing.
type responseWriter struct {
	http.ResponseWriter
	files                             *fileSystem
	hasWrittenHeader, hasWrittenError bool
}

func (w *responseWriter) WriteHeader(status int) {
	if w.hasWrittenHeader {
		return
	}
	if err := w.files.getFailure(); err != nil {
		w.writeError(err)
		return
	}
	if w.files.request.Method == http.MethodPut {
		w.Header().Del("ETag") // Another client may have replaced the file already.
	}
	w.hasWrittenHeader = true
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if err := w.files.getFailure(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

func (w *responseWriter) writeError(err error) {
	w.hasWrittenHeader, w.hasWrittenError = true, true
	w.Header().Del("ETag")
	http.Error(w.ResponseWriter, err.Error(), getStatus(err))
}
