//go:build linux && !amd64 && !arm64

package caller

func getArchitecturePathArguments(uint64) []int { return nil }

// IsArchitectureAccess reports whether a call is access(2), which not every architecture has.
func IsArchitectureAccess(uint64) bool { return false }

// isArchitectureRename reports whether a call is rename(2) or renameat(2), which not every architecture has.
func isArchitectureRename(uint64) bool { return false }
