package dav

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

const maxLockCount = 4096

// lock is a WebDAV write lock.
type lock struct {
	scope
	token    string
	isShared bool
	ownerXML string
	expiry   time.Time
}

// lockTable holds the locks of one server. Mutations respect them, and other blindfs clients do not.
type lockTable struct {
	mutex sync.Mutex
	locks []lock
}

// lockAndExpire locks the mutex and drops the expired locks.
func (t *lockTable) lockAndExpire() {
	t.mutex.Lock()
	now := time.Now()
	t.locks = slices.DeleteFunc(t.locks, func(l lock) bool { return now.After(l.expiry) })
}

func (t *lockTable) add(added lock) error {
	t.lockAndExpire()
	defer t.mutex.Unlock()
	for _, l := range t.locks {
		if l.overlaps(added.scope) && (!l.isShared || !added.isShared) {
			return newStatusError(http.StatusLocked, "%q is locked", l.root)
		}
	}
	if len(t.locks) >= maxLockCount {
		return newStatusError(http.StatusInsufficientStorage, "the server holds its limit of %d locks", maxLockCount)
	}
	t.locks = append(t.locks, added)
	return nil
}

// refresh sets the expiry of a lock on name that has one of tokens.
func (t *lockTable) refresh(name string, tokens []string, expiry time.Time) (lock, error) {
	t.lockAndExpire()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.locks, func(l lock) bool { return l.contains(name) && slices.Contains(tokens, l.token) })
	if index < 0 {
		return lock{}, newStatusError(http.StatusPreconditionFailed, "If has no token of a lock on %q", name)
	}
	t.locks[index].expiry = expiry
	return t.locks[index], nil
}

// removeFunc removes the locks that match, and reports whether there were any.
func (t *lockTable) removeFunc(matches func(lock) bool) bool {
	t.lockAndExpire()
	defer t.mutex.Unlock()
	oldCount := len(t.locks)
	t.locks = slices.DeleteFunc(t.locks, matches)
	return len(t.locks) < oldCount
}

func (t *lockTable) removeToken(name, token string) bool {
	return t.removeFunc(func(l lock) bool { return l.token == token && l.contains(name) })
}

func (t *lockTable) removeWithin(name string) {
	t.removeFunc(func(l lock) bool { return scope{name, true}.contains(l.root) })
}

func (t *lockTable) removeBelow(name string) {
	t.removeFunc(func(l lock) bool { return l.root != name && scope{name, true}.contains(l.root) })
}

func (t *lockTable) listOverlapping(s scope) (overlapping []lock) {
	t.lockAndExpire()
	defer t.mutex.Unlock()
	for _, l := range t.locks {
		if l.overlaps(s) {
			overlapping = append(overlapping, l)
		}
	}
	return overlapping
}

// checkTokens fails unless every locked path in changed has a lock with one of tokens.
func (t *lockTable) checkTokens(changed scope, tokens []string) error {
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
