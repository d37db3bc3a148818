// Package dav serves a volume over WebDAV to programs on the same machine.
//
// Package webdav implements the protocol and its locks. This package adds authentication and these
// guarantees:
//   - A PUT, and a COPY or MOVE of a file onto a file, replace the destination atomically or not at all.
//   - A GET reads one generation, which its ETag names.
//   - A failure of the cluster is never reported as a missing file or as a shorter listing.
//   - Plaintext stays in memory.
package dav

import (
	"crypto/subtle"
	"io"
	"log/slog"
	"net/http"
	"strings"

	"golang.org/x/net/webdav"
	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs"
)

// UserName is the user name of the credential.
const UserName = "blindfs"

const (
	// maxTransferCount bounds memory, because a transfer buffers up to 40 MiB. Further ones wait.
	maxTransferCount = 32
	maxXMLBytes      = 1 << 20
)

type handler struct {
	volume    *blindfs.Volume
	password  string
	logger    *slog.Logger
	locks     webdav.LockSystem
	transfers *semaphore.Weighted
}

// NewHandler returns a handler that serves volume to UserName with password, by Basic authentication.
// Serve it with httpserver.Serve on a loopback address, which refuses DNS rebinding.
func NewHandler(volume *blindfs.Volume, password string, logger *slog.Logger) http.Handler {
	return &handler{volume: volume, password: password, logger: logger, locks: webdav.NewMemLS(), transfers: semaphore.NewWeighted(maxTransferCount)}
}

func (h *handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	// A browser must neither store a file, nor run its scripts, nor embed it in another site.
	header := response.Header()
	header.Set("Cache-Control", "no-store")
	header.Set("Content-Security-Policy", "sandbox; default-src 'none'")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")

	userName, password, _ := request.BasicAuth()
	if userName != UserName || subtle.ConstantTimeCompare([]byte(password), []byte(h.password)) != 1 {
		header.Set("WWW-Authenticate", `Basic realm="blindfs"`)
		http.Error(response, "the user name or password is missing or wrong", http.StatusUnauthorized)
		return
	}

	switch request.Method {
	case http.MethodGet, http.MethodPut, "COPY":
		if h.transfers.Acquire(request.Context(), 1) != nil {
			panic(http.ErrAbortHandler)
		}
		defer h.transfers.Release(1)
	}
	files := &fileSystem{volume: h.volume, request: request}
	writer := &responseWriter{ResponseWriter: response, files: files}
	if err := prepareRequest(writer, request, files); err != nil {
		writer.writeError(err)
	} else {
		(&webdav.Handler{FileSystem: files, LockSystem: taggedLockSystem{h.locks, files}}).ServeHTTP(writer, request)
	}
	if err := files.getFailure(); err != nil {
		if getStatus(err) >= http.StatusInternalServerError && request.Context().Err() == nil {
			h.logger.Error("request failed", "method", request.Method, "error", err)
		}
		if !writer.hasWrittenError {
			panic(http.ErrAbortHandler) // The client must not take the partial body for a complete one.
		}
	}
}

// prepareRequest refuses or adjusts the requests that package webdav would mishandle.
func prepareRequest(response http.ResponseWriter, request *http.Request, files *fileSystem) error {
	header := request.Header
	if request.Method == http.MethodPut {
		// Without a WriteTo method on the body, io.Copy calls upload.ReadFrom also for an empty one.
		request.Body = struct{ io.ReadCloser }{request.Body}
	} else {
		request.Body = http.MaxBytesReader(response, request.Body, maxXMLBytes)
	}
	switch request.Method {
	case http.MethodPost:
		return newStatusError(http.StatusMethodNotAllowed, "method is POST, expected a WebDAV method")
	case http.MethodGet, http.MethodHead:
		// A time in seconds does not identify a generation.
		header.Del("If-Modified-Since")
		if condition := header.Get("If-Range"); condition != "" && !strings.HasPrefix(condition, `"`) {
			header.Del("Range")
		}
	case http.MethodPut:
		if header.Get("Content-Range") != "" {
			return newStatusError(http.StatusBadRequest, "PUT has a Content-Range header, expected the whole file")
		}
		return files.checkPreconditions(request.Context())
	case http.MethodDelete:
		return files.checkPreconditions(request.Context())
	case "PROPFIND":
		if depth := header.Get("Depth"); depth == "" || depth == "infinity" {
			return newStatusError(http.StatusForbidden, "Depth is %q, expected 0 or 1", depth)
		}
	case "COPY", "MOVE":
		// RFC 4918 makes T the default, and its grammar ignores case.
		switch overwrite := strings.ToUpper(header.Get("Overwrite")); overwrite {
		case "", "T":
			header.Set("Overwrite", "T")
		case "F":
			header.Set("Overwrite", "F")
		default:
			return newStatusError(http.StatusBadRequest, "Overwrite is %q, expected T or F", overwrite)
		}
		if err := files.checkDestination(request.Context()); err != nil {
			return err
		}
		return files.checkPreconditions(request.Context())
	}
	return nil
}
