package keyed

// A recovery by force-rejoin can leave files whose contents are lost or incomplete. They need not have an unreadable
// block, and a snapshot keeps them after their repair, so only a traversal of the snapshot finds them.

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

// checkSnapshotContents follows nameDamage. It traverses no snapshot of a cluster that has had no recovery.
func (s *State) checkSnapshotContents(ctx context.Context, c *Cluster, volumes checkedVolumes) error {
	for id, volume := range volumes {
		if volume.opened == nil {
			continue
		}
		sessionID, err := c.GetSessionID(ctx)
		if err != nil {
			return err
		}
		if !format.IsRecoveryBetween(0, sessionID) && len(s.PathsWithoutContents) == 0 {
			return nil
		}
		if err := s.checkVolumeSnapshots(ctx, volume); err != nil && !volumes.checkDeleted(ctx, c, id) {
			return err
		}
	}
	slices.Sort(s.DamagedSnapshots)
	s.DamagedSnapshots = slices.Compact(s.DamagedSnapshots)
	return nil
}

func (s *State) checkVolumeSnapshots(ctx context.Context, volume checkedVolume) error {
	reportedNames, err := volume.opened.ListIncompleteSnapshots(ctx) // Check reports these.
	if err != nil {
		return err
	}
	snapshots, err := volume.opened.ListSnapshots(ctx)
	for _, snapshot := range snapshots {
		if slices.Contains(reportedNames, snapshot.Name) {
			continue
		}
		name := fmt.Sprintf("%s:@%s", volume.name, snapshot.Name)
		view, err := volume.opened.OpenSnapshot(ctx, snapshot.Name)
		if err == nil {
			err = checkTreeContents(ctx, view, format.RootID, name)
		}
		if errcode.IsDamage(err) {
			s.addMetadataProblem(err.Error())
			s.DamagedSnapshots = append(s.DamagedSnapshots, name)
			s.ReadableSnapshots = slices.DeleteFunc(s.ReadableSnapshots, func(readable string) bool { return readable == name })
		} else if err != nil && !isRemoved(err) && !errors.Is(err, session.ErrNoSnapshotKey) {
			return err
		}
	}
	return err
}

// checkTreeContents fails at the first file below directory whose contents are lost or incomplete.
func checkTreeContents(ctx context.Context, view *client.Volume, directory format.FileID, directoryPath string) error {
	for cursor := []byte(nil); ; {
		entries, nextCursor, err := view.ReadDirectory(ctx, directory, cursor)
		if err != nil {
			return fmt.Errorf("%s: %w", directoryPath, err)
		}
		for _, entry := range entries {
			entryPath := path.Join(directoryPath, entry.Name)
			if err := entry.Info.CheckContents(); err != nil {
				return fmt.Errorf("%s: %w", entryPath, err)
			}
			if entry.Info.Mode.IsDir() {
				if err := checkTreeContents(ctx, view, entry.Info.ID, entryPath); err != nil {
					return err
				}
			}
		}
		if cursor = nextCursor; len(cursor) == 0 {
			return nil
		}
	}
}
