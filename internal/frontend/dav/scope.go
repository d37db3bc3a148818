package dav

import (
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"path"
	"strings"

	"github.com/blindfs/blindfs/internal/client/naming"
	"github.com/blindfs/blindfs/internal/client/vfs"
)

// scope is a clean path, and everything below it if isRecursive is set.
type scope struct {
	root        string
	isRecursive bool
}

func (s scope) contains(name string) bool {
	rest, ok := strings.CutPrefix(name, s.root)
	return ok && (rest == "" || s.isRecursive && (s.root == "/" || rest[0] == '/'))
}

func (s scope) overlaps(other scope) bool { return s.contains(other.root) || other.contains(s.root) }

// fold returns the scope in which the folded paths of s lie.
func (s scope) fold(folding naming.Folding) scope { return scope{folding.Fold(s.root), s.isRecursive} }

// containsSpelling is contains for any spelling of name.
func (s scope) containsSpelling(folding naming.Folding, name string) bool {
	return s.fold(folding).contains(folding.Fold(name))
}

// listLockRanges returns byte-range locks that conflict with those of other scopes if the scopes overlap.
// A path has one byte for itself and one for its subtree. A scope locks the byte for what it covers
// exclusively, and shares those of the subtrees around it.
func listLockRanges(scopes []scope) []vfs.LockRange {
	var shared, exclusive []vfs.LockRange
	for _, s := range scopes {
		exclusive = append(exclusive, s.getLockRange(vfs.ExclusiveLock))
		for ancestor := s.root; ; ancestor = path.Dir(ancestor) {
			shared = append(shared, scope{ancestor, true}.getLockRange(vfs.SharedLock))
			if ancestor == "/" {
				break
			}
		}
	}
	return append(shared, exclusive...) // A later range replaces an earlier one.
}

// getLockRange hashes s to one byte. A collision only makes a mutation wait.
func (s scope) getLockRange(mode vfs.LockMode) vfs.LockRange {
	digest := sha256.Sum256([]byte(s.root))
	offset := int64(binary.BigEndian.Uint64(digest[:])>>2) * 2
	if s.isRecursive {
		offset++
	}
	return vfs.LockRange{Mode: mode, Offset: offset, Length: 1}
}

func checkPathDepth(name string) error {
	if depth := strings.Count(name, "/"); depth > maxPathDepth {
		return newStatusError(http.StatusRequestURITooLong, "the path has %d components, expected at most %d", depth, maxPathDepth)
	}
	return nil
}

// waitUntilExclusive returns once no mutation through any server of the volume overlaps scopes. None
// starts until end is called, or until this server's session expires, which also fails its mutations.
func (e *exchange) waitUntilExclusive(scopes ...scope) (end func(), err error) {
	var folded []scope
	for _, s := range scopes {
		if err := checkPathDepth(s.root); err != nil {
			return nil, err
		}
		folded = append(folded, s.fold(e.volume.GetNameFolding()))
	}
	root, err := e.volume.Open(e.ctx, "/")
	if err != nil {
		return nil, err
	}
	end = func() { _ = root.Close() } // A release that times out continues in the background.
	if err := root.LockRanges(listLockRanges(folded)...); err != nil {
		end()
		return nil, err
	}
	e.lockedRoot = root
	return end, nil
}

// shareScopes lets mutations within scopes start, which must be some of the last waitUntilExclusive and overlap no other.
// A mutation of a whole scope still waits.
func (e *exchange) shareScopes(scopes ...scope) error {
	var ranges []vfs.LockRange
	for _, s := range scopes {
		ranges = append(ranges, s.fold(e.volume.GetNameFolding()).getLockRange(vfs.SharedLock))
	}
	return e.lockedRoot.LockRanges(ranges...)
}
