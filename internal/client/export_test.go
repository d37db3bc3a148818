package client

import "github.com/blindfs/blindfs/internal/protocol/format"

// GetSeenLength returns the length that the client saw last, or 0.
func (v *Volume) GetSeenLength(id format.FileID) int {
	if state := v.getFile(id).lastState.Load(); state != nil {
		return int(state.Size)
	}
	return 0
}
