package mount

// These are the opcodes in linux/fuse.h that the mount tells apart. go-fuse exports none.
const (
	opcodeLookup        = 1
	opcodeForget        = 2
	opcodeGetAttr       = 3
	opcodeSetAttr       = 4
	opcodeSymlink       = 6
	opcodeMknod         = 8
	opcodeMkdir         = 9
	opcodeUnlink        = 10
	opcodeRmdir         = 11
	opcodeOpen          = 14
	opcodeRead          = 15
	opcodeWrite         = 16
	opcodeRelease       = 18
	opcodeFsync         = 20
	opcodeSetXAttr      = 21
	opcodeGetXAttr      = 22
	opcodeRemoveXAttr   = 24
	opcodeFlush         = 25
	opcodeOpenDir       = 27
	opcodeReadDir       = 28
	opcodeReleaseDir    = 29
	opcodeSetLock       = 32
	opcodeSetLockWait   = 33
	opcodeAccess        = 34
	opcodeCreate        = 35
	opcodeBatchForget   = 42
	opcodeCopyFileRange = 47
	opcodeTmpfile       = 51
)
