package caller

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// maxIdleTraceFiles bounds the descriptors in traceFiles.
const maxIdleTraceFiles = 64

// traceFile is an open file of /proc/THREAD that each write reads. Opening it costs more than reading it.
// It belongs to one thread and not to its ID, so it is unreadable once that thread has exited.
type traceFile struct {
	threadID   uint32
	name       string
	descriptor int
}

// traceFiles has the files that no call is reading, from the least to the most recently used.
var traceFiles struct {
	mutex sync.Mutex
	idle  []traceFile
}

// readTraceFile returns the start of /proc/THREAD/NAME, which the kernel generates anew for each read at offset 0.
func readTraceFile(threadID uint32, name string, buffer []byte) (contents string, ok bool) {
	for {
		file, isReused := takeIdleTraceFile(threadID, name)
		if !isReused {
			descriptor, err := openProcFile(threadID, name)
			if err != nil {
				return "", false
			}
			file = traceFile{threadID, name, descriptor}
		}
		if size, err := unix.Pread(file.descriptor, buffer, 0); err == nil {
			addIdleTraceFile(file)
			return string(buffer[:size]), true
		}
		if unix.Close(file.descriptor); !isReused {
			return "", false
		}
	}
}

func takeIdleTraceFile(threadID uint32, name string) (file traceFile, ok bool) {
	traceFiles.mutex.Lock()
	defer traceFiles.mutex.Unlock()
	for index, file := range slices.Backward(traceFiles.idle) {
		if file.threadID == threadID && file.name == name {
			traceFiles.idle = slices.Delete(traceFiles.idle, index, index+1)
			return file, true
		}
	}
	return file, false
}

func addIdleTraceFile(file traceFile) {
	traceFiles.mutex.Lock()
	defer traceFiles.mutex.Unlock()
	if len(traceFiles.idle) == maxIdleTraceFiles {
		unix.Close(traceFiles.idle[0].descriptor)
		traceFiles.idle = slices.Delete(traceFiles.idle, 0, 1)
	}
	traceFiles.idle = append(traceFiles.idle, file)
}
