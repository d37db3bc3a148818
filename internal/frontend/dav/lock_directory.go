package dav

// A lock of depth infinity on a directory records the ETags of the files below it, as lock_version.go does for one file.
// Its token replaces, moves or removes no file that has another ETag, or none on record.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
)

const (
	// maxRecordedFiles keeps a lock's record within 16 KiB of the 256 KiB that the locks of a volume share.
	maxRecordedFiles = 1024
	// maxVolumeRecordedFiles keeps the records of all locks within half of that, so that files can still be locked.
	maxVolumeRecordedFiles = 8 * maxRecordedFiles
	// maxVisitedEntries bounds the traversal that builds a record.
	maxVisitedEntries = 2 * maxRecordedFiles
	shortDigestSize   = 6
)

type shortDigest [shortDigestSize]byte

func computeShortDigest(text string) shortDigest {
	digest := sha256.Sum256([]byte(text))
	return shortDigest(digest[:])
}

// fileVersions maps the digests of folded paths to those of their ETags.
type fileVersions map[shortDigest]shortDigest

// decodeFileVersions returns nil only for nil.
func decodeFileVersions(encoded []byte) fileVersions {
	if encoded == nil {
		return nil
	}
	versions := fileVersions{}
	for ; len(encoded) >= 2*shortDigestSize; encoded = encoded[2*shortDigestSize:] {
		versions[shortDigest(encoded)] = shortDigest(encoded[shortDigestSize:])
	}
	return versions
}

func encodeFileVersions(versions fileVersions) []byte {
	if versions == nil {
		return nil
	}
	var pairs [][]byte
	for name, tag := range versions {
		pairs = append(pairs, slices.Concat(name[:], tag[:]))
	}
	slices.SortFunc(pairs, bytes.Compare)
	return bytes.Join(pairs, nil)
}

// recordFile adds no path beyond maxCount.
func (v fileVersions) recordFile(name string, info fs.FileInfo, maxCount int) {
	key := computeShortDigest(name)
	if _, isRecorded := v[key]; info.Mode().IsRegular() && (isRecorded || len(v) < maxCount) {
		v[key] = computeShortDigest(formatFileTag(info))
	}
}

// countFreeRecords returns how many more files the locks of t can record.
func (t lockTable) countFreeRecords() int {
	freeCount := maxVolumeRecordedFiles
	for _, l := range t {
		freeCount -= len(l.versions)
	}
	return max(freeCount, 0)
}

// advanceHardLinks records written for every path that has the ETag of previous.
func (v fileVersions) advanceHardLinks(previous, written fs.FileInfo) {
	previousTag := computeShortDigest(formatFileTag(previous))
	for name, tag := range v {
		if tag == previousTag {
			v[name] = computeShortDigest(formatFileTag(written))
		}
	}
}

// recordsPath reports whether name belongs in l.versions.
func (l lock) recordsPath(name string) bool {
	return l.versions != nil && (l.containsSpelling(l.folding, name) || l.hasHardLink(name))
}

func (l lock) hasRecordedTag(name, tag string) bool {
	digest := computeShortDigest(tag)
	return l.versions[computeShortDigest(l.folding.Fold(name))] == digest || l.hasHardLink(name) && slices.Contains(slices.Collect(maps.Values(l.versions)), digest)
}

// visitTree calls visit for each entry of visited, whose root has the attributes root, until it returns an error.
func (e *exchange) visitTree(visited scope, root fs.FileInfo, visit func(name string, info fs.FileInfo) error) error {
	if err := visit(visited.root, root); err != nil || !root.IsDir() || !visited.isRecursive {
		return err
	}
	children, err := e.readDirectory(visited.root)
	if err != nil && !isMissing(err) {
		return err
	}
	for _, child := range children {
		if err := e.visitTree(scope{path.Join(visited.root, child.Name()), true}, child, visit); err != nil {
			return err
		}
	}
	return nil
}

