package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Archive is a full backup that a member has opened. It is a treecopy.Source.
type Archive struct {
	input io.ReaderAt
	*index
	volumeID uint64
	// keys only decrypts. Its volume may not exist.
	keys *client.Volume
}

// OpenArchive reads a backup once, checks its checksums and indexes it. The caller closes the result.
func OpenArchive(ctx context.Context, c *client.Client, input io.ReaderAt) (*Archive, error) {
	if c.Config().Identity == nil {
		return nil, errcode.New(errcode.InvalidArgument, "no identity is configured; only a member can decrypt a backup")
	}
	stream, err := newFullStreamReader(io.NewSectionReader(input, 0, math.MaxInt64))
	if err != nil {
		return nil, err
	}
	a := &Archive{input: input, volumeID: stream.header.Id.Volume}
	if a.index, err = newIndex(); err != nil {
		return nil, err
	}
	stored := &storedKeyring{deviceKey: c.Config().Identity.VerifyingKey()}
	_, err = stream.visitRecords(func(record *wire.BackupRecord) error {
		stored.addRecord(record)
		if window := record.GetWindow(); window != nil {
			return cmp.Or(ctx.Err(), a.indexWindow(window, stream.offset))
		}
		return cmp.Or(ctx.Err(), a.applyRecord(record))
	})
	if err == nil {
		a.keys, err = stored.openKeys(ctx, c, stream.header.VolumeName, a.volumeID)
	}
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

// indexWindow relies on the sealed blocks being the last field of their record. Otherwise they fail authentication.
func (a *Archive) indexWindow(window *wire.BackupWindow, recordEnd int64) error {
	err := a.storeMessage(makeKey(prefixState, window.File), window.State)
	offset := uint64(recordEnd) - checksumSize - uint64(len(window.SealedBlocks))
	for _, extent := range window.Extents {
		key := binary.BigEndian.AppendUint64(makeKey(prefixExtent, window.File), extent.FirstBlock+uint64(extent.BlockCount)-1)
		err = cmp.Or(err, a.storeMessage(binary.BigEndian.AppendUint64(key, offset), extent))
		offset += uint64(extent.BlockCount) * format.SealedBlockSize
	}
	return err
}

func (a *Archive) loadState(file []byte) (*wire.FileState, error) {
	state := &wire.FileState{}
	err := a.loadMessage(makeKey(prefixState, file), state)
	if err == nil && state.BlockCount == 0 {
		err = errcode.New(errcode.Corrupt, "the backup lacks the contents of file %x", file)
	}
	return state, err
}

// ReadDirectory implements treecopy.Source.
func (a *Archive) ReadDirectory(ctx context.Context, id format.FileID, cursor []byte) (entries []namespace.Entry, next []byte, err error) {
	page, err := a.readPage(id[:], cursor)
	if err != nil {
		return nil, nil, err
	}
	entries = make([]namespace.Entry, len(page.Entries))
	for index, exported := range page.Entries {
		if view := exported.View; view.State != nil && view.State.BlockCount == 0 { // It is the mark of markLostContents.
			view.State = nil
		} else if view.Inode.Type == wire.Inode_FILE {
			if view.State, err = a.loadState(view.File); err != nil {
				return nil, nil, err
			}
		}
		if entries[index], err = a.keys.OpenExportedEntry(ctx, exported); err != nil {
			return nil, nil, err
		}
	}
	return entries, page.NextPageToken, nil
}

// GetExtendedAttributes implements treecopy.Source.
func (a *Archive) GetExtendedAttributes(ctx context.Context, id format.FileID) (map[string][]byte, error) {
	view, err := a.loadInode(id[:])
	if err != nil {
		return nil, err
	}
	return a.keys.OpenExportedAttributes(ctx, view)
}
