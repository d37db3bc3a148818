package transfer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// checkpointRetention is how long a checkpoint outlives its last use.
const checkpointRetention = 30 * 24 * time.Hour

// copyDigest identifies a version of a source file together with a version of its copy.
type copyDigest [16]byte

// checkpoint lists the files that a recursive copy has finished, so that a rerun skips them.
//
// Equal sizes and modification times do not imply equal contents, so it records versions that no program
// can set: the inode and change time of a local file, and the ID and generation of a remote one. Where a
// store into a mapping can keep the local version, a second record has the checksum of the contents. The
// file holds only digests. Losing any part of it only repeats copies, so its errors are ignored.
type checkpoint struct {
	file     *os.File
	finished map[copyDigest]bool // by earlier runs

	mutex   sync.Mutex
	current []byte // the records of this run
}

// openCheckpoint returns the checkpoint for the copy of source to destination, or nil.
func openCheckpoint(directory, source, destination string) *checkpoint {
	if directory == "" || os.MkdirAll(directory, 0o700) != nil {
		return nil
	}
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > checkpointRetention {
			os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
	workingDirectory, _ := os.Getwd()
	path := filepath.Join(directory, fmt.Sprintf("%x", computeDigest(workingDirectory, source, destination)))
	content, _ := os.ReadFile(path)
	c := &checkpoint{finished: map[copyDigest]bool{}}
	for record := range slices.Chunk(content, len(copyDigest{})) {
		if len(record) == len(copyDigest{}) {
			c.finished[copyDigest(record)] = true
		}
	}
	var err error
	if c.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil
	}
	_ = c.file.Truncate(int64(len(content) - len(content)%len(copyDigest{}))) // Drop a torn record.
	return c
}

func computeDigest(parts ...string) copyDigest {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return copyDigest(hash[:])
}

// addRecord marks a file as finished in this run.
func (c *checkpoint) addRecord(digest copyDigest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current = append(c.current, digest[:]...)
	if !c.finished[digest] {
		_, _ = c.file.Write(digest[:])
	}
}

// close drops the obsolete records if this run has seen every file.
func (c *checkpoint) close(isComplete bool) {
	c.file.Close()
	if isComplete {
		_ = os.WriteFile(c.file.Name(), c.current, 0o600)
	}
}

// fileVersion differs after every change of a file. Its key is empty if no such version is known.
type fileVersion struct {
	key  string
	info fs.FileInfo
	// isRecent is set if the file could change again and keep this version.
	isRecent bool
}

func getVolumeKey(info fs.FileInfo) string {
	attributes := info.Sys().(*vfs.Attributes)
	return fmt.Sprint(attributes.ID, attributes.Generation, info.Mode(), info.ModTime().UnixNano())
}

func (c *copier) getVolumeVersion(ctx context.Context, path string) fileVersion {
	return c.getVersionIn(ctx, c.volume, path)
}

func (c *copier) getVersionIn(ctx context.Context, volume *vfs.Volume, path string) fileVersion {
	info, err := volume.Lstat(ctx, path)
	if err != nil {
		return fileVersion{}
	}
	attributes, key := info.Sys().(*vfs.Attributes), getVolumeKey(info)
	if c.KeepOwners || c.KeepExtendedAttributes {
		extended, err := volume.ExtendedAttributes(ctx, path)
		if err != nil {
			return fileVersion{}
		}
		key += fmt.Sprintf(" %d %d %q", attributes.UID, attributes.GID, extended)
	}
	if c.KeepExtendedAttributes && c.isBetweenVolumes() {
		birthTime, dosAttributes := vfs.GetWindowsAttributes(info)
		key += fmt.Sprintf(" %d %d %d", birthTime.Unix(), birthTime.Nanosecond(), dosAttributes)
	}
	return fileVersion{key: key, info: info}
}

func getLocalVersion(_ context.Context, path string) fileVersion {
	info, err := os.Lstat(path)
	if err != nil {
		return fileVersion{}
	}
	return newLocalVersion(info)
}

