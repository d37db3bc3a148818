package dav

// rclone sends the same recursive DELETE for rmdir and for purge. Only rmdir follows a listing without entries.

import (
	"errors"
	"net/http"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// recordListing keeps an empty listing on record until a much later one has entries. An earlier one can be another
// process's, while the DELETE of the first is on its way.
func (e *exchange) recordListing(entryCount int) {
	if !e.isFromRclone() {
		return
	}
	if entryCount == 0 {
		e.emptyListings.Add(e.path, time.Now())
	} else if listTime, isFound := e.emptyListings.Peek(e.path); isFound && time.Since(listTime) >= verificationTimeout {
		e.emptyListings.Remove(e.path)
	}
}

// removeEmptyDirectory serves the DELETE of a directory that rclone takes for empty. The record stays, for other
// processes that have listed it too.
func (e *exchange) removeEmptyDirectory() error {
	err := e.volume.Remove(e.ctx, e.path)
	if errors.Is(err, errcode.NotEmpty) {
		return newStatusError(http.StatusConflict, "%q has entries that rclone has not listed; to remove them too, run blindfs rm -r, or rclone purge in %v if rclone can list one", e.path, verificationTimeout)
	}
	return err
}
