package compatibility

import (
	"bytes"
	"crypto/sha256"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs"
)

const volumeName = "matter"

type changeKind int

const (
	writeChange changeKind = iota
	appendChange
	truncateChange
	punchChange
)

// change is one mutation of a file. A truncate has its length in offset.
type change struct {
	keyEpoch     int
	kind         changeKind
	offset, size int64
}

var (
	longDirectory = "/" + strings.Repeat("d", 255)
	longPath      = longDirectory + "/" + strings.Repeat("é", 127) + "x"
	modifyTime    = time.Unix(1_000_000_000, 123_456_789)
)

// regularFiles lists each file's changes in order. A file is created in the key epoch of its first change.
var regularFiles = map[string][]change{
	"/empty":          {{1, truncateChange, 0, 0}},
	"/one-block":      {{1, writeChange, 0, 4096}},
	"/not-utf-8 \xff": {{1, writeChange, 0, 10}},
	longPath:          {{1, writeChange, 0, 5000}},
	"/both-epochs":    {{1, writeChange, 0, 30_000}, {2, writeChange, 9000, 100}, {2, appendChange, 0, 77}},
	"/truncated":      {{1, writeChange, 0, 20_000}, {1, truncateChange, 9001, 0}},
	"/cut-extended":   {{1, writeChange, 0, 20_000}, {2, truncateChange, 5003, 0}, {2, truncateChange, 30_000, 0}},
	"/punched":        {{1, writeChange, 0, 30_000}, {2, punchChange, 100, 20_000}},
	// The writes cross a fragment boundary and a stripe boundary.
	"/sparse":             {{1, writeChange, 1<<20 - 5000, 10_000}, {1, writeChange, 4<<20 - 100, 200}, {2, truncateChange, 9<<20 + 1, 0}},
	"/directory/log":      slices.Concat(slices.Repeat([]change{{1, appendChange, 0, 1500}}, 4), slices.Repeat([]change{{2, appendChange, 0, 1500}}, 4)),
	"/directory/in-epoch": {{2, writeChange, 3, 100}},
}

const (
	// The huge file is a hole of hugeOffset bytes followed by hugeTail.
	hugePath, hugeOffset, hugeTail = "/huge", 1 << 40, "the end"
	// annotatedPath has a hard link, a symbolic link, an owner, a mode, a time and an extended attribute.
	annotatedPath, hardLinkPath, symbolicLinkPath = "/one-block", "/directory/hard-link", "/directory/symbolic-link"
	linkTarget                                    = "../one-block"
	uid, gid, mode                                = 1234, 5678, fs.FileMode(0o640)
	attributeName, attributeValue                 = "user.case", "2027-001"
)

