package dav

// rclone verifies an upload by a PROPFIND of the file. It takes another client's later write for corruption, deletes the
// file, and uploads it again. So that one request gets the size and checksums of the uploaded body.

import (
	"io"
	"time"
)

// verificationTimeout bounds how long after one request of rclone the server expects the next step of its operation.
const verificationTimeout = 10 * time.Second

// uploadedVersion describes the body of a PUT.
type uploadedVersion struct {
	size int64
	sums checksums
}

// hashBody returns a function that describes what has been read of the request's body.
func (e *exchange) hashBody() (describe func() *uploadedVersion) {
	hasher := newChecksumHasher()
	e.request.Body = struct {
		io.Reader
		io.Closer
	}{io.TeeReader(e.request.Body, hasher), e.request.Body}
	return func() *uploadedVersion { return &uploadedVersion{hasher.size, hasher.getChecksums()} }
}

// recordUpload keeps version for the next PROPFIND of e.path. Of two concurrent uploads, one will fail its verification.
func (e *exchange) recordUpload(version *uploadedVersion) {
	if isReplaced := e.unverifiedUploads.storeValue(e.path, version); isReplaced {
		time.AfterFunc(verificationTimeout, e.failedUploads.addUpload(e.path))
	}
}
