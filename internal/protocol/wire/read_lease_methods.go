package wire

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// Methods on the read leases of a shard.
var (
	AcquireReadLeases = rpc.NewMethod[AcquireReadLeasesRequest, AcquireReadLeasesResponse](36, "AcquireReadLeases", rpc.RoleMeta, rpc.RoleClient)
	RenewReadLeases   = rpc.NewMethod[RenewReadLeasesRequest, RenewReadLeasesResponse](37, "RenewReadLeases", rpc.RoleMeta, rpc.RoleClient)
)

const (
	// ReadLeaseDuration is how long a leader honors a renewal, and so the longest wait for a dead holder.
	ReadLeaseDuration = 1900 * time.Millisecond
	// MaxRecallDelay is how long after a recall a renewal can still delay it.
	MaxRecallDelay = 5 * time.Second
	// MaxReadLeasesPerRequest is the largest length of a list of leases in a request.
	MaxReadLeasesPerRequest = 1024
	// MaxRecallsPerResponse is the largest length of RenewReadLeasesResponse.Recalled.
	MaxRecallsPerResponse = 512
	// MaxOwnReadLeases is the largest length of OwnReadLeases.Tokens.
	MaxOwnReadLeases = 8
)

// GetVolume implements rpc.VolumeRequest.
func (r *AcquireReadLeasesRequest) GetVolume() uint64 { return r.GetHolder().GetVolume() }

// GetVolume implements rpc.VolumeRequest.
func (r *RenewReadLeasesRequest) GetVolume() uint64 { return r.GetHolder().GetVolume() }
