package keyed

// A check neither authenticates nor traverses a deleted volume. So it is complete only if each volume that it has
// skipped is still deleted at its end.

import (
	"context"
	"errors"
	"math"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// checkDeleted reports and records whether the cluster has confirmed that a listed volume no longer exists. The
// failures of reads from it are then no damage. It is safe for concurrent use.
func (v checkedVolumes) checkDeleted(ctx context.Context, c *Cluster, id uint64) bool {
	stored, err := session.CallCluster(ctx, c.Client.Client, wire.GetVolume, &wire.GetVolumeRequest{Name: v[id].name, AfterEpoch: math.MaxUint32})
	isDeleted := errors.Is(err, errcode.NotFound) || err == nil && stored.Id != id
	if isDeleted {
		v[id].wasDeleted.Store(true)
	}
	return isDeleted
}

func (s *State) addSkippedVolume(id uint64) {
	if s.SkippedVolumes == nil {
		s.SkippedVolumes = map[uint64]bool{}
	}
	s.SkippedVolumes[id] = true
}

// recordDeletions adds the results of checkDeleted to SkippedVolumes.
func (s *State) recordDeletions(volumes checkedVolumes) {
	for id, volume := range volumes {
		if volume.wasDeleted.Load() {
			s.addSkippedVolume(id)
		}
	}
}

// resetAfterUndeletion discards the progress if it has skipped one of volumes, and records those that this run skips.
// deletedBefore was listed before volumes, so that a concurrent deletion or undeletion is in one of the listings.
func (s *State) resetAfterUndeletion(ctx context.Context, c *Cluster, volumes checkedVolumes, deletedBefore []*wire.Volume) error {
	for id := range volumes {
		if s.SkippedVolumes[id] {
			*s = State{SessionID: s.SessionID}
		}
	}
	for _, volume := range deletedBefore {
		if _, isListed := volumes[volume.Id]; !isListed {
			s.addSkippedVolume(volume.Id)
		}
	}
	deleted, err := c.ListDeletedVolumes(ctx)
	for _, volume := range deleted {
		s.addSkippedVolume(volume.Id)
	}
	return err
}

// listStillDeletedVolumes ends a check. It fails if a skipped volume was undeleted before the listing.
func (s *State) listStillDeletedVolumes(ctx context.Context, c *Cluster) ([]*wire.Volume, error) {
	deleted, err := c.ListDeletedVolumes(ctx)
	if err != nil || len(s.SkippedVolumes) == 0 {
		return deleted, err
	}
	return deleted, c.VisitVolumes(ctx, func(volume *wire.Volume) error {
		if s.SkippedVolumes[volume.Id] {
			return errcode.New(errcode.Conflict, "volume %q was undeleted during the check; repeat it", volume.Name)
		}
		return nil
	})
}
