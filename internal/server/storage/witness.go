package storage

import (
	"context"
	"errors"
	"sync"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxFenceCount bounds the write IDs that a witness remembers.
const maxFenceCount = 1 << 16

// witness lets this server state that it has never given a receipt for an intent, and never will. The disk cannot
// prove that, because it may be an old one. So the process answers only for the placement epochs that were issued
// after its start, which no earlier process has seen, and gives receipts under no others.
type witness struct {
	mutex sync.Mutex
	// firstEpoch is the lowest such epoch. It is set before the first assignment.
	firstEpoch uint64
	fences     map[format.WriteID]bool
	// lastFencedEpoch is the highest epoch of a fenced intent.
	lastFencedEpoch uint64
}

// start takes the epoch of a linearizable read of the placement map that began after the process did.
func (w *witness) start(currentEpoch uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.firstEpoch, w.fences = currentEpoch+1, map[format.WriteID]bool{}
}

func (w *witness) getFirstEpoch() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.firstEpoch
}

// addFence makes checkReceipt fail for an intent, and reports whether the process answers for its epoch. A full
// table is emptied as a restart would empty it.
func (w *witness) addFence(writeID format.WriteID, epoch uint64) (isWitness bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if epoch < w.firstEpoch {
		return false
	}
	w.fences[writeID], w.lastFencedEpoch = true, max(w.lastFencedEpoch, epoch)
	if len(w.fences) > maxFenceCount {
		w.firstEpoch = w.lastFencedEpoch + 1
		clear(w.fences)
	}
	return true
}

// checkReceipt must follow the storing of the fragment. A probe adds its fence before it reads the store, so either
// it finds the fragment or this check finds the fence.
func (w *witness) checkReceipt(writeID format.WriteID, epoch uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if epoch < w.firstEpoch {
		return errcode.New(errcode.Conflict, "intent has placement_epoch %d, expected at least %d", epoch, w.firstEpoch)
	}
	if w.fences[writeID] {
		return errcode.New(errcode.Conflict, "the intent of write ID %s is fenced", writeID)
	}
	return nil
}

func (s *Server) handleProbeFragment(ctx context.Context, _ rpc.Peer, request *wire.ProbeFragmentRequest) (*wire.ProbeFragmentResponse, error) {
	current, err := s.getAssignment(ctx)
	if err != nil {
		return nil, err
	}
	r, err := current.parseRange(request.Range)
	if err != nil {
		return nil, err
	}
	isWitness := request.Fence && s.witness.addFence(r.WriteID, request.PlacementEpoch)
	switch err := s.store.Read(r, make([]byte, getRangeSize(r))); {
	case errors.Is(err, errcode.DataMissing):
		return &wire.ProbeFragmentResponse{IsRefused: isWitness}, nil
	case errors.Is(err, errcode.Corrupt): // As after the loss of a disk, there may have been a receipt.
		return &wire.ProbeFragmentResponse{}, nil
	default:
		return &wire.ProbeFragmentResponse{IsStored: err == nil}, err
	}
}
