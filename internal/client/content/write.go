package content

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// WriteAt atomically writes data at offset. A gap after the old end of the file reads as zeros.
func (s *Store) WriteAt(ctx context.Context, id format.FileID, data []byte, offset int64) error {
	m := mutation{kind: kindWrite, offset: offset, data: data}
	if len(data) == 0 {
		return m.validate()
	}
	_, err := s.newTransaction(id, m).run(ctx)
	return err
}

// Append atomically writes data at the end of the file, and returns the offset of its first byte.
func (s *Store) Append(ctx context.Context, id format.FileID, data []byte) (int64, error) {
	if len(data) == 0 {
		info, err := s.StatContent(ctx, id)
		return info.Size, err
	}
	return s.newTransaction(id, mutation{kind: kindAppend, data: data}).run(ctx)
}

// Truncate atomically sets the length of the file. Added bytes read as zeros.
func (s *Store) Truncate(ctx context.Context, id format.FileID, length int64) error {
	_, err := s.newTransaction(id, mutation{kind: kindTruncate, offset: length}).run(ctx)
	return err
}

// ErrContentsReclaimed means that CreateContent has committed, but that the shard has deleted the contents since, as it
// does once their session has ended. The creation can start again with another file ID.
var ErrContentsReclaimed = errors.New("the contents of the new file were reclaimed before it had an inode")

// CreateContent commits generation 1 of a new file, which a directory must then link.
func (s *Store) CreateContent(ctx context.Context, id format.FileID, data []byte) (Info, error) {
	return s.CreateContentAfter(ctx, id, data, nil)
}

// CreateContentAfter is CreateContent, and calls awaitApproval, unless that is nil, between each upload and its commit.
func (s *Store) CreateContentAfter(ctx context.Context, id format.FileID, data []byte, awaitApproval func() error) (Info, error) {
	m := mutation{kind: kindWrite, data: data}
	if len(data) == 0 {
		m.kind = kindTruncate
	}
	t := s.newTransaction(id, m)
	t.isCreation, t.awaitApproval = true, awaitApproval
	if _, err := t.run(ctx); err != nil {
		return Info{}, err
	}
	if state := t.file.lastState.Load(); state != nil {
		return state.Info, nil
	}
	info, err := s.StatContent(ctx, id) // The commit's reply was lost.
	if errors.Is(err, errcode.FileDeleted) {
		err = ErrContentsReclaimed
	}
	return info, err
}
