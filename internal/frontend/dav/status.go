package dav

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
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
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errcode.NotDirectory) || errors.Is(err, errcode.FileDeleted)
}

// translateCreationError adapts the error of a call that needs an existing parent directory.
func translateCreationError(err error) error {
	if isMissing(err) {
		return newStatusError(http.StatusConflict, "%v", err)
	}
	return err
}

func getStatus(err error) int {
	if known, ok := errors.AsType[*statusError](err); ok {
		return known.status
	}
	switch {
	case errors.Is(err, errcode.Unavailable), errors.Is(err, errcode.Overloaded), errors.Is(err, errcode.OutcomeUnknown),
		errors.Is(err, errcode.LockLost), errors.Is(err, errcode.SessionExpired):
		return http.StatusServiceUnavailable
	case errors.Is(err, errcode.UnsupportedVersion):
		return http.StatusNotImplemented
	case isMissing(err):
		return http.StatusNotFound
	case errors.Is(err, fs.ErrExist), errors.Is(err, errcode.Conflict):
		return http.StatusPreconditionFailed
	case errors.Is(err, fs.ErrPermission):
		return http.StatusForbidden
	case errors.Is(err, errcode.InvalidArgument), errors.Is(err, errcode.NameTooLong):
		return http.StatusBadRequest
	case errors.Is(err, errcode.IsDirectory):
		return http.StatusMethodNotAllowed
	case errors.Is(err, errcode.NotEmpty):
		return http.StatusConflict
	case errors.Is(err, errcode.NoSpace), errors.Is(err, errcode.TooLarge):
		return http.StatusInsufficientStorage
	}
	return http.StatusInternalServerError
}
