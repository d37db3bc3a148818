package dav

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func (e *exchange) serveMkcol() error {
	if byteCount, _ := e.request.Body.Read(make([]byte, 1)); byteCount > 0 {
		return newStatusError(http.StatusUnsupportedMediaType, "MKCOL has a body, expected none")
	}
	end, err := e.beginMutation()
	if err != nil {
		return err
	}
	defer end()
	if err := e.checkParentLocks(e.path); err != nil {
		return err
	}
	if err := e.volume.Mkdir(e.ctx, e.path, 0o755); errors.Is(err, fs.ErrExist) {
		return newStatusError(http.StatusMethodNotAllowed, "%v", err)
	} else if err != nil {
		return translateCreationError(err)
	}
	e.response.WriteHeader(http.StatusCreated)
	return nil
}

func (e *exchange) serveDelete() error {
	e.expectsEmptyDirectory = e.isFromRclone() && e.emptyListings.Contains(e.path)
	if depth := e.request.Header.Get("Depth"); depth != "" && !strings.EqualFold(depth, "infinity") {
		if info, err := e.volume.Lstat(e.ctx, e.path); err != nil {
			return err
		} else if info.IsDir() {
			return newStatusError(http.StatusBadRequest, "Depth is %q, expected infinity for a directory", depth)
		}
	}
	end, err := e.beginMutation()
	if err != nil {
		return err
	}
	defer end()
	// By now, a PUT that arrived at the same moment is on record.
	if err := cmp.Or(e.checkRcloneCleanup(), e.checkRcloneDeletionPath()); err != nil {
		return err
	}
	if err := e.checkParentLocks(e.path); err != nil {
		return err
	}
	if err := e.changeIfUnchanged(e.removeResource); err != nil {
		return err
	}
	e.removeUploadRecords(e.path)
	if err := e.removeLocksBelow(e.path, true); err != nil {
		return err
	}
	e.response.WriteHeader(http.StatusNoContent)
	return nil
}

func (e *exchange) removeResource() error {
	info, err := e.volume.Lstat(e.ctx, e.path)
	if info == nil { // A file whose contents are lost has both an info and an error.
		return err
	}
	if !info.IsDir() && strings.HasSuffix(e.request.URL.Path, "/") {
		return newStatusError(http.StatusConflict, "the path ends in a slash, but %q is not a collection", e.path)
	}
	if observed := e.observed[e.path]; info.IsDir() && (observed == nil || vfs.SameFile(observed, info)) {
		if e.expectsEmptyDirectory {
			return e.removeEmptyDirectory()
		}
		return e.volume.RemoveAll(e.ctx, e.path)
	}
	return e.volume.RemoveIfUnchanged(e.ctx, e.path, e.observed)
}

// parseDepth returns whether the Depth header is infinity, which is its default, rather than 0.
func (e *exchange) parseDepth() (isRecursive bool, err error) {
	depth := strings.ToLower(e.request.Header.Get("Depth"))
	if depth != "" && depth != "0" && depth != "infinity" {
		return false, newStatusError(http.StatusBadRequest, "Depth is %q, expected 0 or infinity", depth)
	}
	return depth != "0", nil
}

// parseDestination sets e.destination, and returns whether the request may overwrite it.
func (e *exchange) parseDestination() (mayOverwrite bool, err error) {
	text, overwrite := e.request.Header.Get("Destination"), strings.ToUpper(e.request.Header.Get("Overwrite"))
	destination, err := url.Parse(text)
	switch {
	case err != nil || !strings.HasPrefix(destination.Path, "/") || strings.ContainsAny(text, "?#"):
		return false, newStatusError(http.StatusBadRequest, "Destination is %q, expected a URL with a path and neither query nor fragment", text)
	case destination.Host != "" && !strings.EqualFold(destination.Host, e.request.Host):
		return false, newStatusError(http.StatusBadGateway, "the host of Destination is %q, expected %q", destination.Host, e.request.Host)
	case overwrite != "" && overwrite != "T" && overwrite != "F":
		return false, newStatusError(http.StatusBadRequest, "Overwrite is %q, expected T or F", overwrite)
	}
	var isInVolume bool
	if e.destination, isInVolume = e.removePrefix(cleanPath(destination.Path)); !isInVolume {
		return false, newStatusError(http.StatusBadGateway, "Destination %q is outside the volume %q; download and upload the files, or use 'blindfs cp' or 'blindfs mv'", destination.Path, e.prefix)
	}
	if e.volume.root == snapshotsPath || e.volume.snapshot != nil && e.destination == "/" {
		return false, newStatusError(http.StatusForbidden, "%q cannot be copied to %q", e.path, e.destination)
	}
	return overwrite != "F", e.checkLive(e.destination)
}

