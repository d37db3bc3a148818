package witness

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/blindfs/blindfs/internal/base/eintr"
)

const cellSize = unsafe.Sizeof(Cell{})

func mapCell(path string) (*Cell, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// A store into a hole of a full file system would raise SIGBUS.
	if err := eintr.RetryCall(func() error { return unix.Fallocate(int(file.Fd()), 0, 0, int64(cellSize)) }); err != nil {
		return nil, fmt.Errorf("allocate %s: %w", path, err)
	}
	address, err := unix.MmapPtr(int(file.Fd()), 0, nil, cellSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return (*Cell)(address), nil
}
