package mount

import "golang.org/x/sys/unix"

// getArchitecturePathArguments is getPathArguments for the calls that not every architecture has.
func getArchitecturePathArguments(number uint64) []int {
	switch number {
	case unix.SYS_NEWFSTATAT:
		return []int{1}
	case unix.SYS_RENAMEAT:
		return []int{1, 3}
	}
	return nil
}

func isArchitectureAccess(uint64) bool { return false }
