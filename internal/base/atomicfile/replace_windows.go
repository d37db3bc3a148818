package atomicfile

import (
	"io/fs"
	"os"
)

func replaceFile(path string, content []byte, permissions fs.FileMode) error {
	return os.WriteFile(path, content, permissions)
}

// CountStaleLinks returns 0, because Write changes the file in place, and so under all its names.
func CountStaleLinks(string) int { return 0 }
