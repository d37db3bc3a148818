package dav

import (
	"net/http"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/naming"
)

// lock is a WebDAV write lock.
type lock struct {
	// scope has no symbolic link. requestPath is the path of the LOCK, which the lock protects too.
	scope
	requestPath string
	// hardLink is the current request's path, if that is another link of a file in scope. It is not stored.
	hardLink string
	token    string
	isShared bool
	ownerXML string
	// tag is the ETag of a locked file as of the LOCK or the last WebDAV mutation, and otherwise empty.
	tag string
	// versions is nil unless the lock is on a directory and has depth infinity.
	versions fileVersions
	// folding is that of the volume. It is not stored.
	folding naming.Folding
	lockExpiry
}

// lockExpiry is the end of a lock.
type lockExpiry struct {
	// serviceExpiry is in the cluster's service time. It is 0 if the cluster or the lock's last writer had none.
	serviceExpiry time.Duration
	// expiry is by this server's clock. It follows from serviceExpiry, unless that is 0.
	expiry time.Time
}

func (l lock) contains(name string) bool { return l.overlaps(scope{root: name}) }

func (l lock) overlaps(s scope) bool {
	s = s.fold(l.folding)
	return l.fold(l.folding).overlaps(s) || s.contains(l.folding.Fold(l.requestPath)) || s.root == l.folding.Fold(l.hardLink)
}

func (l lock) hasRoot(name string) bool     { return l.folding.AreEqual(l.root, name) }
func (l lock) hasHardLink(name string) bool { return l.folding.AreEqual(l.hardLink, name) }

func (l lock) isExpired() bool { return time.Now().After(l.expiry) }

// lockTable is a copy of a volume's locks. WebDAV mutations respect them, and other blindfs clients do not.
type lockTable []lock

func (t lockTable) checkCompatible(added lock) error {
	for _, l := range t.listOverlapping(added.scope) {
		if !l.isShared || !added.isShared {
			return newStatusError(http.StatusLocked, "%q is locked", l.root)
		}
	}
	return nil
}

func (t *lockTable) add(added lock) error {
	if err := t.checkCompatible(added); err != nil {
		return err
	}
	if freeCount := t.countFreeRecords(); len(added.versions) > freeCount {
		return newStatusError(http.StatusInsufficientStorage, "the lock on %q would record %d files, but the volume's locks have room for %d more; lock the files, or send Depth: 0",
			added.root, len(added.versions), freeCount)
	}
	*t = append(*t, added)
	return nil
}

// refresh sets the expiry of a lock on name that has one of tokens.
func (t lockTable) refresh(name, resolved string, tokens []string, expiry lockExpiry) (lock, error) {
	index := t.findToken(name, resolved, tokens...)
	if index < 0 {
		return lock{}, newStatusError(http.StatusPreconditionFailed, "If has no token of a lock on %q", name)
	}
	t[index].lockExpiry = expiry
	return t[index], nil
}

func (t *lockTable) removeToken(name, resolved, token string) error {
	index := t.findToken(name, resolved, token)
	if index < 0 {
		return newStatusError(http.StatusConflict, "%q has no lock with token %q", name, token)
	}
	*t = slices.Delete(*t, index, index+1)
	return nil
}

// findToken returns the index of a lock on name or its resolved path that has one of tokens, or -1.
func (t lockTable) findToken(name, resolved string, tokens ...string) int {
	return slices.IndexFunc(t, func(l lock) bool {
		return (l.contains(name) || l.contains(resolved)) && slices.Contains(tokens, l.token)
	})
}

func (t lockTable) listOverlapping(s scope) (overlapping []lock) {
	for _, l := range t {
		if l.overlaps(s) {
			overlapping = append(overlapping, l)
		}
	}
	return overlapping
}

// listContaining returns the locks that contain any of names.
func (t lockTable) listContaining(names ...string) []lock {
	var containing []lock
	for _, l := range t {
		if slices.ContainsFunc(names, l.contains) {
			containing = append(containing, l)
		}
	}
	return containing
}

// checkTokens fails unless every locked path in changed has a lock with one of tokens.
func (t lockTable) checkTokens(changed scope, tokens []string) error {
	locks := t.listOverlapping(changed)
	submitted := slices.DeleteFunc(slices.Clone(locks), func(l lock) bool { return !slices.Contains(tokens, l.token) })
	for _, l := range locks {
		name := l.root
		if l.contains(changed.root) {
			name = changed.root
		}
		if !slices.ContainsFunc(submitted, func(own lock) bool { return own.contains(name) }) {
			return newStatusError(http.StatusLocked, "%q is locked, and If lacks the token", l.root)
		}
	}
	return nil
}
