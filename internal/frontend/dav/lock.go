package dav

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	// maxLockTimeout is also the default. It bounds how long the lock of a crashed client lasts.
	maxLockTimeout = time.Hour
	maxOwnerBytes  = 4 << 10

	supportedLocksXML = `<D:lockentry><D:lockscope><D:exclusive/></D:lockscope><D:locktype><D:write/></D:locktype></D:lockentry>` +
		`<D:lockentry><D:lockscope><D:shared/></D:lockscope><D:locktype><D:write/></D:locktype></D:lockentry>`
)

// parseTimeout returns the first timeout of the header, at most maxLockTimeout.
func parseTimeout(header string) time.Duration {
	first, _, _ := strings.Cut(header, ",")
	seconds, err := strconv.ParseUint(strings.TrimPrefix(strings.TrimSpace(first), "Second-"), 10, 32)
	if err != nil || seconds == 0 {
		return maxLockTimeout
	}
	return min(time.Duration(seconds)*time.Second, maxLockTimeout)
}

func (e *exchange) serveLock() error {
	body, err := e.readBody("lockinfo")
	if err != nil {
		return err
	}
	timeout := parseTimeout(e.request.Header.Get("Timeout"))
	if body == nil {
		return e.refreshLock(timeout)
	}
	added, err := e.parseLock(body)
	if err != nil {
		return err
	}
	_, end, err := e.acquireTarget()
	if err != nil {
		return err
	}
	defer end()
	added.root, added.folding = e.path, e.volume.GetNameFolding()
	status, err := e.prepareLock(&added)
	if err != nil {
		return err
	}
	err = e.updateLocks(func(table *lockTable) error {
		added.lockExpiry = e.computeExpiry(timeout)
		return table.add(added)
	})
	if err != nil {
		return err
	}
	e.response.Header().Set("Lock-Token", "<"+added.token+">")
	return e.writeLock(status, added)
}

// prepareLock checks that added can be granted, creates its file if that is missing, and sets its ETags. It precedes
// the storing of the lock, so that a failure leaves no lock whose token nobody has.
func (e *exchange) prepareLock(added *lock) (status int, err error) {
	if err := cmp.Or(e.checkPreconditions(), e.locks.checkCompatible(*added)); err != nil {
		return 0, err
	}
	status = http.StatusOK
	info, err := e.volume.Stat(e.ctx, e.path)
	if isMissing(err) {
		if status, err = http.StatusCreated, e.createEmptyFile(); err == nil {
			info, err = e.volume.Stat(e.ctx, e.path)
		}
	}
	if added.tag = formatFileTag(info); err == nil && info.IsDir() && added.isRecursive {
		added.versions, err = e.loadFileVersions()
	}
	return status, err
}

func (e *exchange) refreshLock(timeout time.Duration) error {
	resolved, err := e.resolvePath(e.path)
	if err != nil {
		return err
	}
	var refreshed lock
	err = e.updateLocks(func(table *lockTable) (err error) {
		refreshed, err = table.refresh(e.path, resolved, e.listTokens(), e.computeExpiry(timeout))
		return err
	})
	if err != nil {
		return err
	}
	return e.writeLock(http.StatusOK, refreshed)
}

func (e *exchange) parseLock(body *element) (parsed lock, err error) {
	id := make([]byte, 16)
	_, _ = rand.Read(id)
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80 // a UUID of version 4
	parsed.requestPath, parsed.token = e.path, fmt.Sprintf("opaquelocktoken:%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
	parsed.isShared = body.findChild("lockscope").findChild("shared") != nil
	if isExclusive := body.findChild("lockscope").findChild("exclusive") != nil; isExclusive == parsed.isShared || body.findChild("locktype").findChild("write") == nil {
		return lock{}, newStatusError(http.StatusBadRequest, "lockinfo is invalid, expected an exclusive or a shared write lock")
	}
	if owner := body.findChild("owner"); owner != nil {
		if parsed.ownerXML = owner.formatXML(); len(parsed.ownerXML) > maxOwnerBytes {
			return lock{}, newStatusError(http.StatusBadRequest, "owner has %d bytes, expected at most %d", len(parsed.ownerXML), maxOwnerBytes)
		}
	}
	parsed.isRecursive, err = e.parseDepth()
	return parsed, err
}

// createEmptyFile keeps the contents of a file that another client has just created.
func (e *exchange) createEmptyFile() error {
	if err := e.checkParentLocks(e.path); err != nil {
		return err
	}
	file, err := e.volume.OpenFile(e.ctx, e.path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return translateCreationError(err)
	}
	return file.Close()
}

func (e *exchange) writeLock(status int, l lock) error {
	return e.writeXML(status, `<D:prop xmlns:D="DAV:"><D:lockdiscovery>`+l.formatXML(e.prefix)+`</D:lockdiscovery></D:prop>`)
}

func (l lock) formatXML(prefix string) string {
	lockScope, depth := "exclusive", "0"
	if l.isShared {
		lockScope = "shared"
	}
	if l.isRecursive {
		depth = "infinity"
	}
	return fmt.Sprintf(`<D:activelock><D:locktype><D:write/></D:locktype><D:lockscope><D:%s/></D:lockscope><D:depth>%s</D:depth>%s`+
		`<D:timeout>Second-%.0f</D:timeout><D:locktoken><D:href>%s</D:href></D:locktoken><D:lockroot>%s</D:lockroot></D:activelock>`,
		lockScope, depth, l.ownerXML, max(1, time.Until(l.expiry).Seconds()), l.token, formatHref(prefix+l.requestPath))
}

func (e *exchange) serveUnlock() error {
	token := strings.Trim(e.request.Header.Get("Lock-Token"), "<> ")
	if token == "" {
		return newStatusError(http.StatusBadRequest, "UNLOCK has no Lock-Token")
	}
	resolved, err := e.resolvePath(e.path)
	if err != nil {
		return err
	}
	if err := e.updateLocks(func(table *lockTable) error { return table.removeToken(e.path, resolved, token) }); err != nil {
		return err
	}
	e.response.WriteHeader(http.StatusNoContent)
	return nil
}
