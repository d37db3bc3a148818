package dav

// rclone verifies an upload by a PROPFIND of the file. It takes another client's later write for corruption, deletes the
// file, and uploads it again. So if a lookup finds a recent upload changed, the next DELETE is refused.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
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
	// isDisputed is set once a lookup has found another version.
	isDisputed atomic.Bool
	// hasLookup is set once any lookup of the path has been answered.
	hasLookup atomic.Bool
}

// canAwaitVerification holds briefly after a lookup too, because that can have been another rclone's.
func (u *uploadedVersion) canAwaitVerification() bool {
	age := time.Since(u.time)
	return age < verificationTimeout || !u.hasLookup.Load() && age < failedUploadLifetime
}

// hashedBody fails at its end if it differs from checksumHeader, because rclone would delete that upload as corrupt,
// and leave neither version.
type hashedBody struct {
	io.ReadCloser
	hasher *checksumHasher
	// checksumHeader is the value of OC-Checksum, which rclone takes from its source before reading it.
	checksumHeader string
	// permitsMismatch is called at the end of a body that differs.
	permitsMismatch func() bool
}

func (b hashedBody) Read(buffer []byte) (int, error) {
	byteCount, err := io.TeeReader(b.ReadCloser, b.hasher).Read(buffer)
	if expected, hasDigest := strings.CutPrefix(b.checksumHeader, "SHA1:"); hasDigest && errors.Is(err, io.EOF) {
		if actual := fmt.Sprintf("%x", b.hasher.getChecksums().sha1Digest); !strings.EqualFold(actual, expected) && !b.permitsMismatch() {
			return 0, fmt.Errorf("its SHA-1 is %s, but OC-Checksum has %q; the source may have changed", actual, expected)
		}
	}
	return byteCount, err
}

// permitsChecksumMismatch reports whether rclone gets no checksum to compare, or the PUT has no file to replace.
// rclone sends OC-Checksum even with --ignore-checksum.
func (e *exchange) permitsChecksumMismatch() bool {
	if e.omitsChecksums() {
		return true
	}
	_, err := e.volume.Lstat(e.ctx, e.path)
	return isMissing(err)
}

// hashBody returns a function that describes what has been read of the request's body.
func (e *exchange) hashBody() (describe func() *uploadedVersion) {
	hasher := newChecksumHasher()
	e.request.Body = hashedBody{e.request.Body, hasher, e.request.Header.Get("OC-Checksum"), e.permitsChecksumMismatch}
	return func() *uploadedVersion {
		return &uploadedVersion{size: hasher.size, sums: hasher.getChecksums(), time: time.Now()}
	}
}

// recordUpload keeps version for the next PROPFIND of e.path. Of two concurrent uploads, one will fail its verification.
func (e *exchange) recordUpload(version *uploadedVersion) {
	if earlier, isFound := e.unverifiedUploads.Peek(e.path); isFound && !earlier.hasLookup.Load() && time.Since(earlier.time) < verificationTimeout {
		e.refuseNextDeletion()
	}
	e.unverifiedUploads.Add(e.path, version)
}

func (e *exchange) refuseNextDeletion() {
	_, remove := e.failedUploads.addUpload(e.path)
	time.AfterFunc(failedUploadLifetime, remove)
}

// removeUploadRecords ends the records at and below name, which rclone has removed or replaced. An upload without a
// lookup stays on record, because its verification is still to come.
func (e *exchange) removeUploadRecords(name string) {
	if !e.isFromRclone() {
		return
	}
	paths := []string{name}
	if strings.HasSuffix(e.request.URL.Path, "/") { // rclone ends the path of a directory in a slash.
		paths = e.unverifiedUploads.Keys()
	}
	for _, path := range paths {
		if upload, isFound := e.unverifiedUploads.Peek(path); isFound && upload.hasLookup.Load() && strings.HasPrefix(path+"/", name+"/") {
			e.unverifiedUploads.Remove(path)
		}
	}
}

// describeOwnResource is describeResource for the request's path, which can be the verification of an upload.
func (e *exchange) describeOwnResource(info fs.FileInfo, query propertyQuery) (string, error) {
	upload, isFound := e.unverifiedUploads.Peek(e.path)
	if !isFound || !e.isFromRclone() || !info.Mode().IsRegular() || !upload.canAwaitVerification() {
		return e.describeResource(e.path, info, query)
	}
	description, err := e.describeResource(e.path, info, query)
	hasChanged := info.Size() != upload.size || e.ownChecksums != nil && *e.ownChecksums != upload.sums
	if hasChanged && !upload.isDisputed.Swap(true) {
		e.refuseNextDeletion()
	}
	return description, err
}
