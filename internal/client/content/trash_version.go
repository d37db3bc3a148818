package content

import (
	"context"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// CreateTrashVersion creates the contents of versionID, which pin the current generation of the file id in the same shard. Like
// any contents, they are deleted with the session unless it creates their inode.
func (s *Store) CreateTrashVersion(ctx context.Context, id, versionID format.FileID) (Info, error) {
	ctx, cancel := s.volume.Client.WithTimeout(ctx)
	defer cancel()
	pin, err := s.getFile(id).pin(ctx, versionID[:])
	if err != nil {
		return Info{}, err
	}
	return pin.info, nil
}

// RequireTrashVersion returns a handle whose mutations move versionID to the generation that they overwrite.
func (s *Store) RequireTrashVersion(versionID format.FileID) *Store {
	derived := *s
	derived.checks.trashVersion = versionID[:]
	return &derived
}

// MarkTrashCopy returns a handle that creates and writes contents outside the quota, for a file that is to replace a trash
// version. It needs the administrator role.
func (s *Store) MarkTrashCopy() *Store {
	derived := *s
	derived.checks.isTrashCopy = true
	return &derived
}

// OpenTrashVersion authenticates sealed, the state of versionID, as that of the file id at minGeneration or later. The result
// needs no closing. Its reads fail with FileDeleted once the version is erased.
func (s *Store) OpenTrashVersion(ctx context.Context, id, versionID format.FileID, minGeneration uint64, sealed *wire.FileState) (*Pin, error) {
	f := s.getFile(id)
	state, err := f.decodeState(ctx, sealed)
	if err != nil {
		return nil, err
	}
	if state.Generation < minGeneration {
		return nil, errcode.New(errcode.Corrupt, "version %v of file %v has generation %d, expected at least %d", versionID, id, state.Generation, minGeneration)
	}
	return &Pin{file: f, id: &wire.PinID{TrashVersion: versionID[:], Sequence: state.Generation}, info: state.Info}, nil
}

// GetFileID returns the file whose generation p reads.
func (p *Pin) GetFileID() format.FileID { return p.file.ID }

// HasRetiredBlocks reports whether the key epoch of any block is below epoch.
func (p *Pin) HasRetiredBlocks(ctx context.Context, epoch uint32) (bool, error) {
	for first := uint64(0); first < p.info.BlockCount; {
		_, retired, next, err := p.file.store.findRetired(ctx, p.file, p, epoch, first, 1)
		if first = next; err != nil || len(retired) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// ProbeExtents is like Store.ProbeExtents.
func (p *Pin) ProbeExtents(ctx context.Context) error {
	return p.file.store.probeExtents(ctx, p.file, p)
}

// ReferencesVersion is like Store.ReferencesVersion.
func (p *Pin) ReferencesVersion(ctx context.Context, blocks *wire.BlockRange, writeID []byte) (bool, error) {
	return p.file.referencesVersion(ctx, &wire.LookupRequest{Ranges: []*wire.BlockRange{blocks}, Pin: p.id}, writeID)
}

// CopyVersion writes the contents of source, with its holes, into the empty file id.
func (s *Store) CopyVersion(ctx context.Context, source *Pin, id format.FileID) error {
	type chunk struct{ start, end int64 }
	var chunks []chunk
	paddedSize := GetPaddedSize(source.info.Size)
	for offset := int64(0); offset < paddedSize; {
		start, end, err := FindData(ctx, source, offset)
		if err != nil {
			return err
		}
		for offset = start; offset < end; offset = min(offset+ChunkSize, end) {
			chunks = append(chunks, chunk{offset, min(offset+ChunkSize, end)})
		}
	}
	if err := s.Truncate(ctx, id, source.info.Size); err != nil { // The chunks then commute.
		return err
	}
	return session.RunWithConcurrency(ctx, TransferConcurrency, chunks, func(ctx context.Context, c chunk) error {
		data := make([]byte, c.end-c.start)
		byteCount, err := source.ReadAt(ctx, data, c.start)
		if err != nil {
			return err
		}
		if c.end == paddedSize {
			return s.Commit(ctx, id, NewFinalWrite(data[:byteCount], c.start))
		}
		return s.WriteAt(ctx, id, data, c.start)
	})
}
