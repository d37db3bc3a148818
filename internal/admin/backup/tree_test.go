package backup_test

import (
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func (f *fixture) delayBackup(delay time.Duration) {
	f.source.Net.SetHostFaults("backup", simnet.Faults{MinDelay: delay, MaxDelay: delay})
}

// A directory alternates between two parents, so that it is never in the one that the backup lists next.
func TestBackupKeepsDirectoryThatKeepsMoving(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		parent := f.create(format.RootID, "parent", namespace.NewInode{Mode: fs.ModeDir})
		moving := f.create(parent, "moving", namespace.NewInode{Mode: fs.ModeDir})
		for index := range 50 {
			f.create(moving, fmt.Sprint(index), namespace.NewInode{})
		}
		f.delayBackup(100 * time.Millisecond)
		otherParents := map[format.FileID]format.FileID{format.RootID: parent, parent: format.RootID}
		f.observer.Store(new(func(request rpc.Message) {
			if export, ok := request.(*wire.ExportDirectoryRequest); ok && format.FileID(export.Directory) != moving {
				listed := format.FileID(export.Directory)
				time.AfterFunc(20*time.Millisecond, func() { assert.NoError(t, f.Rename(f.ctx, otherParents[listed], "moving", listed, "moving", 0)) })
			}
		}))
		require.Equal(t, 53, len(f.readTree(f.restore(f.writeBackup()))))
	})
}

// runAfterRequest calls action once, shortly after the source has received a Request.
func runAfterRequest[Request rpc.Message](f *fixture, action func()) {
	var once sync.Once
	f.observer.Store(new(func(request rpc.Message) {
		if _, ok := request.(Request); ok {
			once.Do(func() { time.AfterFunc(20*time.Millisecond, action) })
		}
	}))
}

// Documents are saved by rename while the backup copies its first files.
func TestBackupKeepsFilesThatAreReplacedDuringTheCopy(t *testing.T) {
	const documentCount = 50
	runFixture(t, func(t *testing.T, f *fixture) {
		for index := range documentCount {
			f.create(format.RootID, fmt.Sprint(index), namespace.NewInode{Data: []byte("old")})
			f.create(format.RootID, fmt.Sprint(index, ".tmp"), namespace.NewInode{Data: []byte("new")})
		}
		f.delayBackup(300 * time.Millisecond)
		runAfterRequest[*wire.ListInodesRequest](f, func() {
			for index := range documentCount {
				assert.NoError(t, f.Rename(f.ctx, format.RootID, fmt.Sprint(index, ".tmp"), format.RootID, fmt.Sprint(index), 0))
			}
		})
		nodes := f.readTree(f.restore(f.writeBackup()))
		for index := range documentCount {
			document := nodes[fmt.Sprint("/", index)]
			require.Equal(t, "old", string(document.data))
			require.Equal(t, "new", string(nodes[fmt.Sprint("/", index, ".tmp")].data))
			require.EqualValues(t, 1, document.LinkCount)
		}
	})
}

func TestBackupSkipsHoles(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		file, offsets := f.create(format.RootID, "sparse", namespace.NewInode{}), []int64{0, 1<<40 - 2, 1 << 59, 1<<60 - 4}
		for _, offset := range offsets {
			require.NoError(t, f.WriteAt(f.ctx, file, []byte("data"), offset))
		}
		var lookupCount atomic.Int64
		f.observer.Store(new(func(request rpc.Message) {
			if _, ok := request.(*wire.LookupRequest); ok && lookupCount.Add(1) == 20 {
				go f.source.Net.Crash("backup") // A scan of the holes would not end.
			}
		}))
		restored := f.restore(f.writeBackup())
		for _, offset := range offsets {
			data := make([]byte, 4)
			_, err := restored.ReadAt(f.ctx, file, data, offset)
			require.NoError(t, err)
			require.Equal(t, "data", string(data))
		}
	})
}
