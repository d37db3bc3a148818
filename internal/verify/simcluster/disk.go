package simcluster

import (
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskFaults apply to the files of the Raft log and the fragment log, whose syncs precede every
// acknowledgement. Pebble's files are exempt: it syncs some of them under a mutex, which would stop
// the virtual clock, and it ends the process when a sync of its manifest fails.
type diskFaults struct {
	syncDelay  atomic.Int64
	failsSyncs atomic.Bool
	failsReads atomic.Bool
	isHung     atomic.Bool
}

// SetSyncDelay makes each sync of the node's log take delay. A crash meanwhile can lose the data.
func (n *Node) SetSyncDelay(delay time.Duration) { n.faults.syncDelay.Store(int64(delay)) }

// SetSyncFailure sets whether syncs of the node's log fail with EIO and make nothing durable.
func (n *Node) SetSyncFailure(fails bool) { n.faults.failsSyncs.Store(fails) }

// SetReadFailure sets whether reads of the node's log fail with EIO.
func (n *Node) SetReadFailure(fails bool) { n.faults.failsReads.Store(fails) }

// SetSyncsHung sets whether syncs of the node's log block. Stopping or crashing the node waits for them.
func (n *Node) SetSyncsHung(isHung bool) { n.faults.isHung.Store(isHung) }

type faultyFS struct {
	vfs.FS
	faults *diskFaults
}

func (f faultyFS) Unwrap() vfs.FS { return f.FS }

func (f faultyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		delayFlushRetry(name) // The drive was emptied before its failed store had closed.
	}
	return f.wrapFile(name, file), err
}

func (f faultyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return f.wrapFile(name, file), err
}

func (f faultyFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return f.wrapFile(name, file), err
}

func (f faultyFS) wrapFile(name string, file vfs.File) vfs.File {
	if file == nil || !strings.Contains(name, "/log/") {
		return file
	}
	return faultyFile{file, f.faults}
}

type faultyFile struct {
	vfs.File
	faults *diskFaults
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.faults.failsReads.Load() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f faultyFile) Sync() error { return f.SyncData() }

func (f faultyFile) SyncData() error {
	time.Sleep(time.Duration(f.faults.syncDelay.Load()))
	for f.faults.isHung.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	if f.faults.failsSyncs.Load() {
		return syscall.EIO
	}
	return f.File.SyncData()
}
