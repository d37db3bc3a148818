package dav

// rclone --checksum takes two files of one size for equal unless the listing has a checksum. Its requests are the same
// without that flag, and servers cannot hash plaintext. So each listing that asks for checksums reads the files.

import (
	"crypto/md5"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"net/http"
	"slices"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const (
	// maxCachedChecksums bounds the cache to about 64 MiB.
	maxCachedChecksums = 1 << 18
	// omitChecksumsHeader, with any value, spares a client that compares no checksums the reads.
	omitChecksumsHeader = "X-Omit-Checksums"
	// unreadableDigest stands for each digest of a damaged file, in a property with the status 500. A client that
	// ignores the status would take an empty value for a match.
	unreadableDigest = "unreadable"
)

// errInodeReclaimed is no 404, because rclone would take that for a missing directory, and another file can have the name.
var errInodeReclaimed = newStatusError(http.StatusServiceUnavailable, "the file was removed or replaced before it was read for its checksum")

// checksums has both algorithms, because rclone chooses one by the other side of its transfer.
type checksums struct {
	sha1Digest [sha1.Size]byte
	md5Digest  [md5.Size]byte
}

// checksumHasher computes the checksums and the size of what is written to it.
type checksumHasher struct {
	sha1Hash, md5Hash hash.Hash
	size              int64
}

func newChecksumHasher() *checksumHasher {
	return &checksumHasher{sha1Hash: sha1.New(), md5Hash: md5.New()}
}

func (h *checksumHasher) Write(data []byte) (int, error) {
	h.size += int64(len(data))
	return io.MultiWriter(h.sha1Hash, h.md5Hash).Write(data)
}

func (h *checksumHasher) getChecksums() checksums {
	return checksums{[sha1.Size]byte(h.sha1Hash.Sum(nil)), [md5.Size]byte(h.md5Hash.Sum(nil))}
}

// addChecksums replaces a stored property of that name, which can be stale. A file whose inode is reclaimed gets none,
// or an error if the client requires them.
func (e *exchange) addChecksums(properties []property, name string, info fs.FileInfo, query propertyQuery) ([]property, error) {
	if !info.Mode().IsRegular() || !slices.Contains(query.names, checksumsName) {
		return properties, nil
	}
	properties = slices.DeleteFunc(properties, func(p property) bool { return p.name == checksumsName })
	if e.omitsChecksums() {
		return properties, nil
	}
	sums, err := e.loadChecksums(name, info)
	switch {
	case isMissing(err) && !e.requiresChecksums(query):
		return properties, nil
	case isMissing(err):
		return properties, fmt.Errorf("%q: %w", name, errInodeReclaimed)
	case errcode.IsDamage(err):
		return append(properties, formatChecksums(unreadableDigest, unreadableDigest, http.StatusInternalServerError)), nil
	}
	if name == e.path {
		e.ownChecksums = &sums
	}
	return append(properties, formatChecksums(hex.EncodeToString(sums.sha1Digest[:]), hex.EncodeToString(sums.md5Digest[:]), http.StatusOK)), err
}

func formatChecksums(sha1Digest, md5Digest string, status int) property {
	const template = `<checksums xmlns="%s"><checksum>SHA1:%s MD5:%s</checksum></checksums>`
	return property{checksumsName, fmt.Sprintf(template, checksumsName.Space, sha1Digest, md5Digest), status}
}

func (e *exchange) omitsChecksums() bool { return e.request.Header.Get(omitChecksumsHeader) != "" }

// requiresChecksums reports whether the client may take a file without a checksum for equal to any other of its size.
func (e *exchange) requiresChecksums(query propertyQuery) bool {
	return e.isFromRclone() && slices.Contains(query.names, checksumsName) && !e.omitsChecksums()
}

// loadChecksums returns the cached checksums of listed, or else reads its inode, which name may no longer lead to.
func (e *exchange) loadChecksums(name string, listed fs.FileInfo) (sums checksums, err error) {
	if cached, isCached := e.cachedChecksums.Get(formatFileTag(listed)); isCached {
		return cached, nil
	}
	volume, _ := e.volume.routePath(name)
	file, err := volume.OpenByInfo(e.ctx, name, listed)
	if err != nil {
		return sums, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return sums, err
	}
	snapshot, err := file.Pin()
	if err != nil {
		return sums, err
	}
	defer snapshot.Close()
	return e.computeChecksums(snapshot, formatTag(getAttributes(info).ID, snapshot.Generation()))
}

// computeChecksums reads snapshot, and records under its ETag either the checksums or that it is damaged.
func (e *exchange) computeChecksums(snapshot *vfs.Snapshot, tag string) (checksums, error) {
	tryAcquireSlot, releaseSlot := newOptionalSlot(e.readAheadSlots)
	defer releaseSlot()
	hasher := newChecksumHasher()
	contents := io.NewSectionReader(&download{snapshot: snapshot, mayGrow: tryAcquireSlot}, 0, snapshot.Size())
	if _, err := io.Copy(hasher, contents); err != nil {
		if errcode.IsDamage(err) {
			e.damagedTags.Add(tag, struct{}{})
		}
		return checksums{}, err
	}
	sums := hasher.getChecksums()
	e.damagedTags.Remove(tag)
	e.cachedChecksums.Add(tag, sums)
	return sums, nil
}
