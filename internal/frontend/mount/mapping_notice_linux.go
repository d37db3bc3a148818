package mount

// The destination of a read can be a mapping of another mount on this machine. A mount whose pages can be such a destination
// therefore holds a read lock on /dev/fuse, on the byte at its connection ID, which is also its device number.

import (
	"fmt"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// setMappingNotice takes or releases the lock. Only a foreign write lock makes that fail.
func (d *fuseDevice) setMappingNotice(connectionID uint32, isSet bool) error {
	lock := unix.Flock_t{Type: unix.F_UNLCK, Start: int64(connectionID), Len: 1}
	if isSet {
		lock.Type = unix.F_RDLCK
	}
	return d.applyLockCommand(unix.F_OFD_SETLK, &lock)
}

// hasMappingNotice reports whether another mount has the lock, among count connections from firstID. A count of 0 has no limit.
func (d *fuseDevice) hasMappingNotice(firstID, count uint32) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(firstID), Len: int64(count)}
	return d.applyLockCommand(unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

func (d *fuseDevice) applyLockCommand(command int, lock *unix.Flock_t) error {
	_, err := d.useDescriptor(func(descriptor int) (int, error) { return 0, unix.FcntlFlock(uintptr(descriptor), command, lock) })
	return err
}

// mappedCaches has the volumes for which a mount holds the lock. The zero value is empty.
type mappedCaches struct {
	mutex sync.Mutex
	// caches is replaced on each change.
	caches []*pageCache
}

func (m *mappedCaches) listCaches() []*pageCache {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.caches
}

// updateMappingNotice is called with mappingTable.mutex held.
func (c *pageCache) updateMappingNotice(isSet bool) {
	m := &c.mappedCaches
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.caches = slices.DeleteFunc(slices.Clone(m.caches), func(other *pageCache) bool { return other == c }); isSet {
		m.caches = append(m.caches, c)
	}
	if err := c.prober.device.setMappingNotice(c.prober.connectionID.Load(), len(m.caches) > 0); err != nil {
		c.logger.Warn("locking /dev/fuse failed, so a read from another mount into a mapping can be lost", "error", err)
	}
}

// mappingQuery is struct procmap_query of linux/fs.h.
type mappingQuery struct {
	size, flags, address     uint64
	_, end                   uint64
	_                        [4]uint64
	deviceMajor, deviceMinor uint32
	_                        [3]uint64
}

// mayMapOtherMount is false if a thread has no writable shared mapping on a mount with the lock. Since Linux 6.11
// that spares most reads the trace and the text of all their caller's mappings.
func (d *fuseDevice) mayMapOtherMount(threadID uint32) bool {
	const procmapQuery, isWritable, isShared, findsNext, hasFile = 0xc0686611, 0x2, 0x8, 0x10, 0x20
	if !d.hasMappingNotice(0, 0) {
		return false
	}
	descriptor, err := unix.Open(fmt.Sprintf("/proc/%d/maps", threadID), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	for query := new(mappingQuery); ; {
		*query = mappingQuery{size: uint64(unsafe.Sizeof(*query)), flags: isWritable | isShared | findsNext | hasFile, address: query.end}
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), procmapQuery, uintptr(unsafe.Pointer(query))); errno != 0 {
			return errno != unix.ENOENT
		}
		if d.isOtherMount(query.deviceMajor, query.deviceMinor) {
			return true
		}
	}
}

// isOtherMount reports whether a device is another mount that has the lock.
func (d *fuseDevice) isOtherMount(major, minor uint32) bool {
	return major == 0 && d.hasMappingNotice(minor, 1)
}
