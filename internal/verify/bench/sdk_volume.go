package bench

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// sdkVolume is the Volume of a real client.
type sdkVolume struct {
	volume     *blindfs.Volume
	connection *client.Client
	// openFiles has a *blindfs.File by path.
	openFiles sync.Map
	// knownFiles has a vfs fs.FileInfo for each path that any client of the connector has opened for writing.
	knownFiles *sync.Map
}

// NewConnector returns a Config.Connect that opens the named volume. Its clients use the devices in turn.
func NewConnector(volumeName string, devices ...client.Config) func(context.Context, int64) (Volume, func(), error) {
	knownFiles := new(sync.Map)
	var clientCount atomic.Int64
	return func(ctx context.Context, cacheBytes int64) (Volume, func(), error) {
		own := devices[int(clientCount.Add(1)-1)%len(devices)]
		own.CacheBytes = cacheBytes
		// blindfs.Dial would hide the connection, which has the counters.
		connection, err := client.Dial(ctx, own)
		if err != nil {
			return nil, nil, err
		}
		volume, err := (*blindfs.Client)(vfs.NewClient(connection, volumeName)).Volume(ctx, "")
		if err != nil {
			connection.Close()
			return nil, nil, err
		}
		return &sdkVolume{volume: volume, connection: connection, knownFiles: knownFiles}, func() { connection.Close() }, nil
	}
}

func (v *sdkVolume) Mkdir(ctx context.Context, path string) error {
	return v.volume.Mkdir(ctx, path, 0o755)
}

func (v *sdkVolume) WriteFile(ctx context.Context, path string, data []byte) error {
	return v.volume.WriteFile(ctx, path, data, 0o644)
}

// RemoveAll also purges path from the trash, if the cluster has one and the client administers the volume.
func (v *sdkVolume) RemoveAll(ctx context.Context, path string) error {
	if err := v.volume.RemoveAll(ctx, path); err != nil {
		return err
	}
	entries, err := v.volume.ListTrash(ctx)
	for _, entry := range entries {
		if entry.Path == path {
			err = v.volume.PurgeTrash(ctx, entry.ID)
			break
		}
	}
	if errors.Is(err, errcode.UnsupportedVersion) || errors.Is(err, errcode.PermissionDenied) || errors.Is(err, errcode.NotFound) {
		return nil
	}
	return err
}

func (v *sdkVolume) GetSize(ctx context.Context, path string) (int64, error) {
	info, err := v.volume.Stat(ctx, path)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (v *sdkVolume) OpenForWriting(ctx context.Context, path string) error {
	if v.findOpenFile(ctx, path) != nil {
		return nil
	}
	file, err := v.volume.OpenFile(ctx, path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	v.openFiles.Store(path, file)
	if _, isKnown := v.knownFiles.Load(path); isKnown {
		return nil
	}
	info, err := (*vfs.File)(file).Stat()
	if err == nil {
		v.knownFiles.Store(path, info)
	}
	return err
}

func (v *sdkVolume) findOpenFile(ctx context.Context, path string) *blindfs.File {
	if file, isOpen := v.openFiles.Load(path); isOpen {
		return file.(*blindfs.File).WithContext(ctx)
	}
	return nil
}

// openForRead sends no request for a file of another client. The workloads measure reads of open files, but the
// handles of every client on every file would grow with the square of the client count.
func (v *sdkVolume) openForRead(ctx context.Context, path string) (*blindfs.File, error) {
	info, isKnown := v.knownFiles.Load(path)
	if !isKnown {
		return v.volume.Open(ctx, path)
	}
	file, err := (*vfs.Volume)(v.volume).OpenByInfo(ctx, path, info.(fs.FileInfo))
	return (*blindfs.File)(file), err
}

func (v *sdkVolume) ReadAt(ctx context.Context, path string, buffer []byte, offset int64) (byteCount int, err error) {
	file := v.findOpenFile(ctx, path)
	if file == nil {
		if file, err = v.openForRead(ctx, path); err != nil {
			return 0, err
		}
		defer file.Close()
	}
	if byteCount, err = file.ReadAt(buffer, offset); err == io.EOF { //nolint:errorlint // A wrapped EOF is a failed connection.
		err = nil
	}
	return byteCount, err
}

func (v *sdkVolume) WriteAt(ctx context.Context, path string, data []byte, offset int64) error {
	_, err := v.findOpenFile(ctx, path).WriteAt(data, offset)
	return err
}

func (v *sdkVolume) Append(ctx context.Context, path string, data []byte) (int64, error) {
	return v.findOpenFile(ctx, path).Append(data)
}

func (v *sdkVolume) Truncate(ctx context.Context, path string, length int64) error {
	return v.findOpenFile(ctx, path).Truncate(length)
}
