package meta

import (
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/relay"
)

// fusedMachine is the state machine of a shard whose Raft entries carry the blocks of small commits.
type fusedMachine struct {
	shardMachine
	local relay.LocalStore
}

// Apply also passes the blocks of each accepted commit to the storage server of this process.
func (m fusedMachine) Apply(tx kv.Writer, entry consensus.Entry, commands [][]byte, results []any) {
	m.shardMachine.Apply(tx, entry, commands, results)
	for index, command := range commands {
		if response, _ := results[index].(*wire.CommitResponse); response.GetStatus() != wire.CommitResponse_COMMITTED {
			continue
		}
		if request := decodeCommit(command); len(request.SealedBlocks) > 0 {
			for _, put := range replica.NewUpload(request).Puts {
				m.local.PutLocal(put)
			}
		}
	}
}

// decodeCommit takes a command that has been accepted, so decoding cannot fail.
func decodeCommit(command []byte) *wire.CommitRequest {
	limited := wire.LimitedCommitCommand{Commit: new(wire.CommitRequest)}
	if commandKind(command[0]) == kindLimitedCommit {
		_ = limited.UnmarshalVTUnsafe(command[1:])
	} else {
		_ = limited.Commit.UnmarshalVTUnsafe(command[1:])
	}
	return limited.Commit
}
