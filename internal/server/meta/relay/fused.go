package relay

import "github.com/blindfs/blindfs/internal/protocol/wire"

// LocalStore is a storage server in the process of the metadata server.
type LocalStore interface {
	// PutLocal makes a fragment readable at once, and durable later.
	PutLocal(*wire.PutRequest)
	// ReadLocal returns nil unless the server has every block of the range.
	ReadLocal(*wire.FragmentRange) []byte
	GetPlacementEpoch() uint64
}

// SetLocalStore makes Fetch try local, if it is not nil, before the network.
func (r *Relay) SetLocalStore(local LocalStore) { r.local = local }
