package dav

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/client/namespace"
)

// Each lock is an extended attribute of the volume's root, named by this prefix and its token. So it is
// encrypted, every server of the volume sees it, and it outlasts the suspension or restart of a server.
const lockAttributePrefix = namespace.WebDAVLockPrefix

// storedLock is the JSON value of a lock's attribute.
type storedLock struct {
	// Root is not a string, which JSON would force into UTF-8.
	Root        []byte `json:"root"`
	IsRecursive bool   `json:"recursive,omitempty"`
	IsShared    bool   `json:"shared,omitempty"`
	OwnerXML    []byte `json:"owner,omitempty"`
	ExpiryMs    int64  `json:"expiry"`
	// ServiceExpiryNs overrides ExpiryMs.
	ServiceExpiryNs int64  `json:"service_expiry,omitempty"`
	Tag             string `json:"tag,omitempty"`
	Versions        []byte `json:"versions,omitzero"`
	// RequestPath is omitted if it equals Root.
	RequestPath []byte `json:"path,omitempty"`
}

// decodeLocks returns the locks in attributes, expired ones included. It skips a malformed value, which
// would otherwise make the volume read-only for good.
func decodeLocks(attributes map[string][]byte) (table lockTable) {
	for _, name := range slices.Sorted(maps.Keys(attributes)) {
		var stored storedLock
		if token, isLock := strings.CutPrefix(name, lockAttributePrefix); isLock && json.Unmarshal(attributes[name], &stored) == nil {
			table = append(table, lock{
				scope: scope{string(stored.Root), stored.IsRecursive}, requestPath: cmp.Or(string(stored.RequestPath), string(stored.Root)),
				token: token, isShared: stored.IsShared, ownerXML: string(stored.OwnerXML), tag: stored.Tag, versions: decodeFileVersions(stored.Versions),
				lockExpiry: lockExpiry{time.Duration(stored.ServiceExpiryNs), time.UnixMilli(stored.ExpiryMs)},
			})
		}
	}
	return table
}

// encodeLocks replaces the locks in attributes with those of table.
func encodeLocks(attributes map[string][]byte, table lockTable) error {
	maps.DeleteFunc(attributes, namespace.IsWebDAVLock)
	for _, l := range table {
		stored := storedLock{Root: []byte(l.root), IsRecursive: l.isRecursive, IsShared: l.isShared, OwnerXML: []byte(l.ownerXML), ExpiryMs: l.expiry.UnixMilli()}
		stored.ServiceExpiryNs, stored.Tag, stored.Versions = int64(l.serviceExpiry), l.tag, encodeFileVersions(l.versions)
		if l.requestPath != l.root {
			stored.RequestPath = []byte(l.requestPath)
		}
		value, err := json.Marshal(stored)
		if err != nil {
			return err
		}
		attributes[lockAttributePrefix+l.token] = value
	}
	return nil
}

// loadServiceTime sets e.serviceTime.
func (e *exchange) loadServiceTime() (err error) {
	e.serviceTime, err = e.volume.GetServiceTime(e.ctx)
	return err
}

// computeExpiry returns the end of a lock that lasts for timeout from now on.
func (e *exchange) computeExpiry(timeout time.Duration) lockExpiry {
	return lockExpiry{expiry: time.Now().Add(timeout), serviceExpiry: e.serviceTime + timeout}
}

// removeExpired returns the locks of table that have not expired at e.serviceTime, with their expiry by this server's clock
// and the volume's folding.
func (e *exchange) removeExpired(table lockTable) lockTable {
	for index, l := range table {
		if table[index].folding = e.volume.GetNameFolding(); l.serviceExpiry == 0 {
			continue
		}
		table[index].expiry = time.Now().Add(l.serviceExpiry - e.serviceTime)
		if l.serviceExpiry-e.serviceTime > 2*maxLockTimeout { // The volume was restored from another cluster's backup.
			table[index].expiry = time.Time{}
		}
	}
	return slices.DeleteFunc(table, lock.isExpired)
}

// loadLocks sets e.locks to the volume's unexpired locks, and reports whether it has left any out.
func (e *exchange) loadLocks() (hasExpired bool, err error) {
	attributes, err := e.volume.ExtendedAttributes(e.ctx, "/")
	stored := decodeLocks(attributes)
	if len(stored) > 0 {
		if err := e.loadServiceTime(); err != nil {
			return false, err
		}
	}
	e.locks = e.removeExpired(stored)
	return len(e.locks) < len(stored), err
}

// loadLocksForMutation is loadLocks, but deletes the expired locks. The service time can step back, and no server may
// refresh or accept a lock that another one has ignored.
func (e *exchange) loadLocksForMutation() error {
	if hasExpired, err := e.loadLocks(); !hasExpired {
		return err
	}
	return e.updateLocks(func(*lockTable) error { return nil })
}

// updateLocks atomically applies update to the volume's unexpired locks, and sets e.locks. It may call
// update several times.
func (e *exchange) updateLocks(update func(*lockTable) error) error {
	if err := e.loadServiceTime(); err != nil {
		return err
	}
	return e.volume.UpdateExtendedAttributes(e.ctx, "/", func(attributes map[string][]byte) error {
		e.locks = e.removeExpired(decodeLocks(attributes))
		if err := update(&e.locks); err != nil {
			return err
		}
		return encodeLocks(attributes, e.locks)
	})
}

// removeLocksBelow ends the locks on the paths below name, which a mutation has removed, and with
// includesName those on name itself.
func (e *exchange) removeLocksBelow(name string, includesName bool) error {
	folding := e.volume.GetNameFolding()
	isPathRemoved := func(locked string) bool {
		return scope{name, true}.containsSpelling(folding, locked) && (includesName || !folding.AreEqual(locked, name))
	}
	isRemoved := func(l lock) bool { return isPathRemoved(l.root) || isPathRemoved(l.requestPath) }
	if !slices.ContainsFunc(e.locks, isRemoved) && len(e.replacedFiles) == 0 {
		return nil
	}
	return e.updateLocks(func(table *lockTable) error {
		*table = slices.DeleteFunc(*table, isRemoved)
		e.deleteFileVersions(*table, name)
		return nil
	})
}
