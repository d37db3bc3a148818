package meta

import (
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// registerChainedCommits accepts the commits that clients seal and storage servers pass on. They then take the path of any other,
// through the gate and the file audit.
func (s *Server) registerChainedCommits() {
	secret := receipt.NewSecret()
	wire.GetCommitKey.HandleInline(s.rpcServer, func(caller rpc.Peer, _ *wire.ReceiptKeyRequest, reply func(*wire.ReceiptKey, error)) {
		reply(&wire.ReceiptKey{Key: secret.DeriveKey(caller)}, nil)
	})
	wire.Commit.EnableSealedDelivery(s.rpcServer, secret.DeriveKeyArray)
}
