package treecopy

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/client/content"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// sourceDamageError is the damage of one source file, which must not keep the others from being restored.
type sourceDamageError struct{ error }

func (e sourceDamageError) Unwrap() error { return e.error }

// wrapSourceError takes the result of a read of the source.
func wrapSourceError(err error) error {
	if errcode.IsDamage(err) {
		return sourceDamageError{err}
	}
	return err
}

// isSmall reports whether one commit can create a copy of n.
func (n *Node) isSmall() bool {
	return n.Size < smallFileSize && (!n.Mode.IsRegular() || n.StoredBlockCount == n.BlockCount)
}

func (n *Node) getEdgeOffset() int64 { return content.GetPaddedSize(n.Size) - format.BlockSize }

// checkReadable reads every block of a regular file.
func (n *Node) checkReadable(ctx context.Context) (err error) {
	if n.isSmall() {
		_, err = n.readSmallFile(ctx)
	} else {
		_, err = n.readChunks(ctx, func(context.Context, []byte, int64) error { return nil })
	}
	return err
}

func (n *Node) readSmallFile(ctx context.Context) ([]byte, error) {
	buffer := make([]byte, content.GetPaddedSize(n.Size))
	_, err := n.tree.ReadAt(ctx, n.ID, buffer, 0)
	return buffer[:n.Size], wrapSourceError(err)
}

// readChunks calls visit in parallel for the data before the edge block, without holes, and returns that of the edge block.
func (n *Node) readChunks(ctx context.Context, visit func(ctx context.Context, chunk []byte, offset int64) error) (edgeData []byte, err error) {
	pin, err := n.tree.OpenVersion(ctx, n.ID)
	if err != nil {
		return nil, wrapSourceError(err)
	}
	defer pin.Close()
	end := n.getEdgeOffset()
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(content.TransferConcurrency)
	for offset, dataEnd := int64(0), int64(0); offset < end && err == nil && taskContext.Err() == nil; {
		if offset == dataEnd {
			offset, dataEnd, err = content.FindData(ctx, pin, offset)
			continue
		}
		start, size := offset, min(end-offset, dataEnd-offset, content.ChunkSize-offset%content.ChunkSize)
		tasks.Go(func() error {
			chunk := make([]byte, size)
			if _, err := pin.ReadAt(taskContext, chunk, start); err != nil {
				return wrapSourceError(err)
			}
			return visit(taskContext, chunk, start)
		})
		offset += size
	}
	if err := cmp.Or(tasks.Wait(), wrapSourceError(err), ctx.Err()); err != nil {
		return nil, err
	}
	edgeBlock := make([]byte, min(format.BlockSize, format.MaxFileSize-end))
	_, err = pin.ReadAt(ctx, edgeBlock, end)
	return edgeBlock[:n.Size-end], wrapSourceError(err)
}
