package mount

// An alias (rename_linux.go) is never opened or truncated, because a file must have one page cache and one size
// in the kernel. The mount replies ESTALE, and the kernel repeats the call with a LOOKUP for each component.
// It does that only once, so the repeated lookup must be recognized. See journal/stale-names.md.

import (
	"slices"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"
)

const errStaleName = errnoError(syscall.ESTALE)

// refusalTable has, for each thread, the names of the alias for which its last open got errStaleName.
type refusalTable = lru.Cache[uint32, []entryKey]

// recordRetriedLookup reports whether a lookup follows errStaleName.
func (f *fileSystem) recordRetriedLookup(threadID uint32, key entryKey, isFound bool) bool {
	refusedNames, _ := f.refusals.Peek(threadID)
	isRetry := slices.Contains(refusedNames, key)
	if isRetry && !isFound {
		f.refusals.Remove(threadID)
	}
	return isRetry
}

// refuseAlias precedes an open.
func (f *fileSystem) refuseAlias(threadID uint32, file *node) error {
	f.refusals.Remove(threadID)
	if !file.isAlias {
		return nil
	}
	var refusedNames []entryKey
	for _, d := range f.nodes.listDentries(file) {
		refusedNames = append(refusedNames, d.getKey())
	}
	if alias := file.anonymousEntry.Load(); alias != nil {
		f.waitForRenames(alias)
	}
	f.refusals.Add(threadID, refusedNames)
	return errStaleName
}
