package placement

import (
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// marginDivisor sets the fraction of a server's capacity that moves leave to clients' writes.
const marginDivisor = 50

// IsFull reports whether a storage server refuses a fragment of the largest size. One more block
// covers the record's headers.
func IsFull(usage *wire.StorageUsage) bool {
	return usage != nil && usage.AvailableBytes != nil && *usage.AvailableBytes < (format.FragmentBlocks+1)*format.SealedBlockSize
}

// spaceBudget limits the moves onto each server. A move frees its source only when it ends, so moves that
// do not fit would fill their targets with partial copies for good. The zero value sets no limit.
type spaceBudget struct {
	// groupBytes is the mean size of a group. Groups are about equally large, since stripes are hashed to them.
	groupBytes int64
	// spareBytes is the space that further moves may take, for each server with a known usage.
	spareBytes  map[uint32]int64
	fullServers map[uint32]bool
}

func (b *spaceBudget) hasRoom(server uint32) bool {
	spareBytes, isKnown := b.spareBytes[server]
	return !isKnown || spareBytes >= b.groupBytes && !b.fullServers[server]
}

func (b *spaceBudget) reserveGroup(server uint32) {
	if _, isKnown := b.spareBytes[server]; isKnown {
		b.spareBytes[server] -= b.groupBytes
	}
}

// measureSpace reserves a whole group for each move that a server has not completed.
func (p *planner) measureSpace(getProgress ProgressFunc, usages []*wire.StorageUsage) spaceBudget {
	b := spaceBudget{spareBytes: map[uint32]int64{}, fullServers: map[uint32]bool{}}
	for index, usage := range usages {
		if usage.GetCapacityBytes() > 0 && usage.AvailableBytes != nil {
			b.spareBytes[uint32(index)] = int64(*usage.AvailableBytes) - int64(usage.CapacityBytes/marginDivisor)
			b.fullServers[uint32(index)] = IsFull(usage)
		}
	}
	if len(b.spareBytes) == 0 {
		return b
	}
	var storedBytes, copyCount int64
	var incomplete []uint32
	for server := range b.spareBytes {
		storedBytes += int64(usages[server].StoredBytes)
	}
	for index, group := range p.Groups {
		for position, server := range ListHolders(group) {
			_, isKnown := b.spareBytes[server]
			if IsMoving(group) && position < len(group.Servers) && getProgress(server, uint32(index)) != Complete {
				incomplete = append(incomplete, server)
			} else if isKnown {
				copyCount++
			}
		}
	}
	// While moves are incomplete this overestimates, by at most the number of replicas.
	b.groupBytes = storedBytes / max(copyCount, int64(len(p.Groups)))
	for _, server := range incomplete {
		b.reserveGroup(server)
	}
	return b
}

// replaceFullServers redirects the moves that a full server blocks: back to a previous server, which still has
// most of the group, or else to a server with room. A draining server takes a group back only to keep its failure domain.
func (p *planner) replaceFullServers(getProgress ProgressFunc, maxMoves int) {
	for index, group := range p.Groups {
		if !IsMoving(group) || group.Epoch == p.Epoch || p.copying[index] || len(p.copying) >= maxMoves {
			continue
		}
		blocked := slices.IndexFunc(group.Servers, func(server uint32) bool {
			return p.space.fullServers[server] && getProgress(server, uint32(index)) == Blocked
		})
		if blocked < 0 {
			continue
		}
		mustWait := p.mustWaitForDomain(index, group.Servers[blocked])
		previous := slices.IndexFunc(group.PreviousServers, func(server uint32) bool {
			return (p.isCandidate(server) || mustWait && !p.Servers[server].Down) && !p.space.fullServers[server]
		})
		if previous >= 0 {
			p.startMove(index, group.Servers[blocked], group.PreviousServers[previous])
		} else {
			p.replaceServer(index, group.Servers[blocked])
		}
	}
}
