package caller

import "golang.org/x/sys/unix"

// compatCalls maps the i386 numbers of the calls that read, write or truncate a descriptor to the native ones. No native
// call with one of those numbers changes a file's contents, or reads them into a buffer of its caller.
var compatCalls = map[uint64]uint64{
	3: unix.SYS_READ, 145: unix.SYS_READV, 180: unix.SYS_PREAD64, 333: unix.SYS_PREADV, 378: unix.SYS_PREADV2,
	4: unix.SYS_WRITE, 146: unix.SYS_WRITEV, 181: unix.SYS_PWRITE64, 334: unix.SYS_PWRITEV, 379: unix.SYS_PWRITEV2,
	187: unix.SYS_SENDFILE, 239: unix.SYS_SENDFILE, 313: unix.SYS_SPLICE, 377: unix.SYS_COPY_FILE_RANGE,
	93: unix.SYS_FTRUNCATE, 194: unix.SYS_FTRUNCATE,
}
