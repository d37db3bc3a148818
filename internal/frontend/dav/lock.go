package dav

import (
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
		refreshed, err := e.locks.refresh(e.path, e.listTokens(), time.Now().Add(timeout))
		if err != nil {
			return err
		}
		return e.writeLock(http.StatusOK, refreshed)
	}
	added, err := e.parseLock(body)
	if err != nil {
		return err
	}
	end, err := e.mutations.waitUntilExclusive(e.ctx, added.scope)
	if err != nil {
		return err
	}
	defer end()
	if err := e.checkPreconditions(); err != nil {
		return err
	}
	added.expiry = time.Now().Add(timeout)
	if err := e.locks.add(added); err != nil {
		return err
	}
	status := http.StatusOK
	if _, err = e.volume.Stat(e.ctx, e.path); isMissing(err) {
		status, err = http.StatusCreated, e.createEmptyFile()
	}
	if err != nil {
		e.locks.removeToken(e.path, added.token)
		return err
	}
	e.response.Header().Set("Lock-Token", "<"+added.token+">")
	return e.writeLock(status, added)
}

func (e *exchange) parseLock(body *element) (parsed lock, err error) {
	id := make([]byte, 16)
	_, _ = rand.Read(id)
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80 // a UUID of version 4
	parsed.root, parsed.token = e.path, fmt.Sprintf("opaquelocktoken:%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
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
	return e.writeXML(status, `<D:prop xmlns:D="DAV:"><D:lockdiscovery>`+l.formatXML()+`</D:lockdiscovery></D:prop>`)
}

func (l lock) formatXML() string {
	lockScope, depth := "exclusive", "0"
	if l.isShared {
		lockScope = "shared"
	}
	if l.isRecursive {
		depth = "infinity"
	}
	return fmt.Sprintf(`<D:activelock><D:locktype><D:write/></D:locktype><D:lockscope><D:%s/></D:lockscope><D:depth>%s</D:depth>%s`+
		`<D:timeout>Second-%.0f</D:timeout><D:locktoken><D:href>%s</D:href></D:locktoken><D:lockroot>%s</D:lockroot></D:activelock>`,
		lockScope, depth, l.ownerXML, max(1, time.Until(l.expiry).Seconds()), l.token, formatHref(l.root))
}

func (e *exchange) serveUnlock() error {
	token := strings.Trim(e.request.Header.Get("Lock-Token"), "<> ")
	if token == "" {
		return newStatusError(http.StatusBadRequest, "UNLOCK has no Lock-Token")
	}
	if !e.locks.removeToken(e.path, token) {
		return newStatusError(http.StatusConflict, "%q has no lock with token %q", e.path, token)
	}
	e.response.WriteHeader(http.StatusNoContent)
	return nil
}
