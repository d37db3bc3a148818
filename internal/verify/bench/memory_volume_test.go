package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// memoryVolume is a linearizable Volume. Each call takes effect between two random delays.
type memoryVolume struct {
	cluster *wire.ClusterInfo

	maxDelay time.Duration

	mutex       sync.Mutex
	random      *rand.Rand
	files       map[format.FileID][]byte
	directories map[format.FileID]map[string]namespace.Info
}

func newMemoryVolume(seed uint64) *memoryVolume {
	return &memoryVolume{
		maxDelay:    2 * time.Millisecond,
		random:      rand.New(rand.NewPCG(seed, 0)),
		files:       map[format.FileID][]byte{},
		directories: map[format.FileID]map[string]namespace.Info{format.RootID: {}},
	}
}

func (v *memoryVolume) chooseBelow(limit int64) int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.random.Int64N(limit)
}

// enter waits and locks the volume. Its result unlocks it and waits again.
func (v *memoryVolume) enter() (leave func()) {
	time.Sleep(time.Duration(v.chooseBelow(int64(v.maxDelay))))
	v.mutex.Lock()
	return func() {
		v.mutex.Unlock()
		time.Sleep(time.Duration(v.chooseBelow(int64(v.maxDelay))))
	}
}

func (v *memoryVolume) resize(file format.FileID, size int64) {
	data := v.files[file]
	v.files[file] = append(data[:min(size, int64(len(data)))], make([]byte, max(0, size-int64(len(data))))...)
}

func (v *memoryVolume) Create(_ context.Context, parent format.FileID, name string, inode namespace.NewInode) (namespace.Info, error) {
	defer v.enter()()
	info := namespace.Info{ID: format.NewFileID(), Mode: inode.Mode}
	if inode.Mode.IsDir() {
		v.directories[info.ID] = map[string]namespace.Info{}
	} else {
		v.files[info.ID] = append([]byte(nil), inode.Data...)
	}
	v.directories[parent][name] = info
	return info, nil
}

func (v *memoryVolume) Lookup(_ context.Context, parent format.FileID, name string) (namespace.Info, error) {
	defer v.enter()()
	if info, ok := v.directories[parent][name]; ok {
		return info, nil
	}
	return namespace.Info{}, errcode.NotFound
}

func (v *memoryVolume) ReadDirectory(_ context.Context, id format.FileID, _ []byte) (entries []namespace.Entry, next []byte, err error) {
	defer v.enter()()
	for name, info := range v.directories[id] {
		entries = append(entries, namespace.Entry{Name: name, Info: info})
	}
	return entries, nil, nil
}

func (v *memoryVolume) Unlink(_ context.Context, parent format.FileID, name string) error {
	defer v.enter()()
	delete(v.files, v.directories[parent][name].ID)
	delete(v.directories[parent], name)
	return nil
}

func (v *memoryVolume) RemoveDirectory(_ context.Context, parent format.FileID, name string) error {
	defer v.enter()()
	if len(v.directories[v.directories[parent][name].ID]) > 0 {
		return errcode.NotEmpty
	}
	delete(v.directories[parent], name)
	return nil
}

func (v *memoryVolume) StatContent(_ context.Context, file format.FileID) (content.Info, error) {
	defer v.enter()()
	return content.Info{Size: int64(len(v.files[file]))}, nil
}

func (v *memoryVolume) ReadAt(_ context.Context, file format.FileID, buffer []byte, offset int64) (int, error) {
	defer v.enter()()
	return copy(buffer, v.files[file][min(offset, int64(len(v.files[file]))):]), nil
}

func (v *memoryVolume) WriteAt(_ context.Context, file format.FileID, data []byte, offset int64) error {
	defer v.enter()()
	v.resize(file, max(int64(len(v.files[file])), offset+int64(len(data))))
	copy(v.files[file][offset:], data)
	return nil
}

func (v *memoryVolume) Append(_ context.Context, file format.FileID, data []byte) (int64, error) {
	defer v.enter()()
	v.files[file] = append(v.files[file], data...)
	return int64(len(v.files[file]) - len(data)), nil
}

func (v *memoryVolume) Truncate(_ context.Context, file format.FileID, length int64) error {
	defer v.enter()()
	v.resize(file, length)
	return nil
}

func (*memoryVolume) GetTraffic() rpc.Traffic { return rpc.Traffic{} }

func (v *memoryVolume) GetCluster(context.Context) (*wire.ClusterInfo, error) { return v.cluster, nil }

func (*memoryVolume) ReadServerLoad(context.Context) (map[string]MethodLoad, error) {
	return map[string]MethodLoad{}, nil
}