func (e *exchange) serveCopyOrMove() error {
	mayOverwrite, err := e.parseDestination()
	if err != nil {
		return err
	}
	isRecursive, err := e.parseDepth()
	if err := cmp.Or(err, e.parseModifyTime()); err != nil {
		return err
	}
	end, err := e.beginMutation()
	if err != nil {
		return err
	}
	defer end()
	isMove := e.request.Method == "MOVE"
	if err = e.checkParentLocks(e.destination); err == nil && isMove {
		err = e.checkParentLocks(e.path)
	}
	if err != nil {
		return err
	}
	source, isCreated, err := e.prepareCopyOrMove(mayOverwrite)
	if err != nil {
		return err
	}
	if isMove {
		if err := e.checkRcloneMoveSource(source); err != nil {
			return err
		}
		defer e.ignoreCancellationIfLocked(e.destination)()
		err = e.changeIfUnchanged(func() error { return e.moveResource(mayOverwrite) })
	} else {
		if err := e.transfers.Acquire(e.ctx, 1); err != nil {
			return err
		}
		defer e.transfers.Release(1)
		err = e.copyTree(source, isRecursive, mayOverwrite)
	}
	if isMissing(err) {
		if parent, parentError := e.volume.Stat(e.ctx, path.Dir(e.destination)); parentError == nil && parent.IsDir() {
			return err // Another client has moved or removed the source.
		}
	}
	if err != nil {
		return translateCreationError(err)
	}
	e.removeUploadRecords(e.destination)
	if isMove {
		e.removeUploadRecords(e.path)
		if err := e.removeLocksBelow(e.path, true); err != nil {
			return err
		}
		if err := e.recordLockedVersions(e.destination, e.listMovedFiles(source)); err != nil {
			return err
		}
	}
	if err := e.applyModifyTime(e.destination); err != nil {
		return err
	}
	e.writeMutationStatus(isCreated)
	return nil
}

// isSpellingChange reports whether the request moves an entry to another spelling of its name. The parents of its
// paths must be resolved.
func (e *exchange) isSpellingChange() bool {
	return e.request.Method == "MOVE" && path.Base(e.path) != path.Base(e.destination) && e.volume.GetNameFolding().AreEqual(e.path, e.destination)
}

func (e *exchange) moveResource(mayOverwrite bool) error {
	if !mayOverwrite && !e.isSpellingChange() {
		if len(e.observed) == 0 {
			return e.volume.RenameNoReplace(e.ctx, e.path, e.destination)
		}
		e.observed[e.destination] = nil
	}
	return e.volume.RenameIfUnchanged(e.ctx, e.path, e.destination, e.observed)
}

// prepareCopyOrMove looks up the source and prepares the destination. Another client's rename between those
// lookups looks like an overlap, so only a persistent overlap is reported.
func (e *exchange) prepareCopyOrMove(mayOverwrite bool) (source fs.FileInfo, isVacant bool, err error) {
	for range maxConditionalAttempts {
		if source, err = e.volume.Stat(e.ctx, e.path); err == nil {
			isVacant, err = e.prepareDestination(source, mayOverwrite)
		}
		if !errors.Is(err, errOverlap) && !errors.Is(err, errcode.NotEmpty) && !errors.Is(err, errcode.Conflict) {
			break
		}
	}
	return source, isVacant, err
}

var errOverlap = newStatusError(http.StatusForbidden, "the source and Destination overlap")

// prepareDestination refuses a destination that overlaps source, and removes one that cannot be
// replaced atomically.
func (e *exchange) prepareDestination(source fs.FileInfo, mayOverwrite bool) (isVacant bool, err error) {
	if e.isSpellingChange() {
		return true, nil
	}
	// This lookup precedes the checks, so that only what they have covered is removed.
	entry, err := e.volume.Lstat(e.ctx, e.destination)
	if isVacant = isMissing(err); err != nil && !isVacant {
		return false, err
	}
	if err := e.checkOutside(e.destination, source); err != nil || isVacant {
		return isVacant, err
	}
	existing := entry
	if entry.Mode().Type() == fs.ModeSymlink {
		existing, err = e.volume.Stat(e.ctx, e.destination)
	}
	if isMissing(err) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	if err := e.checkOutside(e.path, existing); err != nil {
		return false, err
	}
	if !mayOverwrite {
		return false, newStatusError(http.StatusPreconditionFailed, "%q exists and Overwrite is F", e.destination)
	}
	if source.IsDir() || existing.IsDir() {
		if e.isFromRclone() { // It always sends Overwrite: T, but means to replace only a file by a file.
			return false, newStatusError(http.StatusConflict, "%q exists, and rclone may replace only a file by a file", e.destination)
		}
		folding := e.volume.GetNameFolding()
		maps.DeleteFunc(e.observed, func(name string, _ fs.FileInfo) bool {
			return scope{name, true}.fold(folding).overlaps(scope{e.destination, true}.fold(folding))
		})
		if err = e.volume.RemoveAllIfSame(e.ctx, e.destination, entry); err == nil {
			err = e.removeLocksBelow(e.destination, false)
		}
	}
	return false, err
}

// checkOutside fails if name is the file that excluded describes, or lies below it. It compares IDs,
// because symbolic links give a directory several paths.
func (e *exchange) checkOutside(name string, excluded fs.FileInfo) error {
	if e.volume.snapshot != nil {
		return nil // The source cannot change, although it has the IDs of live files.
	}
	// The first walks start at what name resolves to, and the others at the directories on its path.
	visited := map[format.FileID]bool{}
	resolved, err := e.resolvePath(name)
	if err != nil {
		return err
	}
	starts := []string{name, path.Dir(resolved)} // ".." does not lead from a file to its directory.
	for start := name; start != "/"; starts = append(starts, start) {
		start = path.Dir(start)
	}
	for _, start := range starts {
		for ancestor := start; ; ancestor += "/.." {
			info, err := e.volume.Stat(e.ctx, ancestor)
			if isMissing(err) || err == nil && visited[getAttributes(info).ID] {
				break
			} else if err != nil {
				return err
			}
			if vfs.SameFile(info, excluded) {
				return errOverlap
			}
			visited[getAttributes(info).ID] = true
		}
	}
	return nil
}

func (e *exchange) readDirectory(name string) ([]fs.FileInfo, error) {
	entries, err := e.volume.ReadDir(e.ctx, name)
	infos := make([]fs.FileInfo, len(entries))
	for index, entry := range entries {
		infos[index], _ = entry.Info() // A file whose contents are lost stays listed, or a client would delete its own copy.
	}
	return infos, err
}
