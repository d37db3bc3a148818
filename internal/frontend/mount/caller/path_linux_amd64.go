package caller

import "golang.org/x/sys/unix"

// getArchitecturePathArguments is GetPathArguments for the calls that not every architecture has.
func getArchitecturePathArguments(number uint64) []int {
	switch number {
	case unix.SYS_OPEN, unix.SYS_CREAT, unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_ACCESS, unix.SYS_READLINK, unix.SYS_MKDIR, unix.SYS_RMDIR,
		unix.SYS_UNLINK, unix.SYS_CHMOD, unix.SYS_CHOWN, unix.SYS_LCHOWN:
		return []int{0}
	case unix.SYS_NEWFSTATAT, unix.SYS_SYMLINK:
		return []int{1}
	case unix.SYS_RENAME, unix.SYS_LINK:
		return []int{0, 1}
	case unix.SYS_RENAMEAT:
		return []int{1, 3}
	}
	return nil
}

// IsArchitectureAccess reports whether a call is access(2), which not every architecture has.
func IsArchitectureAccess(number uint64) bool { return number == unix.SYS_ACCESS }

// isArchitectureRename reports whether a call is rename(2) or renameat(2), which not every architecture has.
func isArchitectureRename(number uint64) bool {
	return number == unix.SYS_RENAME || number == unix.SYS_RENAMEAT
}
