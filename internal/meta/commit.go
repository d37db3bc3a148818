package meta

import (
	"github.com/blindfs/blindfs/internal/meta/content"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/wire"
)

// commit is the hot path. It runs on the connection's reader and replies from the goroutine that
// applies the entry, so a commit has no goroutine of its own.
func (s *Server) commit(_ rpc.Peer, request *wire.CommitRequest, reply func(*wire.CommitResponse, error)) {
	key, err := content.ValidateCommit(request)
	if err != nil {
		reply(nil, err)
		return
	}
	command, err := encodeCommand(kindCommit, request)
	if err != nil {
		reply(nil, err)
		return
	}
	s.getFileShard(key.File).group.ProposeAsync(command, func(result any, err error) {
		reply(convertResult[wire.CommitResponse](result, err))
	})
}
