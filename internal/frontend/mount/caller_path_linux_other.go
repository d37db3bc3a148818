//go:build linux && !amd64 && !arm64

package mount

func getArchitecturePathArguments(uint64) []int { return nil }

func isArchitectureAccess(uint64) bool { return false }