// listRecordableFiles adds the files among the first maxVisitedEntries of the tree at name to files.
func (e *exchange) listRecordableFiles(name string, files map[string]fs.FileInfo) error {
	root, err := e.volume.Lstat(e.ctx, name)
	if root == nil {
		return err
	}
	entryCount := 0
	err = e.visitTree(scope{name, true}, root, func(name string, info fs.FileInfo) error {
		if entryCount++; entryCount > maxVisitedEntries {
			return fs.SkipAll
		}
		if info.Mode().IsRegular() {
			files[name] = info
		}
		return nil
	})
	if errors.Is(err, fs.SkipAll) {
		return nil
	}
	return err
}

// loadFileVersions returns the record of a new lock on the directory e.path.
func (e *exchange) loadFileVersions() (fileVersions, error) {
	versions, files := fileVersions{}, map[string]fs.FileInfo{}
	err := e.listRecordableFiles(e.path, files)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		versions.recordFile(e.volume.GetNameFolding().Fold(name), files[name], maxRecordedFiles)
	}
	return versions, err
}

// checkDirectoryVersions is checkLockedVersions for the locks on directories. It sets e.replacedFiles.
func (e *exchange) checkDirectoryVersions() error {
	e.replacedFiles = map[string]fs.FileInfo{}
	if e.request.Method == "MOVE" && slices.ContainsFunc(e.locks, func(l lock) bool { return l.recordsPath(e.destination) }) {
		if err := e.listRecordableFiles(e.path, e.replacedFiles); err != nil && !isMissing(err) {
			return err
		}
	}
	for _, l := range e.locks {
		if l.versions == nil || !slices.Contains(e.listTokens(), l.token) {
			continue
		}
		for _, replaced := range e.replaced {
			var err error
			if l.containsSpelling(l.folding, replaced.root) || l.hasHardLink(replaced.root) && e.request.Method == http.MethodPut {
				err = e.checkRecordedFiles(l, replaced)
			} else if replaced.containsSpelling(l.folding, l.root) {
				err = e.checkRecordedFiles(l, l.scope)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRecordedFiles fails unless l or the request has the ETag of each file in checked.
func (e *exchange) checkRecordedFiles(l lock, checked scope) error {
	root, err := e.volume.Lstat(e.ctx, checked.root)
	if _, isObserved := e.observed[checked.root]; !isObserved && (isMissing(err) || err == nil && root.Mode().IsRegular()) {
		e.observed[checked.root] = root
	}
	if isMissing(err) {
		return nil
	} else if root == nil { // A file whose contents are lost has both an info and an error.
		return err
	}
	return e.visitTree(checked, root, func(name string, info fs.FileInfo) error {
		tag := formatFileTag(info)
		if tag == "" {
			return nil
		}
		if e.replacedFiles[name] = info; l.hasRecordedTag(name, tag) || e.namesTag(tag) {
			return nil
		}
		return newStatusError(http.StatusPreconditionFailed, "%q has ETag %s, which the lock on %q has not recorded: a client outside WebDAV has written it during the lock, "+
			"or the tree has more than %d files; read it again and send If-Match, or lock the file instead", name, tag, l.root, maxRecordedFiles)
	})
}

// listMovedFiles returns what a MOVE of source has put at e.destination, by path.
func (e *exchange) listMovedFiles(source fs.FileInfo) map[string]fs.FileInfo {
	moved := map[string]fs.FileInfo{e.destination: source}
	for name, info := range e.replacedFiles {
		if suffix, isBelow := strings.CutPrefix(name, e.path+"/"); isBelow {
			moved[path.Join(e.destination, suffix)] = info
		}
	}
	return moved
}

// deleteFileVersions deletes the records of the e.replacedFiles in the tree at removed.
func (e *exchange) deleteFileVersions(table lockTable, removed string) {
	for name := range e.replacedFiles {
		if folding := e.volume.GetNameFolding(); (scope{removed, true}).containsSpelling(folding, name) {
			key := computeShortDigest(folding.Fold(name))
			for _, l := range table {
				if !slices.Contains(e.outdatedTokens, l.token) {
					delete(l.versions, key)
				}
			}
		}
	}
}
