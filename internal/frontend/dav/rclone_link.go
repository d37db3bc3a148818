package dav

// Listings omit symbolic links, so rclone takes the name of one, and every name below it, for free. A write there would
// replace a file that rclone has not compared, or that it uploads under another name.

import (
	"cmp"
	"io/fs"
	"net/http"
)

// checkRcloneOutputPath refuses a request of rclone that would create or replace an entry at or through a symbolic link,
// or replace one that it has failed to look up.
func (e *exchange) checkRcloneOutputPath() error {
	if !e.isFromRclone() || e.destination == "" && e.request.Method != http.MethodPut && e.request.Method != "MKCOL" {
		return nil
	}
	name := cmp.Or(e.destination, e.path)
	resolved, err := e.resolvePath(name)
	if err != nil {
		return err
	}
	if resolved != name {
		return newLinkError(name, resolved)
	}
	info, err := e.volume.Lstat(e.ctx, name)
	if info == nil { // A file whose contents are lost has both an info and an error.
		if isMissing(err) {
			return nil
		}
		return err
	}
	if info.Mode().Type() == fs.ModeSymlink {
		return newStatusError(http.StatusForbidden, "%q is a dangling symbolic link, which rclone cannot list; remove it with blindfs rm", name)
	}
	if info.IsDir() {
		return nil // No request of rclone replaces one.
	}
	return cmp.Or(e.checkLastLookup(name), e.checkRcloneUploadVendor(name))
}

// checkRcloneDeletionPath refuses a DELETE through a symbolic link, because rclone deletes the destination before a MOVE,
// which checkRcloneOutputPath would refuse. The parent of e.path is resolved by now.
func (e *exchange) checkRcloneDeletionPath() error {
	if name := cleanPath(e.request.URL.Path); e.isFromRclone() && name != e.path {
		return newLinkError(name, e.path)
	}
	return nil
}

// checkRcloneMoveSource refuses rclone's MOVE of a symbolic link that leads to the directory source.
func (e *exchange) checkRcloneMoveSource(source fs.FileInfo) error {
	if !e.isFromRclone() || !source.IsDir() {
		return nil
	}
	entry, err := e.volume.Lstat(e.ctx, e.path)
	if err != nil || entry.Mode().Type() != fs.ModeSymlink {
		return err
	}
	return newStatusError(http.StatusForbidden, "%q is a symbolic link, which rclone takes for a directory; move it with blindfs mv", e.path)
}

func newLinkError(name, resolved string) error {
	return newStatusError(http.StatusForbidden, "%q leads to %q through a symbolic link, which rclone cannot list; use that path, or remove the link with blindfs rm", name, resolved)
}
