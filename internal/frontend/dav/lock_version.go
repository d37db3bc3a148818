package dav

// Mounts and the SDK ignore WebDAV locks, but a holder saves its file as if nobody else could have written. So a lock on
// a file records the file's ETag, and its token does not replace or remove any other generation.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// formatFileTag returns the ETag of a regular file, and otherwise "".
func formatFileTag(info fs.FileInfo) string {
	if info == nil || !info.Mode().IsRegular() {
		return ""
	}
	return formatTag(getAttributes(info).ID, getAttributes(info).Generation)
}

// checkLockedVersions fails if a file in e.replaced has changed behind a lock whose token the request submits.
// A request that names the current ETag has seen that change.
func (e *exchange) checkLockedVersions() error {
	for _, l := range e.locks {
		name := l.root
		if l.hardLink != "" && e.request.Method == http.MethodPut {
			name = l.hardLink
		}
		if l.tag == "" || !slices.Contains(e.listTokens(), l.token) || !slices.ContainsFunc(e.replaced, func(s scope) bool { return s.containsSpelling(l.folding, name) }) {
			continue
		}
		if index := slices.IndexFunc(e.replaced, func(s scope) bool { return l.folding.AreEqual(s.root, name) }); index >= 0 {
			name = e.replaced[index].root // e.observed is indexed by the spelling of the request.
		}
		info, err := e.observeFile(name)
		if err != nil && !isMissing(err) {
			return err
		}
		if tag := formatFileTag(info); tag != "" && tag != l.tag && !e.namesTag(tag) {
			return newStatusError(http.StatusPreconditionFailed, "%q has ETag %s, expected %s: a client outside WebDAV has changed it during the lock; lock and read it again", name, tag, l.tag)
		}
	}
	err := e.checkDirectoryVersions()
	e.outdatedTokens = nil
	for _, l := range e.locks {
		if !slices.Contains(e.listTokens(), l.token) && (l.isOutdated(e.observed) || l.isOutdated(e.replacedFiles)) {
			e.outdatedTokens = append(e.outdatedTokens, l.token)
		}
	}
	return err
}

// isOutdated reports whether l covers one of files and has not recorded its state. A missing file is nil.
func (l lock) isOutdated(files map[string]fs.FileInfo) bool {
	for name, info := range files {
		tag := formatFileTag(info)
		if l.tag != "" && l.tag != tag && (l.hasRoot(name) || l.hasHardLink(name)) {
			return true
		}
		if _, isRecorded := l.versions[computeShortDigest(l.folding.Fold(name))]; l.recordsPath(name) && (isRecorded || tag != "") && !l.hasRecordedTag(name, tag) {
			return true
		}
	}
	return false
}

// namesTag reports whether a condition of the request has tag.
func (e *exchange) namesTag(tag string) bool {
	return strings.Contains(strings.Join(slices.Concat(e.request.Header.Values("If-Match"), e.request.Header.Values("If")), ","), tag)
}

// listFileTokens returns the tokens of the locks that record the ETag of name, under that path or another hard link.
func (e *exchange) listFileTokens(name string) (tokens []string) {
	for _, l := range e.locks {
		if l.hasRoot(name) || l.hasHardLink(name) && l.tag != "" || l.recordsPath(name) {
			tokens = append(tokens, l.token)
		}
	}
	return tokens
}

// ignoreCancellationIfLocked lets a change of name outlast its connection, until restore is called. Without the record that follows
// its commit, the holder's next save would fail.
func (e *exchange) ignoreCancellationIfLocked(name string) (restore func()) {
	previous := e.ctx
	if len(e.listFileTokens(name)) > 0 {
		e.ctx = context.WithoutCancel(previous)
	}
	return func() { e.ctx = previous }
}

// recordLockedVersions sets the ETags in the locks on name. written has, by path, what the request has put there and
// below. A later Stat would not do, because it could include another client's write.
func (e *exchange) recordLockedVersions(name string, written map[string]fs.FileInfo) error {
	tokens := e.listFileTokens(name)
	if len(tokens) == 0 {
		return nil
	}
	err := e.updateLocks(func(table *lockTable) error {
		for index, l := range *table {
			switch {
			case !slices.Contains(tokens, l.token), slices.Contains(e.outdatedTokens, l.token):
			case l.versions == nil:
				(*table)[index].tag = formatFileTag(written[name])
			default:
				if vfs.SameFile(e.observed[name], written[name]) {
					l.versions.advanceHardLinks(e.observed[name], written[name])
				}
				maxCount := min(maxRecordedFiles, len(l.versions)+table.countFreeRecords())
				for writtenPath, info := range written {
					l.versions.recordFile(l.folding.Fold(writtenPath), info, maxCount)
				}
			}
		}
		return nil
	})
	if errors.Is(err, errcode.TooLarge) {
		return nil // The change has applied. A missing record only fails the next one.
	}
	return err
}

// recordOverwrite is recordLockedVersions after body was written in place. It records nothing if the file has changed again.
func (e *exchange) recordOverwrite(body []byte) error {
	if len(e.listFileTokens(e.path)) == 0 {
		return nil
	}
	info, err := e.volume.Stat(e.ctx, e.path)
	digest, expected := sha256.New(), sha256.Sum256(body)
	if err == nil {
		_, err = e.volume.Get(e.ctx, e.path, digest)
	}
	if err == nil && bytes.Equal(digest.Sum(nil), expected[:]) {
		return e.recordLockedVersions(e.path, map[string]fs.FileInfo{e.path: info})
	}
	if isMissing(err) {
		return nil
	}
	return err
}

// putFile is Volume.Put. It replaces a locked file only in the generation that checkPreconditions has seen.
// A PUT keeps the user attributes of the replaced file.
func (e *exchange) putFile(name string, reader io.Reader, options vfs.PutOptions) (err error) {
	if len(e.locks) > 0 && !options.NoReplace {
		if name, err = e.resolvePath(name); err != nil {
			return err
		}
	}
	inheritedPrefix := ""
	if e.request.Method == http.MethodPut {
		inheritedPrefix = userAttributePrefix
	}
	if len(e.listFileTokens(name)) == 0 {
		return e.volume.PutInheritingAttributes(e.ctx, name, reader, options, inheritedPrefix)
	}
	defer e.ignoreCancellationIfLocked(name)()
	expected, isObserved := e.observed[name]
	if !isObserved {
		if expected, err = e.volume.Stat(e.ctx, name); err != nil && !isMissing(err) {
			return err
		}
	}
	written, err := e.volume.PutIfUnchanged(e.ctx, name, reader, options, inheritedPrefix, expected)
	if err != nil {
		return err
	}
	return e.recordLockedVersions(name, map[string]fs.FileInfo{name: written})
}
