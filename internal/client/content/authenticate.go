package content

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// AuthenticateBlocks fails with Corrupt unless a read would accept sealedBlocks for a range from
// wire.ListGroup. Any other error means that the range's keys could not be loaded.
func (s *Store) AuthenticateBlocks(ctx context.Context, blocks *wire.FragmentRange, sealedBlocks []byte) error {
	plaintext := newPlaintext()
	return s.OpenBlocks(ctx, blocks, sealedBlocks, func(uint64) []byte { return plaintext })
}

// OpenBlocks is like AuthenticateBlocks, and decrypts each block into getDestination(index).
func (s *Store) OpenBlocks(ctx context.Context, blocks *wire.FragmentRange, sealedBlocks []byte, getDestination func(index uint64) []byte) error {
	id, fileErr := format.ParseID[format.FileID](blocks.File)
	writeID, writeErr := format.ParseID[format.WriteID](blocks.WriteId)
	if err := errors.Join(fileErr, writeErr); err != nil {
		return errcode.New(errcode.Corrupt, "range at block %d: %v", blocks.FirstBlock, err)
	}
	if err := s.volume.LoadKeys(ctx, blocks.KeyEpoch); err != nil {
		return err
	}
	listed := extent{writeID: writeID, keyEpoch: blocks.KeyEpoch}.getPiece(blocks.FirstBlock, uint64(blocks.BlockCount))
	return s.getFile(id).openBlocks([]extent{listed}, sealedBlocks, getDestination)
}
