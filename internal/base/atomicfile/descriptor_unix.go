//go:build unix

package atomicfile

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"
)

// maxLinkCount is the limit of Linux for one path.
const maxLinkCount = 40

// descriptorPattern captures the process ID, if there is one, and the number of a descriptor.
var descriptorPattern = regexp.MustCompile(`^(?:/dev|/proc/(\d+)(?:/task/\d+)?)/fd/(\d+)$`)

// IsDescriptorPath reports whether path leads to a descriptor of a process, as /dev/stdout does. The target of such a
// link is only a description, and the process would not see a file that replaced it.
func IsDescriptorPath(path string) bool { return matchDescriptorPath(path) != nil }

// matchDescriptorPath follows symbolic links until one matches descriptorPattern. It returns nil if none does.
func matchDescriptorPath(path string) []string {
	directory, err := os.Getwd()
	for range maxLinkCount {
		if !filepath.IsAbs(path) && err == nil {
			path = directory + "/" + path // filepath.Join would resolve ".." as text.
		}
		parent, name := filepath.Split(path)
		if directory, err = filepath.EvalSymlinks(parent); err != nil {
			break
		}
		path = filepath.Join(directory, name)
		if match := descriptorPattern.FindStringSubmatch(path); match != nil {
			return match
		}
		if path, err = os.Readlink(path); err != nil {
			break
		}
	}
	return nil
}

// OpenInheritedDescriptor duplicates the descriptor that path leads to. Unlike an open on Linux, that keeps its offset and O_APPEND.
func OpenInheritedDescriptor(path string) (*os.File, error) {
	errNotInherited := fmt.Errorf("%s names a descriptor that this process did not inherit", path)
	ownID, _ := os.Readlink("/proc/self") // Without /proc, a match has no process ID either.
	match := matchDescriptorPath(path)
	if match == nil || match[1] != ownID {
		return nil, errNotInherited
	}
	descriptor, err := strconv.ParseUint(match[2], 10, 31)
	if err != nil {
		return nil, errNotInherited
	}
	// Go sets FD_CLOEXEC on each descriptor that it opens.
	if flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0); err != nil || flags&unix.FD_CLOEXEC != 0 {
		return nil, errNotInherited
	}
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "duplicate", Path: path, Err: err}
	}
	return os.NewFile(uintptr(duplicate), path), nil
}
