package smb

const (
	// creditSize is the payload that one credit pays for.
	creditSize = 64 << 10
	maxCredits = 512
)

// creditWindow has the message IDs that a client may use ([MS-SMB2] 3.3.1.1).
type creditWindow struct {
	available map[uint64]bool
	nextID    uint64
}

func newCreditWindow() creditWindow { return creditWindow{map[uint64]bool{0: true}, 1} }

// consume reports whether count IDs from firstID on were available.
func (w *creditWindow) consume(firstID uint64, count uint16) bool {
	for index := range uint64(max(count, 1)) {
		if !w.available[firstID+index] {
			return false
		}
		delete(w.available, firstID+index)
	}
	return true
}

// grant returns how many IDs it has added. The client has at least one afterwards, and gets none beyond limit otherwise.
func (w *creditWindow) grant(requested uint16, limit int) uint16 {
	count := max(min(int(requested), limit-len(w.available)), 1-len(w.available), 0)
	for range count {
		w.available[w.nextID] = true
		w.nextID++
	}
	return uint16(count)
}
