package dav

// Listings omit symbolic links, so rclone takes the name of one, and every name below it, for free. A write there would
// replace a file that rclone has not compared, or that it uploads under another name.

import (
	"cmp"
	"io/fs"
	"net/http"
)

// checkRcloneOutputPath refuses a request of rclone that would create or replace an entry at or through a symbolic link.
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
		return newStatusError(http.StatusForbidden, "%q leads to %q through a symbolic link, which rclone cannot list; use that path, or remove the link with blindfs rm", name, resolved)
	}
	info, err := e.volume.Lstat(e.ctx, name)
	if info == nil && !isMissing(err) { // A file whose contents are lost has both an info and an error.
		return err
	}
	if info != nil && info.Mode().Type() == fs.ModeSymlink {
		return newStatusError(http.StatusForbidden, "%q is a dangling symbolic link, which rclone cannot list; remove it with blindfs rm", name)
	}
	return nil
}
