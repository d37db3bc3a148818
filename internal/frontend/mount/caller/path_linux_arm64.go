package caller

import "golang.org/x/sys/unix"

// getArchitecturePathArguments is GetPathArguments for the calls that not every architecture has.
func getArchitecturePathArguments(number uint64) []int {
	switch number {
	case unix.SYS_NEWFSTATAT:
		return []int{1}
	case unix.SYS_RENAMEAT:
		return []int{1, 3}
	}
	return nil
}

// IsArchitectureAccess reports whether a call is access(2), which not every architecture has.
func IsArchitectureAccess(uint64) bool { return false }

// isArchitectureRename reports whether a call is rename(2) or renameat(2), which not every architecture has.
func isArchitectureRename(number uint64) bool { return number == unix.SYS_RENAMEAT }