// generateData returns the bytes of a file's change. ChaCha8's output is the same in every Go release.
func generateData(path string, changeIndex int, size int64) []byte {
	seed := sha256.Sum256(append([]byte(path), byte(changeIndex)))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

// writeContents makes the changes of one key epoch.
func writeContents(t *testing.T, volume *blindfs.Volume, keyEpoch int) {
	for name, changes := range regularFiles {
		for index, c := range changes {
			if c.keyEpoch == keyEpoch {
				applyChange(t, volume, name, c, generateData(name, index, c.size))
			}
		}
	}
	ctx := t.Context()
	if keyEpoch == 1 {
		applyChange(t, volume, hugePath, change{offset: hugeOffset}, []byte(hugeTail))
		require.NoError(t, volume.Symlink(ctx, linkTarget, symbolicLinkPath))
		require.NoError(t, volume.Chown(ctx, annotatedPath, uid, gid))
		require.NoError(t, volume.SetExtendedAttribute(ctx, annotatedPath, attributeName, []byte(attributeValue)))
		require.NoError(t, volume.WriteFile(ctx, "/removed", []byte("removed"), 0o600))
		return
	}
	require.NoError(t, volume.Link(ctx, annotatedPath, "/renamed"))
	require.NoError(t, volume.Rename(ctx, "/renamed", hardLinkPath))
	require.NoError(t, volume.Chmod(ctx, annotatedPath, mode))
	require.NoError(t, volume.Chtimes(ctx, annotatedPath, modifyTime, modifyTime))
	require.NoError(t, volume.Remove(ctx, "/removed"))
}

func applyChange(t *testing.T, volume *blindfs.Volume, name string, c change, data []byte) {
	require.NoError(t, volume.MkdirAll(t.Context(), path.Dir(name), 0o755))
	file, err := volume.OpenFile(t.Context(), name, os.O_RDWR|os.O_CREATE, 0o600)
	require.NoError(t, err)
	switch c.kind {
	case writeChange:
		_, err = file.WriteAt(data, c.offset)
	case appendChange:
		_, err = file.Append(data)
	case truncateChange:
		err = file.Truncate(c.offset)
	case punchChange:
		err = file.PunchHole(c.offset, c.size)
	}
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// computeContents applies a file's changes up to lastKeyEpoch to a slice.
func computeContents(name string, lastKeyEpoch int) (contents []byte) {
	extend := func(length int64) {
		contents = append(contents, make([]byte, max(0, length-int64(len(contents))))...)
	}
	for index, c := range regularFiles[name] {
		if c.keyEpoch > lastKeyEpoch {
			break
		}
		switch data := generateData(name, index, c.size); c.kind {
		case writeChange:
			extend(c.offset + c.size)
			copy(contents[c.offset:], data)
		case appendChange:
			contents = append(contents, data...)
		case truncateChange:
			extend(c.offset)
			contents = contents[:c.offset]
		case punchChange:
			clear(contents[c.offset:][:c.size])
		}
	}
	return contents
}

// checkContents checks every name, byte and attribute that writeContents stored.
func checkContents(t *testing.T, volume *blindfs.Volume) {
	expectedPaths := []string{"/directory", longDirectory, hugePath, hardLinkPath, symbolicLinkPath}
	for name := range regularFiles {
		expectedPaths = append(expectedPaths, name)
		actual, err := volume.ReadFile(t.Context(), name)
		require.NoError(t, err)
		require.True(t, bytes.Equal(computeContents(name, 2), actual), "contents of %q", name)
	}
	require.ElementsMatch(t, expectedPaths, listPaths(t, volume, "/"))
	checkHugeFile(t, volume)
	checkAnnotatedFile(t, volume)
}

func listPaths(t *testing.T, volume *blindfs.Volume, directory string) (paths []string) {
	entries, err := volume.ReadDir(t.Context(), directory)
	require.NoError(t, err)
	for _, entry := range entries {
		name := path.Join(directory, entry.Name())
		if paths = append(paths, name); entry.IsDir() {
			paths = append(paths, listPaths(t, volume, name)...)
		}
	}
	return paths
}

// checkHugeFile reads all that is not a hole. The first block is stored, because it was once the edge block.
func checkHugeFile(t *testing.T, volume *blindfs.Volume) {
	file, err := volume.Open(t.Context(), hugePath)
	require.NoError(t, err)
	defer file.Close()
	firstBlock := make([]byte, 4096)
	_, err = file.ReadAt(firstBlock, 0)
	require.NoError(t, err)
	require.Equal(t, make([]byte, 4096), firstBlock)
	info, err := file.Stat()
	require.NoError(t, err)
	require.EqualValues(t, 2, info.Sys().(*blindfs.Attributes).StoredBlockCount)
	_, err = file.Seek(hugeOffset, io.SeekStart)
	require.NoError(t, err)
	tail, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, hugeTail, string(tail))
}

func checkAnnotatedFile(t *testing.T, volume *blindfs.Volume) {
	ctx := t.Context()
	target, err := volume.Readlink(ctx, symbolicLinkPath)
	require.NoError(t, err)
	require.Equal(t, linkTarget, target)
	info, err := volume.Stat(ctx, symbolicLinkPath)
	require.NoError(t, err)
	hardLinkInfo, err := volume.Lstat(ctx, hardLinkPath)
	require.NoError(t, err)
	require.True(t, blindfs.SameFile(info, hardLinkInfo))
	require.Equal(t, mode, info.Mode())
	require.True(t, modifyTime.Equal(info.ModTime()), "modification time is %v", info.ModTime())
	attributes := info.Sys().(*blindfs.Attributes)
	require.Equal(t, []uint32{uid, gid, 2}, []uint32{attributes.UID, attributes.GID, attributes.LinkCount})
	extended, err := volume.ExtendedAttributes(ctx, annotatedPath)
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{attributeName: []byte(attributeValue)}, extended)
}
