package cluster

import (
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

var _ consensus.ClusterIDReader = StateMachine{}

// ReadClusterID implements consensus.ClusterIDReader.
func (StateMachine) ReadClusterID(reader kv.Reader) uint64 { return GetPlacement(reader).ClusterId }

// DecodeClusterID implements consensus.ClusterIDReader.
func (StateMachine) DecodeClusterID(encoded []byte) uint64 {
	return decodeLoggedCommand(encoded).GetSetPlacement().GetClusterId()
}
