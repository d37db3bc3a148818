package dav

import (
	"cmp"
	"context"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"golang.org/x/net/webdav"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/format"
)

// checkPreconditions evaluates If-Match and If-None-Match, which package webdav ignores on mutations.
func (f *fileSystem) checkPreconditions(ctx context.Context) error {
	required, excluded := f.request.Header.Values("If-Match"), f.request.Header.Values("If-None-Match")
	if len(required) == 0 && len(excluded) == 0 {
		return nil
	}
	tag, err := f.getTag(ctx, f.request.URL.Path)
	if err != nil {
		return err
	}
	if len(required) > 0 && !containsTag(required, tag, "") || containsTag(excluded, tag, "W/") {
		return newStatusError(http.StatusPreconditionFailed, "ETag is %q, which fails If-Match %q or If-None-Match %q", tag, required, excluded)
	}
	return nil
}

// getTag returns the ETag of a file, or "" if it is missing.
func (f *fileSystem) getTag(ctx context.Context, name string) (string, error) {
	info, err := f.volume.Stat(ctx, cleanPath(name))
	if isMissing(err) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return newFileInfo(info).formatTag(), nil
}

// containsTag reports whether the values of a header match tag, which is empty for a missing file.
func containsTag(values []string, tag, ignoredPrefix string) bool {
	for candidate := range strings.SplitSeq(strings.Join(values, ","), ",") {
		if candidate = strings.TrimSpace(candidate); tag != "" && (candidate == "*" || strings.TrimPrefix(candidate, ignoredPrefix) == tag) {
			return true
		}
	}
	return false
}

// checkDestination runs before a COPY or MOVE. Package webdav removes the destination first, even if
// the source is missing or lies within it.
func (f *fileSystem) checkDestination(ctx context.Context) error {
	destinationURL, err := url.Parse(f.request.Header.Get("Destination"))
	if err != nil || destinationURL.Path == "" {
		return newStatusError(http.StatusBadRequest, "Destination is %q, expected a URL with a path", f.request.Header.Get("Destination"))
	}
	sourcePath, destinationPath := cleanPath(f.request.URL.Path), cleanPath(destinationURL.Path)
	source, err := f.volume.Stat(ctx, sourcePath)
	if isMissing(err) {
		return newStatusError(http.StatusNotFound, "%v", err)
	} else if err != nil {
		return err
	}
	destination, err := f.volume.Stat(ctx, destinationPath)
	if err == nil {
		f.replacesAtomically = !source.IsDir() && !destination.IsDir()
		err = f.checkOutside(ctx, sourcePath, destination)
	}
	if err == nil || isMissing(err) {
		err = f.checkOutside(ctx, destinationPath, source)
	}
	return err
}

// checkOutside fails if name is the file that excluded describes, or lies below it. It compares IDs,
// because symbolic links give a directory several paths.
func (f *fileSystem) checkOutside(ctx context.Context, name string, excluded fs.FileInfo) error {
	// The first walk starts at what name resolves to, and the second at the directory with its entry.
	for _, start := range []string{name, path.Dir(name)} {
		for ancestor := start; ; ancestor += "/.." {
			info, err := f.volume.Stat(ctx, ancestor)
			if isMissing(err) {
				break
			} else if err != nil {
				return err
			}
			if getID(info) == getID(excluded) {
				return newStatusError(http.StatusForbidden, "source and destination overlap at %q", name)
			}
			if getID(info) == format.RootID {
				break
			}
		}
	}
	return nil
}

func getID(info fs.FileInfo) format.FileID { return info.Sys().(*blindfs.Attributes).ID }

// taggedLockSystem evaluates the ETags in an If header, which the locks of package webdav ignore.
type taggedLockSystem struct {
	webdav.LockSystem
	files *fileSystem
}

func (s taggedLockSystem) Confirm(now time.Time, name, otherName string, conditions ...webdav.Condition) (release func(), err error) {
	for _, condition := range conditions {
		if condition.ETag == "" {
			continue
		}
		// name is empty for an untagged list of a COPY, which applies to the request's URL.
		tag, err := s.files.getTag(s.files.request.Context(), cmp.Or(name, s.files.request.URL.Path))
		if err != nil {
			return nil, s.files.translateError(err)
		}
		if (tag == condition.ETag) == condition.Not {
			return nil, webdav.ErrConfirmationFailed
		}
	}
	return s.LockSystem.Confirm(now, name, otherName, conditions...)
}
