package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/frontend/buffered"
)

func (f *fileSystem) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (result fuse.ReadResult, status fuse.Status) {
	status = f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) error {
		var tolerance buffered.Tolerance
		isDirect := in.ReadFlags&fuse.READ_LOCKOWNER != 0
		if isDirect { // The page cache would keep stale data for longer.
			tolerance = buffered.Tolerance{MaxAge: f.options.CacheTimeout, Epoch: f.activity.changeCount.Load()}
		}
		byteCount, err := f.handles.get(in.Fh).file.ReadWithTolerance(ctx, buffer[:in.Size], int64(in.Offset), tolerance)
		if err == nil {
			err = f.volume.CheckLocks(ctx, file.id)
		}
		if err == nil && !isDirect && byteCount < int(in.Size) {
			// A short read into the page cache can lower the kernel's size.
			file.kernelSize.recordReport(requestOrigin{}, in.Offset+uint64(byteCount))
		}
		if err == nil && !isDirect {
			f.recordCachedRead(file, in.Offset, int(in.Size), buffer[:byteCount])
		}
		// go-fuse replaces the status of any reply that has a result, so an error would read as EOF.
		if err == nil {
			result = fuse.ReadResultData(buffer[:byteCount])
		}
		return err
	})
	return result, status
}