// isFinishedAsListed consults the checkpoint without a request, for the versions that the listings have shown.
func (c *copier) isFinishedAsListed(ctx context.Context, file *item) bool {
	switch {
	case len(c.checkpoint.finished) == 0 || c.KeepOwners || c.KeepExtendedAttributes:
		return false
	case c.isBetweenVolumes():
		return file.listedCopy != nil && c.checkpoint.renewRecords(ctx, getVolumeKey(file.info), getVolumeKey(file.listedCopy), "")
	case c.source == fileSystem(c.volume):
		return c.checkpoint.renewRecords(ctx, getVolumeKey(file.info), getLocalVersion(ctx, file.destination).key, file.destination)
	}
	source := newLocalVersion(file.info)
	return file.listedCopy != nil && !source.isRecent && c.checkpoint.renewRecords(ctx, source.key, getVolumeKey(file.listedCopy), file.source)
}

// copyUnlessFinished copies file unless the checkpoint lists it, and then records it.
func (c *copier) copyUnlessFinished(ctx context.Context, file *item) error {
	if c.isFinishedAsListed(ctx, file) {
		c.Progress.SkippedFileCount.Add(1)
		return nil
	}
	source := c.getSourceVersion(ctx, file.source)
	if source.key == "" || source.isRecent {
		return c.copyContent(ctx, file)
	}
	sourceKey := source.key
	if c.KeepOwners || c.KeepExtendedAttributes { // A copy without them is not finished.
		source.key += fmt.Sprint(c.KeepOwners, c.KeepExtendedAttributes)
	}
	isUpload, localPath := c.source == fileSystem(localFileSystem{}), ""
	if isUpload {
		localPath = file.source
	} else if !c.isBetweenVolumes() {
		localPath = file.destination
	}
	if len(c.checkpoint.finished) > 0 && c.checkpoint.renewRecords(ctx, source.key, c.getDestinationVersion(ctx, file.destination).key, localPath) {
		c.Progress.SkippedFileCount.Add(1)
		file.info = source.info
		return nil
	}
	canRecord := true
	if isUpload && hasWriteBack(localPath) {
		err := writeBackPages(localPath)
		if errors.Is(err, errSourceIncomplete) {
			return err
		}
		if canRecord = err == nil; canRecord {
			file.writtenBackKey = sourceKey
		}
	}
	if err := c.copyContent(ctx, file); err != nil || !canRecord || file.info.Mode() != source.info.Mode() {
		return err
	}
	// A write to the copy before this call has replaced the modification time that it got from source.
	copied := c.getDestinationVersion(ctx, file.destination)
	if copied.key != "" && copied.info.Size() == source.info.Size() && copied.info.ModTime().Equal(source.info.ModTime()) {
		c.checkpoint.addRecord(computeDigest(source.key, copied.key))
		if needsChecksum(localPath) {
			c.checkpoint.addRecord(computeDigest(source.key, copied.key, fmt.Sprint(file.checksum)))
		}
	}
	return nil
}

// needsChecksum takes the local side of a copy, or "" if it has none.
func needsChecksum(localPath string) bool { return localPath != "" && !hasWriteBack(localPath) }

// renewRecords reports whether an earlier run has finished the copy with these versions, and then keeps its records.
func (c *checkpoint) renewRecords(ctx context.Context, sourceKey, copyKey, localPath string) bool {
	versionDigest := computeDigest(sourceKey, copyKey)
	if !c.finished[versionDigest] {
		return false
	}
	if needsChecksum(localPath) {
		file, err := os.Open(localPath)
		if err != nil {
			return false
		}
		defer file.Close()
		checksum, err := computeFileChecksum(ctx, file)
		contentDigest := computeDigest(sourceKey, copyKey, fmt.Sprint(checksum))
		if err != nil || !c.finished[contentDigest] {
			return false
		}
		c.addRecord(contentDigest)
	}
	c.addRecord(versionDigest)
	return true
}

// errSourceIncomplete means that fsync has reported lost writes to a local file. A descriptor that is opened later
// does not get that error, so it must reach the user.
var errSourceIncomplete = errors.New("the file has lost earlier writes; check it, and repeat the command to copy it")
