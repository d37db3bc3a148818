package storage

import (
	"sync"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/storage/fragment"
	"github.com/blindfs/blindfs/internal/wire"
)

// newestIndex maps each block to the write ID of its last put. The prototype keeps it in memory,
// unbounded, which is the best case for the speculative read.
type newestIndex struct {
	mutex    sync.Mutex
	writeIDs map[newestKey]format.WriteID
}

type newestKey struct {
	file  format.FileID
	index uint64
}

func (n *newestIndex) recordPut(r fragment.Range) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.writeIDs == nil {
		n.writeIDs = map[newestKey]format.WriteID{}
	}
	for offset := range uint64(r.BlockCount) {
		n.writeIDs[newestKey{r.File, r.FirstBlock + offset}] = r.WriteID
	}
}

// handleGetNewest leaves out the blocks that it does not know.
func (s *Server) handleGetNewest(caller rpc.Peer, request *wire.GetNewestRequest, reply func(*wire.GetNewestResponse, error)) {
	if len(request.File) != format.IDSize {
		reply(nil, errcode.New(errcode.InvalidArgument, "file ID has %d bytes", len(request.File)))
		return
	}
	response, get := new(wire.GetNewestResponse), new(wire.GetRequest)
	s.newest.mutex.Lock()
	for _, index := range request.BlockIndices {
		if writeID, ok := s.newest.writeIDs[newestKey{format.FileID(request.File), index}]; ok {
			response.Versions = append(response.Versions, &wire.BlockVersion{BlockIndex: index, WriteId: writeID[:]})
			get.Ranges = append(get.Ranges, &wire.FragmentRange{Volume: request.Volume, File: request.File, WriteId: writeID[:], FirstBlock: index, BlockCount: 1})
		}
	}
	s.newest.mutex.Unlock()
	s.handleGet(caller, get, func(blocks *wire.GetResponse, err error) {
		response.SealedBlocks = blocks.GetSealedBlocks()
		reply(response, err)
	})
}
