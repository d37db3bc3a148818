package dav

// rclone takes two spellings of a name on any WebDAV server for two files. On a volume that ignores case, it would replace
// one source's upload with another's, or delete a file as the duplicate of itself.

import "net/http"

// checkRcloneSpelling refuses a request of rclone that reaches an entry by another spelling than the stored one.
func (e *exchange) checkRcloneSpelling() error {
	if !e.isFromRclone() {
		return nil
	}
	names := []string{e.path}
	if e.destination != "" && !e.isSpellingChange() {
		names = append(names, e.destination)
	}
	for _, name := range names {
		volume, routed := e.volume.routePath(name)
		stored, err := volume.FindOtherSpelling(e.ctx, routed)
		if stored != "" {
			return newStatusError(http.StatusForbidden, "%q has a name that is stored as %q; the volume ignores case, but rclone does not, so use that spelling or rename it with blindfs mv", name, stored)
		}
		if err != nil && !isMissing(err) {
			return err
		}
	}
	return nil
}
