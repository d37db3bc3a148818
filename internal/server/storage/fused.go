package storage

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
)

const (
	// localFlushInterval batches the syncs of local puts. No client waits for them: the Raft log has the blocks.
	localFlushInterval = 20 * time.Millisecond
	// maxLocalPuts bounds the fragments in memory. Further ones are dropped, and the change feed reports them as missing.
	maxLocalPuts = 16384
)

type localPut struct {
	fragment.Range
	operation    fragment.Operation
	sealedBlocks []byte
}

// localPutBuffer holds the fragments that a shard of this process has applied, until the store has them.
type localPutBuffer struct {
	mutex   sync.Mutex
	pending map[fragment.Key]*localPut
	queue   []*localPut
}

// PutLocal implements relay.LocalStore. It drops the fragment if the server has no placement map yet.
func (s *Server) PutLocal(request *wire.PutRequest) {
	r, isValid := s.parseLocalRange(request.Range)
	if !isValid {
		return
	}
	id, buffer := request.Operation, &s.localPuts
	put := &localPut{r, fragment.Operation{Session: id.Session, Slot: id.Slot, Sequence: id.Sequence, Nonce: id.Nonce}, bytes.Clone(request.SealedBlocks)}
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	if buffer.pending == nil {
		buffer.pending = map[fragment.Key]*localPut{}
	}
	if len(buffer.pending) < maxLocalPuts {
		buffer.pending[r.Key()], buffer.queue = put, append(buffer.queue, put)
	}
}

// ReadLocal implements relay.LocalStore.
func (s *Server) ReadLocal(encoded *wire.FragmentRange) []byte {
	r, isValid := s.parseLocalRange(encoded)
	if !isValid {
		return nil
	}
	destination := make([]byte, getRangeSize(r))
	if s.readCached(r, destination) != nil && s.store.Read(r, destination) != nil {
		return nil
	}
	return destination
}

// GetPlacementEpoch implements relay.LocalStore.
func (s *Server) GetPlacementEpoch() uint64 {
	if current := s.assignment.Load(); current != nil {
		return current.Epoch
	}
	return 0
}

func (s *Server) parseLocalRange(encoded *wire.FragmentRange) (r fragment.Range, isValid bool) {
	current := s.assignment.Load()
	if current == nil {
		return r, false
	}
	r, err := current.parseRange(encoded)
	return r, err == nil
}

func (s *Server) flushLocalPuts(context.Context) error {
	buffer := &s.localPuts
	buffer.mutex.Lock()
	queue := buffer.queue
	buffer.queue = nil
	buffer.mutex.Unlock()
	for _, put := range queue {
		s.store.Put(put.Range, put.operation, put.sealedBlocks, false, func(err error) {
			if err != nil {
				s.config.Logger.Error("committed fragment was not stored", "key", put.Key(), "error", err)
			}
			buffer.mutex.Lock()
			defer buffer.mutex.Unlock()
			delete(buffer.pending, put.Key())
		})
	}
	return nil
}

// readPending reports whether it has filled destination from the buffer.
func (b *localPutBuffer) readPending(r fragment.Range, destination []byte) bool {
	if format.FusedShardCount == 0 {
		return false
	}
	b.mutex.Lock()
	put := b.pending[r.Key()]
	b.mutex.Unlock()
	if put == nil || r.FirstBlock < put.FirstBlock || r.FirstBlock+uint64(r.BlockCount) > put.FirstBlock+uint64(put.BlockCount) {
		return false
	}
	copy(destination, put.sealedBlocks[(r.FirstBlock-put.FirstBlock)*format.SealedBlockSize:])
	return true
}
