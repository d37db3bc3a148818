// Package badsector injects latent sector errors into a file system, as they appear through Linux's page cache.
package badsector

import (
	"maps"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PageSize is the unit of damage.
const PageSize = 4096

// Set holds the bad pages of a disk. A read of one fails, and so does a write of a part of one. A write of the whole page
// heals it. The zero Set is empty. It is safe for concurrent use.
type Set struct {
	mutex sync.Mutex
	files map[string]*fileState // by path
}

type fileState struct {
	badPages map[int64]error
}

// getState requires the mutex.
func (s *Set) getState(path string) *fileState {
	if s.files == nil {
		s.files = map[string]*fileState{}
	}
	if s.files[path] == nil {
		s.files[path] = &fileState{badPages: map[int64]error{}}
	}
	return s.files[path]
}

// Damage makes the pages of a file that overlap length bytes at offset fail with EIO. They follow its renames.
func (s *Set) Damage(path string, offset, length int64) {
	s.DamageWithError(path, offset, length, syscall.EIO)
}

// DamageWithError is Damage with another error.
func (s *Set) DamageWithError(path string, offset, length int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for page := offset / PageSize; page*PageSize < offset+length; page++ {
		s.getState(path).badPages[page] = err
	}
}

// Heal makes every page readable again, with its contents.
func (s *Set) Heal() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, state := range s.files {
		clear(state.badPages)
	}
}

// CountPages returns the number of bad pages in existing files.
func (s *Set) CountPages() (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, state := range s.files {
		count += len(state.badPages)
	}
	return count
}

// Wrap returns fileSystem with the set's faults in ReadAt and WriteAt.
func (s *Set) Wrap(fileSystem vfs.FS) vfs.FS { return faultyFS{fileSystem, s} }

type faultyFS struct {
	vfs.FS
	set *Set
}

func (f faultyFS) Unwrap() vfs.FS { return f.FS }

func (f faultyFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return f.wrapFile(name, file), err
}

func (f faultyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return f.wrapFile(name, file), err
}

func (f faultyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.forgetFile(name)
	return f.FS.Create(name, category)
}

func (f faultyFS) wrapFile(name string, file vfs.File) vfs.File {
	if file == nil {
		return nil
	}
	f.set.mutex.Lock()
	defer f.set.mutex.Unlock()
	return faultyFile{file, f.set, f.set.getState(name)}
}

func (f faultyFS) Rename(oldName, newName string) error {
	if err := f.FS.Rename(oldName, newName); err != nil {
		return err
	}
	f.set.mutex.Lock()
	defer f.set.mutex.Unlock()
	state := f.set.getState(oldName)
	delete(f.set.files, oldName)
	f.set.files[newName] = state
	return nil
}

func (f faultyFS) Remove(name string) error {
	f.forgetFile(name)
	return f.FS.Remove(name)
}

func (f faultyFS) RemoveAll(name string) error {
	f.forgetFile(name)
	return f.FS.RemoveAll(name)
}

func (f faultyFS) forgetFile(name string) {
	f.set.mutex.Lock()
	defer f.set.mutex.Unlock()
	delete(f.set.files, name)
}

type faultyFile struct {
	vfs.File
	set   *Set
	state *fileState
}

// checkAccess returns the error of an access to [start, end). A write heals the pages that it covers.
func (f faultyFile) checkAccess(start, end int64, isWrite bool) error {
	f.set.mutex.Lock()
	defer f.set.mutex.Unlock()
	isHealed := func(page int64, _ error) bool { return isWrite && start <= page*PageSize && (page+1)*PageSize <= end }
	for page, err := range f.state.badPages {
		if page*PageSize < end && start < (page+1)*PageSize && !isHealed(page, err) {
			return err
		}
	}
	maps.DeleteFunc(f.state.badPages, isHealed)
	return nil
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.checkAccess(offset, offset+int64(len(buffer)), false); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.checkAccess(offset, offset+int64(len(data)), true); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}
