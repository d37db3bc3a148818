package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Kernels before 6.13 lack two of these calls, so TestCallUnderInodeLockAfterAttributeChange cannot make them.
func TestLockingAttributeCalls(t *testing.T) {
	for _, number := range []uint64{unix.SYS_UTIME, unix.SYS_UTIMES, unix.SYS_FUTIMESAT, unix.SYS_SETXATTRAT, unix.SYS_REMOVEXATTRAT} {
		require.True(t, isLockingAttributeCall(systemCall{number: number}), "call %d", number)
	}
	const compatStat64, compatLstat64, compatFstat64, compatFstatAt64, compatStatx = 195, 196, 197, 300, 383
	for _, number := range []uint64{unix.SYS_FSTAT, unix.SYS_STATX, compatStat64, compatLstat64, compatFstat64, compatFstatAt64, compatStatx} {
		require.False(t, isLockingAttributeCall(systemCall{number: number}), "call %d", number)
	}
}
