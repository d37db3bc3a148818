package dav

// rclone verifies an upload by a PROPFIND of the file. It takes another client's later write for corruption, deletes the
// file, and uploads it again. So that one request gets the size and checksums of the uploaded body. Only its connection
// tells it from another rclone's lookup. If it comes on a new one and finds the file changed, the DELETE is refused.

import (
	"io"
	"io/fs"
	"sync/atomic"
	"time"
)

// verificationTimeout bounds how long after one request of rclone the server expects the next step of its operation.
const verificationTimeout = 10 * time.Second

// uploadedVersion describes the body of a PUT.
type uploadedVersion struct {
	size int64
	sums checksums
	time time.Time
	// isReported is set once a lookup has got this version, and isDisputed once one has found another.
	isReported, isDisputed atomic.Bool
}

// canAwaitVerification holds briefly after a report too, because another uploading rclone can have got that.
func (u *uploadedVersion) canAwaitVerification() bool {
	age := time.Since(u.time)
	return age < verificationTimeout || !u.isReported.Load() && age < failedUploadLifetime
}

// hashBody returns a function that describes what has been read of the request's body.
func (e *exchange) hashBody() (describe func() *uploadedVersion) {
	hasher := newChecksumHasher()
	e.request.Body = struct {
		io.Reader
		io.Closer
	}{io.TeeReader(e.request.Body, hasher), e.request.Body}
	return func() *uploadedVersion {
		return &uploadedVersion{size: hasher.size, sums: hasher.getChecksums(), time: time.Now()}
	}
}

// recordUpload keeps version for the next PROPFIND of e.path. Of two concurrent uploads, one will fail its verification.
func (e *exchange) recordUpload(version *uploadedVersion) {
	if earlier, isFound := e.unverifiedUploads.Peek(e.path); isFound && !earlier.isReported.Load() && time.Since(earlier.time) < verificationTimeout {
		e.refuseNextDeletion()
	}
	e.unverifiedUploads.Add(e.path, version)
	e.uploadConnections.Add(e.request.RemoteAddr, struct{}{})
}

func (e *exchange) refuseNextDeletion() {
	time.AfterFunc(failedUploadLifetime, e.failedUploads.addUpload(e.path))
}

// isUploadVerification reports whether this PROPFIND is the one that gets the uploaded version of e.path.
func (e *exchange) isUploadVerification() bool {
	upload, isFound := e.unverifiedUploads.Peek(e.path)
	return isFound && time.Since(upload.time) < verificationTimeout && e.uploadConnections.Contains(e.request.RemoteAddr) && !upload.isReported.Load()
}

// describeOwnResource is describeResource for the request's path, which can be the verification of an upload.
func (e *exchange) describeOwnResource(info fs.FileInfo, query propertyQuery) (string, error) {
	upload, isFound := e.unverifiedUploads.Peek(e.path)
	if !isFound || !e.isFromRclone() || !info.Mode().IsRegular() || !upload.canAwaitVerification() {
		return e.describeResource(e.path, info, query)
	}
	if e.isUploadVerification() && !upload.isReported.Swap(true) {
		e.uploaded = upload
		return e.describeResource(e.path, info, query)
	}
	description, err := e.describeResource(e.path, info, query)
	hasChanged := info.Size() != upload.size || e.ownChecksums != nil && *e.ownChecksums != upload.sums
	if hasChanged && !upload.isDisputed.Swap(true) {
		e.refuseNextDeletion()
	}
	return description, err
}
