package caller

import (
	"bytes"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// PathCall is a system call that has one or two paths.
type PathCall struct {
	SystemCall
	paths [2]string
}

// GetPathArguments returns the indexes of the arguments of a system call that are paths to resolve.
func GetPathArguments(number uint64) []int {
	switch number {
	case unix.SYS_EXECVE, unix.SYS_CHDIR, unix.SYS_TRUNCATE, unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR,
		unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR:
		return []int{0}
	case unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_STATX, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_READLINKAT,
		unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, unix.SYS_FCHMODAT, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT:
		return []int{1}
	case unix.SYS_SYMLINKAT:
		return []int{2}
	case unix.SYS_RENAMEAT2, unix.SYS_LINKAT:
		return []int{1, 3}
	}
	return getArchitecturePathArguments(number)
}

// ReadPathCall returns the call in which a thread is blocked, if it has a path and this process may trace
// the thread.
func ReadPathCall(threadID uint32) (call PathCall, ok bool) {
	if call.SystemCall, ok = ReadSystemCall(threadID); !ok {
		return call, false
	}
	arguments := GetPathArguments(call.Number)
	for index, argument := range arguments {
		if call.paths[index], ok = readPath(threadID, uintptr(call.Arguments[argument])); !ok {
			return call, false
		}
	}
	return call, len(arguments) > 0
}

// readPath returns a C string of a thread. It touches no page after the string's last one.
func readPath(threadID uint32, address uintptr) (path string, ok bool) {
	var buffer [unix.PathMax]byte
	for size := 0; size < len(buffer); {
		start := address + uintptr(size)
		part := buffer[size:min(len(buffer), size+os.Getpagesize()-int(start%uintptr(os.Getpagesize())))]
		if !ReadMemory(threadID, []unix.RemoteIovec{{Base: start, Len: len(part)}}, part) {
			break
		}
		if end := bytes.IndexByte(part, 0); end >= 0 {
			return string(buffer[:size+end]), true
		}
		size += len(part)
	}
	return "", false
}

// IsExclusiveRename reports whether c has RENAME_NOREPLACE, and paths that end in oldName and newName.
func (c PathCall) IsExclusiveRename(oldName, newName string) bool {
	return c.Number == unix.SYS_RENAMEAT2 && c.Arguments[4]&unix.RENAME_NOREPLACE != 0 && c.IsRename(oldName, newName)
}

// IsRename reports whether c is a rename, other than an exchange, with paths that end in oldName and newName.
func (c PathCall) IsRename(oldName, newName string) bool {
	isMove := c.Number == unix.SYS_RENAMEAT2 && c.Arguments[4]&unix.RENAME_EXCHANGE == 0 || isArchitectureRename(c.Number)
	return isMove && path.Base(c.paths[0]) == oldName && path.Base(c.paths[1]) == newName
}

// HasDirectory reports whether a path of c has name before its last component.
func (c PathCall) HasDirectory(name string) bool {
	return slices.ContainsFunc(c.paths[:], func(argument string) bool {
		return strings.Contains("/"+strings.TrimRight(argument, "/"), "/"+name+"/")
	})
}
