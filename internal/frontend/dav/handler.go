// Package dav serves a volume, or all volumes of a device (drive.go), over WebDAV (RFC 4918, classes 1 and 2) to programs on the same machine.
//
// It guarantees that:
//   - A PUT, and a COPY or MOVE of a file onto a file, replace the destination atomically or not at all.
//   - A conditional PUT, DELETE or MOVE of a file never affects a generation that its conditions did not see,
//     whichever client wrote it.
//   - A GET reads one generation, which its ETag names.
//   - Mutations of overlapping paths run one at a time, each together with its preconditions, across all
//     servers of the volume. Locks bind all of those servers too, and every path of a locked file.
//   - The holder of a lock on a file or tree never overwrites or removes a write that another kind of client made
//     during the lock, unless that write arrives while a directory is being removed.
//   - A failure of the cluster is never reported as a missing file or as a shorter listing.
//   - Plaintext stays in memory.
package dav

import (
	"context"
	"crypto/subtle"
	"io/fs"
	"log/slog"
	"net/http"
	"path"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// UserName is the user name of the credential.
const UserName = "blindfs"

const (
	// maxTransferCount bounds memory, because an upload or a copy buffers up to 40 MiB. Further ones wait.
	maxTransferCount = 32
	// maxReadAheadCount bounds the downloads that buffer more than minReadAheadBytes. A download never waits, because
	// its client may feed it to an upload.
	maxReadAheadCount = 32
	// maxRcloneRecords bounds each kind of record that one request of rclone leaves for a later one.
	maxRcloneRecords = 1 << 16
	// maxPathDepth bounds the byte-range locks of one mutation.
	maxPathDepth   = 1024
	allowedMethods = "OPTIONS, GET, HEAD, PUT, DELETE, MKCOL, COPY, MOVE, PROPFIND, PROPPATCH, LOCK, UNLOCK"
)

// server has what the volumes of one listener share.
type server struct {
	password  string
	logger    *slog.Logger
	transfers *semaphore.Weighted
	// readAheadSlots has maxReadAheadCount slots.
	readAheadSlots *semaphore.Weighted
	bodyBudget     bodyBudget
	// routeVolume sets the volume of a request and serves it.
	routeVolume func(*exchange) error
}

// volumeRecords is what the requests for one volume leave for later ones.
type volumeRecords struct {
	cachedCapacity atomic.Pointer[capacityReport]
	// cachedChecksums is by ETag.
	cachedChecksums *lru.Cache[string, checksums]
	// damagedTags has the ETags of the files whose last checksum computation found damage.
	damagedTags   *lru.Cache[string, struct{}]
	failedUploads failedUploads
	// failedLookups has, by getLookupKey, the error of rclone's last lookup of a file that it has not listed since.
	failedLookups *lru.Cache[string, error]
	// emptyListings has, by path, when rclone last saw no entry in a directory.
	emptyListings *lru.Cache[string, time.Time]
	// unverifiedUploads are rclone's, by path.
	unverifiedUploads *lru.Cache[string, *uploadedVersion]
	// refusalTimes has, by path, when the last cleanup of rclone was refused.
	refusalTimes *lru.Cache[string, time.Time]
}

// exchange is one authenticated request and its response.
type exchange struct {
	*server
	*volumeRecords
	// prefix is the path of the volume's root in URLs, without the final slash. No other field includes it.
	prefix string
	// volume is completed by routeRequest.
	volume   routedVolume
	ctx      context.Context
	request  *http.Request
	response http.ResponseWriter
	// path is the request's, cleaned. destination is set for a COPY or MOVE.
	path, destination string
	// copySource is the path from which a COPY reads.
	copySource     string
	conditionLists []conditionList // of the If header
	hasStartedBody bool
	// modifyTime is the one that the request sets, or zero.
	modifyTime time.Time
	// observed has the files on which the last checkPreconditions depended.
	observed vfs.Preconditions
	// replaced has the scopes whose files the request may overwrite, move or remove.
	replaced []scope
	// replacedFiles has, by path, the files in replaced that concern a lock on a directory.
	replacedFiles map[string]fs.FileInfo
	// outdatedTokens has the shared locks of other holders that have missed a write to those files. They keep their ETags.
	outdatedTokens []string
	// lockedRoot holds the byte-range locks of the last waitUntilExclusive.
	lockedRoot *vfs.File
	// hasHardLinks is set if the request changes a file that has several.
	hasHardLinks bool
	// serviceTime is set by updateLocks.
	serviceTime time.Duration
	// capacity is set by loadCapacity.
	capacity *capacityReport
	// locks is set by loadLocks and updateLocks.
	locks lockTable
	// resolvedPath is path without symbolic links. It is set for a PROPFIND that has loaded any lock.
	resolvedPath string
	// ownChecksums are those that a PROPFIND has reported for path.
	ownChecksums *checksums
	// expectsEmptyDirectory is set on the arrival of a DELETE, which can then wait for an upload.
	expectsEmptyDirectory bool
}

// NewHandler returns a handler that serves volume to UserName with password, by Basic authentication.
// Serve it with httpserver.Serve on a loopback address, which refuses DNS rebinding.
func NewHandler(volume *vfs.Volume, password string, logger *slog.Logger) http.Handler {
	records := newVolumeRecords()
	return newServer(password, logger, func(e *exchange) error {
		e.volume.Volume, e.volumeRecords = volume, records
		return e.serveMethod()
	})
}

func newServer(password string, logger *slog.Logger, routeVolume func(*exchange) error) *server {
	return &server{
		password: password, logger: logger, routeVolume: routeVolume, bodyBudget: newBodyBudget(),
		transfers: semaphore.NewWeighted(maxTransferCount), readAheadSlots: semaphore.NewWeighted(maxReadAheadCount),
	}
}

func newVolumeRecords() *volumeRecords {
	return &volumeRecords{
		cachedChecksums: newCache[checksums](maxCachedChecksums), failedLookups: newCache[error](maxRcloneRecords),
		emptyListings: newCache[time.Time](maxRcloneRecords), unverifiedUploads: newCache[*uploadedVersion](maxRcloneRecords),
		refusalTimes: newCache[time.Time](maxRcloneRecords), damagedTags: newCache[struct{}](maxCachedChecksums),
	}
}

func newCache[Value any](size int) *lru.Cache[string, Value] {
	cache, _ := lru.New[string, Value](size) // It fails only for a size below 1.
	return cache
}

func cleanPath(name string) string { return path.Clean("/" + name) }

func (s *server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	// A browser must neither store a file, nor run its scripts, nor embed it in another site.
	header := response.Header()
	header.Set("Cache-Control", "no-store")
	header.Set("Content-Security-Policy", "sandbox; default-src 'none'")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")

	userName, password, _ := request.BasicAuth()
	if userName != UserName || subtle.ConstantTimeCompare([]byte(password), []byte(s.password)) != 1 {
		header.Set("WWW-Authenticate", `Basic realm="blindfs"`)
		http.Error(response, "the user name or password is missing or wrong", http.StatusUnauthorized)
		return
	}

	e := &exchange{server: s, ctx: request.Context(), request: request, response: response, path: cleanPath(request.URL.Path)}
	err := s.routeVolume(e)
	if err == nil {
		return
	}
	status := getStatus(err)
	if (status >= http.StatusInternalServerError || e.hasStartedBody) && e.ctx.Err() == nil {
		s.logger.Error("request failed", "method", request.Method, "error", err)
	}
	if e.hasStartedBody {
		panic(http.ErrAbortHandler) // The client must not take the partial body for a complete one.
	}
	if status == http.StatusMethodNotAllowed {
		header.Set("Allow", allowedMethods)
	}
	http.Error(response, err.Error(), status)
}

func (e *exchange) serveMethod() (err error) {
	if e.conditionLists, err = parseIfHeader(e.request.Header.Get("If")); err != nil {
		return err
	}
	if err := e.removeConditionPrefixes(); err != nil {
		return err
	}
	if err := e.routeRequest(); err != nil {
		return err
	}
	switch e.request.Method {
	case http.MethodOptions:
		e.serveOptions()
		return nil
	case http.MethodGet, http.MethodHead:
		return e.serveGet()
	case http.MethodPut:
		return e.trackRcloneUpload(e.servePut)
	case http.MethodDelete:
		return e.serveDelete()
	case "MKCOL":
		return e.serveMkcol()
	case "COPY", "MOVE":
		return e.serveCopyOrMove()
	case "PROPFIND":
		return e.trackRcloneLookup(e.servePropfind)
	case "PROPPATCH":
		return e.serveProppatch()
	case "LOCK":
		return e.serveLock()
	case "UNLOCK":
		return e.serveUnlock()
	}
	return newStatusError(http.StatusMethodNotAllowed, "method is %q, expected one of %s", e.request.Method, allowedMethods)
}

func (e *exchange) serveOptions() {
	header := e.response.Header()
	header.Set("Allow", allowedMethods)
	header.Set("DAV", "1, 2")
	header.Set("MS-Author-Via", "DAV")
}

// writeMutationStatus answers a mutation that has created a resource or replaced one.
func (e *exchange) writeMutationStatus(isCreated bool) {
	if !e.modifyTime.IsZero() {
		e.response.Header().Set(modifyTimeHeader, "accepted")
	}
	if isCreated {
		e.response.WriteHeader(http.StatusCreated)
	} else {
		e.response.WriteHeader(http.StatusNoContent)
	}
}
