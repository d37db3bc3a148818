package mount

import (
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/frontend/mount/caller"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

func describeRead(opened *openHandle, in *fuse.ReadIn) caller.DataRequest {
	return caller.DataRequest{InodeNumber: opened.inodeNumber, Offset: in.Offset, ThreadID: in.Pid, Size: in.Size, OpenFlags: in.Flags}
}

// traceRead returns the call of a direct READ, if that reads into buffers.
func traceRead(ctx context.Context, opened *openHandle, in *fuse.ReadIn) (call caller.DataCall, ok bool) {
	call, ok = describeRead(opened, in).TraceCall(ctx)
	return call, ok && call.Size > 0
}

func (f *fileSystem) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (result fuse.ReadResult, status fuse.Status) {
	var read *pageRead
	if in.ReadFlags&fuse.READ_LOCKOWNER == 0 {
		pages := &f.nodes.get(in.NodeId).pages
		read = pages.addRead(in)
		defer pages.removeRead(read)
	}
	status = f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) (err error) {
		var byteCount int
		mayBeLaterPart := f.splitCalls.findPreviousRead(in) != nil
		if read != nil {
			byteCount, err = f.readPages(ctx, file, read, in, buffer[:in.Size])
		} else if byteCount, err = f.readDirect(ctx, in, buffer[:in.Size]); err == nil {
			err = f.volume.CheckLocks(ctx, file.id)
		}
		if err == nil {
			err = f.cache.storeIntoMappings(ctx, f.handles.get(in.Fh), in, buffer[:byteCount])
		}
		if err != nil {
			byteCount = 0
		}
		if opened := f.handles.get(in.Fh); read == nil && byteCount < int(in.Size) && (byteCount > 0 || mayBeLaterPart) {
			opened.offsets.recordShortCall(ctx, &f.ringOffsets, describeRead(opened, in))
		}
		// go-fuse replaces the status of any reply that has a result, so an error would read as EOF.
		if err == nil {
			result = fuse.ReadResultData(buffer[:byteCount])
		}
		return err
	})
	return result, status
}

func (f *fileSystem) readDirect(ctx context.Context, in *fuse.ReadIn, buffer []byte) (int, error) {
	if err := f.checkAnonymousCaller(&in.InHeader); err != nil {
		return 0, err
	}
	opened, previous := f.handles.get(in.Fh), f.splitCalls.findPreviousRead(in)
	f.splitCalls.readParts.Remove(in.Pid)
	if joined := f.splitCalls.takeJoinedRead(ctx, opened, in); joined != nil {
		return f.splitCalls.serveJoinedRead(opened, in, joined, buffer), nil
	}
	if in.Offset < format.BlockSize {
		f.prefetcher.RecordRead(f.lifetime, opened.fileID)
		f.prefetcher.WaitForPrefetch(ctx, opened.fileID)
	}
	baseGeneration := opened.baseGeneration.Load() // HasForeignChange needs an info that is fetched later.
	byteCount, info, err := opened.file.ReadWithInfo(ctx, buffer, int64(in.Offset))
	if err != nil || byteCount == 0 { // The end of the file is right for any call.
		return 0, err
	}
	callGeneration := baseGeneration
	if previous != nil { // A lock between two requests of a call must not renew that call.
		callGeneration = previous.baseGeneration
	}
	hasForeignChange, err := f.volume.HasForeignChange(ctx, opened.fileID, callGeneration, info)
	if err == nil {
		err = opened.checkRead(ctx, describeRead(opened, in), &f.ringOffsets, hasForeignChange)
	}
	if err != nil {
		if errors.Is(err, errUntraced) { // io_uring continues a short read in a new call.
			opened.baseGeneration.CompareAndSwap(baseGeneration, callGeneration)
		}
		return 0, err
	}
	end, generation := in.Offset+uint64(byteCount), info.GetPlaintextGeneration()
	if previous != nil && (generation == 0 || generation != previous.generation) {
		if call, isTraced := traceRead(ctx, opened, in); isTraced && call.Offset < in.Offset {
			return f.splitCalls.restartRead(ctx, opened, in, call, buffer)
		}
	}
	if byteCount == len(buffer) && len(buffer) >= caller.MinSplitSize {
		f.splitCalls.readParts.Add(in.Pid, &readPart{in.Fh, end, generation, baseGeneration})
	}
	return byteCount, nil
}
