package dav

// With --no-traverse, rclone takes every failed lookup of a destination for a missing file, whatever the status. It then
// writes that path without regard to --ignore-existing, --update, --immutable or --backup-dir.

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
)

// getLookupKey keeps an rclone that omits checksums from ending the record of one that cannot get them.
func (e *exchange) getLookupKey(name string) string { return fmt.Sprint(e.omitsChecksums(), name) }

// trackRcloneLookup runs propfind, and records whether rclone has learned what is at e.path. The path of a listing ends in a slash.
func (e *exchange) trackRcloneLookup(propfind func() error) error {
	err := e.checkRcloneSpelling()
	if err == nil {
		err = propfind()
	}
	if !e.isFromRclone() || strings.HasSuffix(e.request.URL.Path, "/") {
		return err
	}
	upload, isUploaded := e.unverifiedUploads.Peek(e.path)
	switch {
	case e.ctx.Err() == nil && (err == nil || getStatus(err) == http.StatusNotFound):
		e.clearFailedLookup(e.path)
		if isUploaded {
			upload.hasLookup.Store(true)
		}
	case isUploaded && !upload.hasLookup.Load() && upload.canAwaitVerification():
		// After a failed verification, rclone repeats its upload without a lookup.
	default:
		e.failedLookups.Add(e.getLookupKey(e.path), cmp.Or(err, e.ctx.Err()))
	}
	return err
}

// clearFailedLookup notes that rclone has got a description of name.
func (e *exchange) clearFailedLookup(name string) {
	if e.isFromRclone() {
		e.failedLookups.Remove(e.getLookupKey(name))
	}
}

// checkLastLookup refuses to replace the existing entry name if rclone may take it for absent. rclone does not retry the status.
func (e *exchange) checkLastLookup(name string) error {
	if cause, isFound := e.failedLookups.Get(e.getLookupKey(name)); isFound {
		return newStatusError(http.StatusConflict, "%q exists, and rclone must list it before replacing it, because its last lookup failed: %v", name, cause)
	}
	return nil
}
