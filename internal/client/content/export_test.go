package content

import "github.com/blindfs/blindfs/internal/protocol/format"

// GetSeenLength returns the length that the client saw last, or 0.
func (s *Store) GetSeenLength(id format.FileID) int {
	if state := s.getFile(id).lastState.Load(); state != nil {
		return int(state.Size)
	}
	return 0
}
