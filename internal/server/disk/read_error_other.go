//go:build !linux

package disk

import "syscall"

// errStructureCorrupt has no number of its own on this system.
const errStructureCorrupt = syscall.EBADMSG
