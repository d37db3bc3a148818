package cluster

import (
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

var _ consensus.ClusterIDReader = StateMachine{}

// ReadClusterID implements consensus.ClusterIDReader.
func (StateMachine) ReadClusterID(reader kv.Reader) uint64 { return GetPlacement(reader).ClusterId }

// DecodeClusterID implements consensus.ClusterIDReader.
func (StateMachine) DecodeClusterID(encoded []byte) uint64 {
	var command wire.ClusterCommand
	if len(encoded) > 0 && encoded[0] == kindRestore || command.UnmarshalVTUnsafe(encoded) != nil {
		return 0
	}
	return command.SetPlacement.GetClusterId()
}
