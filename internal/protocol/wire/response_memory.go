package wire

import "github.com/blindfs/blindfs/internal/protocol/format"

// The requests in this file implement rpc.ResponseEstimator, because their responses can be large.

const (
	// pageMemory covers a page of any listing, encoded and decoded.
	pageMemory = 6 << 20
	// lockTableMemory covers the largest lock table.
	lockTableMemory = 4 << 20
	// entryMemory covers an extent and the growth of its list.
	entryMemory = 256
	// viewMemory covers an inode with the largest attributes, and extendedViewMemory adds the extended ones.
	viewMemory         = 10 << 10
	extendedViewMemory = viewMemory + 257<<10
)

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (r *LookupRequest) EstimateResponseMemory() int64 {
	return r.countBlocks()*entryMemory + r.EstimateRelayMemory()
}

// EstimateRelayMemory returns the most bytes that the relay adds to the response.
func (r *LookupRequest) EstimateRelayMemory() int64 {
	if r.Relay != RelayMode_RELAY_BLOCKS {
		return 0
	}
	return min(r.countBlocks()+1, format.MaxRelayBlocks) * format.SealedBlockSize
}

func (r *LookupRequest) countBlocks() (blockCount int64) {
	for _, blocks := range r.Ranges {
		blockCount += int64(blocks.BlockCount)
	}
	return blockCount
}

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (r *PutRequest) EstimateResponseMemory() int64 { return int64(len(r.Forwards)) * entryMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (r *GetRequest) EstimateResponseMemory() int64 {
	var blockCount int64
	for _, blocks := range r.Ranges {
		blockCount += int64(blocks.BlockCount)
	}
	return min(blockCount, format.FragmentBlocks) * format.SealedBlockSize
}

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (r *GetInodeRequest) EstimateResponseMemory() int64 {
	if r.IncludeExtendedAttributes {
		return extendedViewMemory
	}
	return viewMemory
}

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (r *ResolveNamesRequest) EstimateResponseMemory() int64 {
	return int64(min(len(r.Steps), MaxResolveSteps)) * viewMemory
}

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (r *ReadLocksRequest) EstimateResponseMemory() int64 {
	if r.WaitSession != 0 {
		return 0
	}
	return lockTableMemory
}

// EstimateResponseMemory implements rpc.ResponseEstimator. A shard bounds the tables that one entry of its log returns, and
// sends them before it applies the next.
func (*UpdateLocksRequest) EstimateResponseMemory() int64 { return 0 }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListDirectoryRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ExportDirectoryRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListInodesRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*GetVolumeRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListVolumesRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListMembersRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*InvitationQuery) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ReadAuditRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ReadChangesRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListGroupRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ResolveFragmentsRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (r *ListNameEpochsRequest) EstimateResponseMemory() int64 {
	return min(8*int64(r.KeyEpoch), pageMemory)
}

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListSnapshotsRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator. A rename changes up to four inodes.
func (r *ChangeNamespaceRequest) EstimateResponseMemory() int64 {
	if r.OwnLeases == nil {
		return 0
	}
	return 4 * viewMemory
}

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (r *AcquireReadLeasesRequest) EstimateResponseMemory() int64 {
	return int64(len(r.Requested)) * entryMemory
}

// EstimateResponseMemory implements rpc.ResponseEstimator. Most renewals wait, and the memory of a call covers
// MaxRecallsPerResponse.
func (*RenewReadLeasesRequest) EstimateResponseMemory() int64 { return 0 }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListChangedKeysRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*RevokeAdministratorRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*FindDevicesRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*FindMemberDevicesRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*GetPersonRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*PageRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*PeoplePage) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*ListMissingGrantsRequest) EstimateResponseMemory() int64 { return pageMemory }

// EstimateResponseMemory implements rpc.ResponseEstimator.
func (*FindAccessGapsRequest) EstimateResponseMemory() int64 { return pageMemory }
