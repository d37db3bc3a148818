package bench

import (
	"context"
	"errors"
	"strconv"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const maxSmallFileSize = 16 << 10

// smallFileSet is the directory that one client fills. A file's name, size and content derive from its index.
type smallFileSet struct {
	directory format.FileID
	seed      pattern
	count     int
	failed    map[int]bool
}

func (s *smallFileSet) describeFile(index int) (name string, size int, content pattern) {
	word := s.seed.getWord(int64(index))
	return strconv.Itoa(index), 1 + int(word>>9)%maxSmallFileSize, pattern(word)
}

// create adds the next file. buffer holds at least maxSmallFileSize bytes.
func (s *smallFileSet) create(ctx context.Context, volume Volume, buffer []byte) (byteCount int, err error) {
	name, size, content := s.describeFile(s.count)
	if _, err = createFile(ctx, volume, s.directory, name, content.fill(buffer[:size], 0)); err != nil {
		s.failed[s.count] = true
	}
	s.count++
	return size, err
}

// verify looks up and reads every file.
func (s *smallFileSet) verify(ctx context.Context, volume Volume) (byteCount int64, err error) {
	buffer := make([]byte, maxSmallFileSize+1)
	for index := range s.count {
		name, size, content := s.describeFile(index)
		info, err := volume.Lookup(ctx, s.directory, name)
		if errors.Is(err, errcode.NotFound) && s.failed[index] {
			continue
		} else if err != nil {
			return byteCount, err
		}
		actualSize, err := volume.ReadAt(ctx, info.ID, buffer, 0)
		if err != nil {
			return byteCount, err
		}
		if matchCount := content.countMatching(buffer[:actualSize], 0); actualSize != size || matchCount != size {
			return byteCount, newWrongAnswer("file %v: %d of its %d bytes match, expected %d", info.ID, matchCount, actualSize, size)
		}
		byteCount += int64(size)
	}
	return byteCount, nil
}
