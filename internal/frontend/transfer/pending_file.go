package transfer

import (
	"os"
	"path/filepath"
)

// pendingFile is a local file that gets its name once it is complete.
type pendingFile struct {
	*os.File
	// path leads to the file until it is published.
	path string
	// link gives an anonymous file a name. It is nil for a file with a temporary name.
	link func(path string) error
}

// createPendingFile prefers an anonymous file, of which a killed process leaves nothing.
func createPendingFile(destination string) (*pendingFile, error) {
	if file, err := createAnonymousFile(destination); err == nil {
		return file, nil
	}
	file, err := os.CreateTemp(filepath.Dir(destination), temporaryPattern)
	if err != nil {
		return nil, err
	}
	return &pendingFile{File: file, path: file.Name()}, nil
}

// publishAt closes the file, and atomically creates or replaces destination with it.
func (f *pendingFile) publishAt(destination string) error {
	if f.link == nil {
		if err := f.Close(); err != nil {
			return err
		}
		return renameOver(f.path, destination)
	}
	err := f.link(destination)
	if os.IsExist(err) {
		err = replaceLocalEntry(destination, f.link)
	}
	if err != nil {
		return err
	}
	return f.Close()
}

func (f *pendingFile) discardFile() {
	_ = f.Close()
	if f.link == nil {
		os.Remove(f.path)
	}
}
