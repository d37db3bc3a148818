package witness

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/base/failstop"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const (
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	// maxCellCount is far above the number of metadata servers.
	maxCellCount = 4096
)

// Cell is a few words that start as zero.
type Cell [4]atomic.Uint64

// Memory holds one server's cells. They outlast its process but not the boot, so no restored disk brings an
// old value back. The zero Memory is on the heap. It is safe for concurrent use.
type Memory struct {
	// directory is empty if the cells are on the heap.
	directory string
	prefix    string

	mutex failstop.Mutex
	cells map[string]*Cell
}

// OpenMemory keeps the cells of serverName in files of directory, which must not be part of any backup.
func OpenMemory(directory, serverName string) (*Memory, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, err
	}
	m := &Memory{directory: directory, prefix: fmt.Sprintf("%s %q ", bytes.TrimSpace(bootID), serverName)}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	_, err = m.GetCell(generationKey)
	return m, err
}

// GetCell returns the cell of key, which is valid until the process ends.
func (m *Memory) GetCell(key string) (*Cell, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getCellLocked(key)
}

func (m *Memory) getCellLocked(key string) (cell *Cell, err error) {
	if cell = m.cells[key]; cell != nil {
		return cell, nil
	}
	if len(m.cells) >= maxCellCount {
		return nil, errcode.New(errcode.TooLarge, "the witness has %d records, limit %d", len(m.cells), maxCellCount)
	}
	if cell = new(Cell); m.directory != "" {
		hash := fnv.New128a()
		_, _ = hash.Write([]byte(m.prefix + key))
		if cell, err = mapCell(filepath.Join(m.directory, fmt.Sprintf("%x", hash.Sum(nil)))); err != nil {
			return nil, err
		}
	}
	if m.cells == nil {
		m.cells = map[string]*Cell{}
	}
	m.cells[key] = cell
	return cell, nil
}

// Clone returns a copy on the heap, which is what a simulated process leaves to the next one.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := &Memory{cells: map[string]*Cell{}}
	for key, cell := range m.cells {
		clone.cells[key] = new(Cell)
		for index := range cell {
			clone.cells[key][index].Store(cell[index].Load())
		}
	}
	return clone
}
