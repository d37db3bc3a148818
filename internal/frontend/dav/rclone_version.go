package dav

// rclone sends no conditions. It deletes the source of a move, and reads the ranges of a file, on the assumption that the
// file is still the one of its listing. So the server keeps the ETag that it has last reported, and applies it as a condition.

import (
	"errors"
	"io/fs"
	"net/http"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// recordReportedVersion notes that rclone has got info as the description of name.
func (e *exchange) recordReportedVersion(name string, info fs.FileInfo) {
	if e.isFromRclone() {
		e.failedLookups.Remove(e.getLookupKey(name))
		e.reportedTags.Add(name, formatFileTag(info))
		if upload, isFound := e.unverifiedUploads.Peek(name); isFound && upload.hasLookup.Load() {
			upload.mayBeDiscarded.Store(false)
		}
	}
}

// checkReportedVersion fails if rclone has last got another version of e.path than tag.
func (e *exchange) checkReportedVersion(tag string) error {
	if reported, isFound := e.reportedTags.Get(e.path); isFound && reported != tag {
		return newStatusError(http.StatusConflict, "%q has changed since rclone listed it; repeat the command", e.path)
	}
	return nil
}

// checkRcloneRange refuses a part of a changed file to an rclone that has no checksum by which to notice the change.
func (e *exchange) checkRcloneRange(tag string) error {
	if !e.isFromRclone() || !e.omitsChecksums() || e.request.Header.Get("Range") == "" {
		return nil
	}
	return e.checkReportedVersion(tag)
}

// removeReportedVersion removes the file that info describes, unless rclone has got another version.
// It refuses only once, because rclone mount repeats a removal without a listing.
func (e *exchange) removeReportedVersion(info fs.FileInfo) error {
	if err := e.checkReportedVersion(formatFileTag(info)); err != nil {
		e.reportedTags.Remove(e.path)
		return err
	}
	err := e.volume.RemoveIfUnchanged(e.ctx, e.path, blindfs.Preconditions{e.path: info})
	if errors.Is(err, errcode.UnsupportedVersion) { // Conditions need feature level 1.
		return e.volume.Remove(e.ctx, e.path)
	}
	return err
}
