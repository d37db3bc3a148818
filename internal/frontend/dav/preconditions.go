package dav

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func getAttributes(info fs.FileInfo) *vfs.Attributes { return info.Sys().(*vfs.Attributes) }

// formatTag returns a strong ETag. It includes the ID, because a replacement has its own generations.
func formatTag(id [16]byte, generation uint64) string { return fmt.Sprintf(`"%x-%d"`, id, generation) }

// observeFile is Stat for a precondition.
func (e *exchange) observeFile(name string) (fs.FileInfo, error) {
	info, err := e.volume.Stat(e.ctx, name)
	if _, isObserved := e.observed[name]; !isObserved {
		e.observed[name] = info
	}
	return info, err
}

// changeIfUnchanged runs change, which is conditional on e.observed. If a file has changed, the
// preconditions may still hold, so it evaluates them and tries again.
func (e *exchange) changeIfUnchanged(change func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		if err := change(); !errors.Is(err, errcode.Conflict) {
			return err
		}
		if err := e.checkPreconditions(); err != nil {
			return err
		}
		if attemptCount == maxConditionalAttempts {
			return errFileKeepsChanging
		}
	}
}

// errFileKeepsChanging is not a 412, because each evaluation of the preconditions has found them true.
var errFileKeepsChanging = newStatusError(http.StatusServiceUnavailable, "the file has changed during each of %d attempts; repeat the request", maxConditionalAttempts)

// fetchTag returns the ETag of a file, or "" if it is missing.
func (e *exchange) fetchTag(name string) (string, error) {
	info, err := e.observeFile(name)
	if isMissing(err) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return formatTag(getAttributes(info).ID, getAttributes(info).Generation), nil
}

// beginMutation waits until no other mutation overlaps the request's, and then checks its
// preconditions and that it has the tokens of the locks there. The caller calls end when it is done.
func (e *exchange) beginMutation() (end func(), err error) {
	if err := e.checkRcloneOutputPath(); err != nil {
		return nil, err
	}
	changed, end, err := e.acquireTarget()
	if err != nil {
		return nil, err
	}
	if e.request.Method != "PROPPATCH" {
		e.replaced = changed
	}
	err = cmp.Or(e.checkRcloneSpelling(), e.checkPreconditions())
	for _, s := range changed {
		err = cmp.Or(err, e.locks.checkTokens(s, e.listTokens()), e.checkMemberLocks(s))
	}
	if err != nil {
		end()
		return nil, err
	}
	return end, nil
}

// checkMemberLocks fails if changed has members of a locked tree, and the request has no token of depth infinity for them.
func (e *exchange) checkMemberLocks(changed scope) error {
	if !changed.isRecursive {
		return nil
	}
	var recursiveLocks lockTable = slices.DeleteFunc(e.locks.listOverlapping(changed), func(l lock) bool { return !l.isRecursive })
	for _, l := range recursiveLocks {
		name := l.root
		if l.contains(changed.root) {
			name = changed.root
		}
		if tokenError := recursiveLocks.checkTokens(scope{root: name}, e.listTokens()); tokenError != nil {
			if info, err := e.volume.Lstat(e.ctx, name); info == nil && !isMissing(err) {
				return err
			} else if info != nil && info.IsDir() {
				return tokenError
			}
		}
	}
	return nil
}

// checkParentLocks runs before name is added to its directory or removed from it.
func (e *exchange) checkParentLocks(name string) error {
	return e.locks.checkTokens(scope{root: path.Dir(name)}, e.listTokens())
}

// listTokens returns the lock tokens that the request submits.
func (e *exchange) listTokens() (tokens []string) {
	for _, list := range e.conditionLists {
		for _, c := range list.conditions {
			if !c.isTag {
				tokens = append(tokens, c.value)
			}
		}
	}
	return tokens
}

// hasVersionCondition reports whether a precondition depends on an ETag or a modification time.
func (e *exchange) hasVersionCondition() bool {
	hasHeader := func(name string) bool { return e.request.Header.Get(name) != "" }
	hasTag := func(list conditionList) bool {
		return slices.ContainsFunc(list.conditions, func(c condition) bool { return c.isTag })
	}
	return slices.ContainsFunc([]string{"If-Match", "If-None-Match", "If-Unmodified-Since"}, hasHeader) || slices.ContainsFunc(e.conditionLists, hasTag)
}

// checkPreconditions evaluates the ETags of locks, If, If-Match, If-None-Match and If-Unmodified-Since.
func (e *exchange) checkPreconditions() error {
	e.observed = vfs.Preconditions{}
	if err := e.checkLockedVersions(); err != nil {
		return err
	}
	if err := e.checkIfHeader(); err != nil {
		return err
	}
	required, excluded := e.request.Header.Values("If-Match"), e.request.Header.Values("If-None-Match")
	if limit, err := http.ParseTime(e.request.Header.Get("If-Unmodified-Since")); err == nil && len(required) == 0 {
		if info, err := e.observeFile(e.path); err != nil && !isMissing(err) {
			return err
		} else if err == nil && info.ModTime().Unix() > limit.Unix() {
			return newStatusError(http.StatusPreconditionFailed, "the modification time is %v, after If-Unmodified-Since %v", info.ModTime(), limit)
		}
	}
	if len(required) == 0 && len(excluded) == 0 {
		return nil
	}
	_, isObserved := e.observed[e.path]
	tag, err := e.fetchTag(e.path)
	if err != nil {
		return err
	}
	if !isObserved && len(excluded) == 0 && slices.Equal(required, []string{"*"}) {
		delete(e.observed, e.path) // Any generation matches, so a file that keeps changing must not fail the request.
	}
	if len(required) > 0 && !containsTag(required, tag, "") || containsTag(excluded, tag, "W/") {
		return newStatusError(http.StatusPreconditionFailed, "ETag is %q, which fails If-Match %q or If-None-Match %q", tag, required, excluded)
	}
	return nil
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

// checkIfHeader fails unless the If header is absent or all conditions of one of its lists hold.
func (e *exchange) checkIfHeader() error {
	for _, list := range e.conditionLists {
		if isTrue, err := e.evaluateList(list); isTrue || err != nil {
			return err
		}
	}
	if len(e.conditionLists) > 0 {
		return newStatusError(http.StatusPreconditionFailed, "no list of If %q holds", e.request.Header.Get("If"))
	}
	return nil
}

func (e *exchange) evaluateList(list conditionList) (bool, error) {
	name := cmp.Or(list.path, e.path)
	locks, err := e.listLocks(name)
	if err != nil {
		return false, err
	}
	if list.path == "" && e.destination != "" { // A client may omit the URL for the destination's token.
		destinationLocks, err := e.listLocks(e.destination)
		if err != nil {
			return false, err
		}
		locks = append(locks, destinationLocks...)
	}
	for _, c := range list.conditions {
		matches := slices.ContainsFunc(locks, func(l lock) bool { return l.token == c.value })
		if c.isTag {
			tag, err := e.fetchTag(name)
			if err != nil {
				return false, err
			}
			matches = tag == c.value
		}
		if matches == c.isNegated {
			return false, nil
		}
	}
	return true, nil
}
