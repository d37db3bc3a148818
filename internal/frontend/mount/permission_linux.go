package mount

import (
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/client"
)

// checkOpenPermission repeats the kernel's check of an open(2) with flags. The result is ESTALE if that
// depends on a capability of the caller, or on groups that the mount cannot see.
func checkOpenPermission(info client.Info, caller fuse.Caller, flags uint32) error {
	var required fs.FileMode
	if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		required |= unix.R_OK
	}
	if isOpenForWriting(flags) {
		required |= unix.W_OK
	}
	isOwnerPermitted, isGroupPermitted, isPermitted := info.Mode>>6&required == required, info.Mode>>3&required == required, info.Mode&required == required
	switch {
	case caller.Uid == 0:
		isPermitted = true
	case caller.Uid == info.UID:
		isPermitted = isOwnerPermitted
	case caller.Gid == info.GID:
		isPermitted = isGroupPermitted
	case isGroupPermitted != isPermitted:
		groups, isVisible := readStatusLine(caller.Pid, "Groups")
		if !isVisible {
			return errnoError(syscall.ESTALE)
		}
		if slices.Contains(strings.Fields(groups), strconv.FormatUint(uint64(info.GID), 10)) {
			isPermitted = isGroupPermitted
		}
	}
	switch {
	case isPermitted:
		return nil
	case readStatusField(caller.Pid, "CapEff", 16)&(1<<unix.CAP_DAC_OVERRIDE|1<<unix.CAP_DAC_READ_SEARCH) != 0:
		return errnoError(syscall.ESTALE)
	}
	return errnoError(syscall.EACCES)
}
