package bench

import (
	"context"
	"errors"
	"strconv"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const maxSmallFileSize = 16 << 10

// smallFileSet is the directory that one client fills. A file's name, size and content derive from its index.
type smallFileSet struct {
	directory string
	seed      pattern
	count     int
	failed    map[int]bool
}

func (s *smallFileSet) describeFile(index int) (path string, size int, content pattern) {
	word := s.seed.getWord(int64(index))
	return s.directory + "/" + strconv.Itoa(index), 1 + int(word>>9)%maxSmallFileSize, pattern(word)
}

// create adds the next file. buffer holds at least maxSmallFileSize bytes.
func (s *smallFileSet) create(ctx context.Context, volume Volume, buffer []byte) (byteCount int, err error) {
	path, size, content := s.describeFile(s.count)
	if err = volume.WriteFile(ctx, path, content.fill(buffer[:size], 0)); err != nil {
		s.failed[s.count] = true
	}
	s.count++
	return size, err
}

// verify looks up and reads every file.
func (s *smallFileSet) verify(ctx context.Context, volume Volume) (byteCount int64, err error) {
	buffer := make([]byte, maxSmallFileSize+1)
	for index := range s.count {
		path, size, content := s.describeFile(index)
		actualSize, err := volume.ReadAt(ctx, path, buffer, 0)
		if errors.Is(err, errcode.NotFound) && s.failed[index] {
			continue
		} else if err != nil {
			return byteCount, err
		}
		if matchCount := content.countMatching(buffer[:actualSize], 0); actualSize != size || matchCount != size {
			return byteCount, newWrongAnswer("file %v: %d of its %d bytes match, expected %d", path, matchCount, actualSize, size)
		}
		byteCount += int64(size)
	}
	return byteCount, nil
}
