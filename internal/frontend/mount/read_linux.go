package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

func (f *fileSystem) Read(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	opened := f.handles.get(in.Fh)
	return f.guardRead(&opened.readGuard, &opened.transfers, getInodeNumber(opened.fileID), in, func() (fuse.ReadResult, fuse.Status) { return f.serveRead(interrupt, in, buffer) })
}

func (f *fileSystem) describeRead(inodeNumber uint64, in *fuse.ReadIn) directRequest {
	return directRequest{inodeNumber, in.Offset, in.Pid, in.Size, false, f.mayBeFull(in.Size)}
}

// guardRead calls serve, which returns a result only if it succeeds, unless guard or checkRingOffset refuses the request.
func (f *fileSystem) guardRead(guard *continuationGuard, history *transferHistory, inodeNumber uint64, in *fuse.ReadIn, serve func() (fuse.ReadResult, fuse.Status)) (result fuse.ReadResult, status fuse.Status) {
	if in.ReadFlags&fuse.READ_LOCKOWNER == 0 {
		return serve()
	}
	status = fuse.Status(errEndOfCall)
	request := f.describeRead(inodeNumber, in)
	guard.serveRequest(f.lifetime, request, func() (int, bool) {
		if err := f.checkRingOffset(f.lifetime, history, request); err != nil {
			status = fuse.Status(getErrno(err))
			return 0, true
		}
		if result, status = serve(); result == nil {
			return 0, true
		}
		history.recordTransfer(in.Offset, result.Size())
		return result.Size(), false
	})
	return result, status
}

func (f *fileSystem) serveRead(interrupt <-chan struct{}, in *fuse.ReadIn, buffer []byte) (result fuse.ReadResult, status fuse.Status) {
	var read *pageRead
	if in.ReadFlags&fuse.READ_LOCKOWNER == 0 {
		pages := &f.nodes.get(in.NodeId).pages
		read = pages.addRead(in)
		defer pages.removeRead(read)
	}
	status = f.handle(interrupt, &in.InHeader, func(ctx context.Context, file *node) (err error) {
		var byteCount int
		if read != nil {
			byteCount, err = f.readPages(ctx, file, read, in, buffer[:in.Size])
		} else if byteCount, err = f.readAndCatchUp(ctx, file, in, buffer[:in.Size]); err == nil {
			err = f.volume.CheckLocks(ctx, file.id)
		}
		if err == nil {
			err = f.cache.storeIntoMappings(ctx, f.handles.get(in.Fh), in, buffer[:byteCount])
		}
		// go-fuse replaces the status of any reply that has a result, so an error would read as EOF.
		if err == nil {
			result = fuse.ReadResultData(buffer[:byteCount])
		}
		return err
	})
	return result, status
}

func (f *fileSystem) readDirect(ctx context.Context, file *node, in *fuse.ReadIn, buffer []byte) (int, error) {
	opened := f.handles.get(in.Fh)
	if err := f.checkAnonymousCaller(&in.InHeader); err != nil {
		return 0, err
	}
	if joined := f.takeJoinedRead(ctx, opened, in); joined != nil {
		return f.serveJoinedRead(opened, in, joined, buffer), nil
	}
	if in.Offset < format.BlockSize {
		f.prefetcher.RecordRead(f.lifetime, opened.fileID)
		f.prefetcher.WaitForPrefetch(ctx, opened.fileID)
	}
	previous, writeCount := f.findPreviousRead(in), file.finishedWriteCount.Load()
	byteCount, generation, _, err := opened.file.ReadWithGeneration(ctx, buffer, int64(in.Offset))
	if err != nil {
		return 0, err
	}
	continued := opened.shortReads.takeContinuedRead(in)
	if previous != nil && byteCount > 0 && (generation == 0 || generation != previous.generation) {
		call, isTraced := traceRead(ctx, opened, in)
		if isTraced && call.offset < in.Offset {
			return f.restartRead(ctx, opened, in, call, buffer)
		}
		if !isTraced && call.isAsynchronous() && file.startedWriteCount.Load() != previous.writeCount {
			// A program that rewrites the blocks that it reads expects no EINTR, so the request counts as a new call.
			previous = nil
		} else if !isTraced && previous.mayContinue(call.systemCall) && f.mayEndCall(in.Pid) {
			var isUnchanged bool
			if byteCount, generation, isUnchanged = f.readAfterDigests(ctx, opened, in, previous.digests, buffer); !isUnchanged {
				f.recordReadPart(opened, in, previous, nil, 0, 0)
				return 0, errEndOfCall
			}
		}
	}
	if continued != nil && byteCount > 0 && f.mustMatchShortRead(ctx, file, in, continued) {
		checkedGeneration := generation
		var isUnchanged bool
		byteCount, generation, isUnchanged = f.readAfterDigests(ctx, opened, in, continued.digests, buffer)
		if !isUnchanged || previous != nil && generation != checkedGeneration {
			f.recordReadPart(opened, in, nil, nil, 0, 0)
			return 0, errEndOfCall
		}
		if previous == nil && (in.Size == continued.remainingSize || byteCount == len(buffer)) {
			previous = &continued.readPart
		}
	}
	f.recordReadPart(opened, in, previous, buffer[:byteCount], generation, writeCount)
	return byteCount, nil
}
