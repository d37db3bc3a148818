package bench

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// memoryVolume is a linearizable Volume. Each call takes effect between two random delays.
type memoryVolume struct {
	cluster *wire.ClusterInfo

	maxDelay time.Duration

	mutex       sync.Mutex
	random      *rand.Rand
	files       map[string][]byte
	directories map[string]bool
}

func newMemoryVolume(seed uint64) *memoryVolume {
	return &memoryVolume{
		maxDelay:    2 * time.Millisecond,
		random:      rand.New(rand.NewPCG(seed, 0)),
		files:       map[string][]byte{},
		directories: map[string]bool{},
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

func (v *memoryVolume) resize(file string, size int64) {
	data := v.files[file]
	v.files[file] = append(data[:min(size, int64(len(data)))], make([]byte, max(0, size-int64(len(data))))...)
}

func (v *memoryVolume) Mkdir(_ context.Context, path string) error {
	defer v.enter()()
	v.directories[path] = true
	return nil
}

func (v *memoryVolume) WriteFile(_ context.Context, path string, data []byte) error {
	defer v.enter()()
	v.files[path] = slices.Clone(data)
	return nil
}

func (v *memoryVolume) OpenForWriting(_ context.Context, path string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.resize(path, int64(len(v.files[path])))
	return nil
}

func (v *memoryVolume) RemoveAll(_ context.Context, root string) error {
	defer v.enter()()
	maps.DeleteFunc(v.files, func(path string, _ []byte) bool { return strings.HasPrefix(path, root) })
	maps.DeleteFunc(v.directories, func(path string, _ bool) bool { return strings.HasPrefix(path, root) })
	return nil
}

func (v *memoryVolume) GetSize(_ context.Context, file string) (int64, error) {
	defer v.enter()()
	return int64(len(v.files[file])), nil
}

func (v *memoryVolume) ReadAt(_ context.Context, file string, buffer []byte, offset int64) (int, error) {
	defer v.enter()()
	return copy(buffer, v.files[file][min(offset, int64(len(v.files[file]))):]), nil
}

func (v *memoryVolume) WriteAt(_ context.Context, file string, data []byte, offset int64) error {
	defer v.enter()()
	v.resize(file, max(int64(len(v.files[file])), offset+int64(len(data))))
	copy(v.files[file][offset:], data)
	return nil
}

func (v *memoryVolume) Append(_ context.Context, file string, data []byte) (int64, error) {
	defer v.enter()()
	v.files[file] = append(v.files[file], data...)
	return int64(len(v.files[file]) - len(data)), nil
}

func (v *memoryVolume) Truncate(_ context.Context, file string, length int64) error {
	defer v.enter()()
	v.resize(file, length)
	return nil
}

func (*memoryVolume) GetTraffic() rpc.Traffic { return rpc.Traffic{} }

func (*memoryVolume) SetTracer(rpc.Tracer) {}

func (v *memoryVolume) GetCluster(context.Context) (*wire.ClusterInfo, error) { return v.cluster, nil }

func (*memoryVolume) ReadServerLoad(context.Context) (*Load, error) {
	return newLoad(), nil
}
