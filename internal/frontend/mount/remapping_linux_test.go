package mount_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// remappedFile is a writable mapping of "file" on mount B that is replaced after each refused store, which ends the poisoning.
type remappedFile struct {
	path string
	// mayRefuse is false if a refused store is an error.
	mayRefuse bool

	mutex      sync.RWMutex
	file       *os.File
	mapping    []byte
	remapCount int
}

func (f *fixture) newRemappedFile(contents string, mappingSize int, mayRefuse bool) *remappedFile {
	r := &remappedFile{path: f.onB("file"), mayRefuse: mayRefuse}
	f.writeFile(f.onA("file"), contents)
	err := r.open(mappingSize)
	if errors.Is(err, unix.ENODEV) {
		require.NoError(f, r.file.Close())
		f.Skip("MAP_SHARED with direct I/O needs Linux 6.6")
	}
	require.NoError(f, err)
	f.Cleanup(func() {
		f.Logf("remapCount is %d", r.remapCount)
		require.NoError(f, r.close())
	})
	return r
}

func (r *remappedFile) open(mappingSize int) (err error) {
	if r.file, err = os.OpenFile(r.path, os.O_RDWR, 0); err == nil {
		r.mapping, err = unix.Mmap(int(r.file.Fd()), 0, mappingSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	return err
}

func (r *remappedFile) close() error {
	defer r.file.Close() // It can report the same refusal again.
	return unix.Munmap(r.mapping)
}

func (r *remappedFile) syncMapping() error { return unix.Msync(r.mapping, unix.MS_SYNC) }

// useDescriptor runs call, none of whose errors is a refusal.
func (r *remappedFile) useDescriptor(call func(descriptor int) error) error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return call(int(r.file.Fd()))
}

// useMapping runs access. If that is refused, it returns once a new mapping works.
func (r *remappedFile) useMapping(access func() error) error {
	r.mutex.RLock()
	remapCount, err := r.remapCount, catchFault(access)
	r.mutex.RUnlock()
	if !r.mayRefuse || !isRefusedStore(err) {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.remapCount != remapCount {
		return nil
	}
	r.remapCount++
	// The poisoning ends with the old descriptor's RELEASE, which is asynchronous.
	for deadline := time.Now().Add(20 * time.Second); isRefusedStore(err) && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if err = errors.Join(r.close(), r.open(len(r.mapping))); err == nil {
			err = catchFault(func() error { getWord(r.mapping, 0).Load(); return r.syncMapping() })
		}
	}
	if err != nil {
		return fmt.Errorf("map %s again after a refused store: %w", r.path, err)
	}
	return nil
}

// requireStoreUnderLock follows the last change by another client, and requires that a store is no longer refused.
func (r *remappedFile) requireStoreUnderLock(f *fixture, offset int, data string) {
	require.NoError(f, unix.Flock(int(r.file.Fd()), unix.LOCK_EX))
	require.NoError(f, storeAndSync(r.mapping, offset, data))
	require.Equal(f, data, readFile(f.T, f.onA("file"))[offset:offset+len(data)])
}
