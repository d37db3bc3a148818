// Package keyed adds to package fsck the checks that need keys: it authenticates blocks, names, attributes and lengths,
// and finds the paths and snapshots of damaged files. A check changes nothing, and can resume from a checkpoint.
package keyed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	checkpointInterval = 10 * time.Second
	// directoryConcurrency is the number of directory pages that are read at once.
	directoryConcurrency = 16
)

const checkpointVersion = 1

// checkedVolume is a volume that existed when the check began. opened is nil if the client cannot open it.
type checkedVolume struct {
	name   string
	opened *client.Volume
	// wasDeleted is set by checkDeleted.
	wasDeleted *atomic.Bool
	// keyedSnapshots is the result of openSnapshotKeyrings.
	keyedSnapshots []*client.Volume
}

type checkedVolumes map[uint64]checkedVolume

// Cluster is the cluster to check.
type Cluster struct {
	*client.Client
	// Network carries the reads of blocks, on connections of their own.
	Network rpc.Network
	// OutageTimeout is as in fsck.Options.
	OutageTimeout time.Duration
}

// Run checks a cluster. Unless checkpointPath is empty, it resumes from that file and saves its progress there. With an
// error, the report covers the part that was checked, or is nil if the checkpoint cannot be loaded.
func Run(ctx context.Context, c *Cluster, checkpointPath string) (*Report, error) {
	state, err := loadState(checkpointPath)
	if err != nil {
		return nil, err
	}
	var deleted []*wire.Volume
	if err = c.Check(ctx, state, checkpointPath); err == nil {
		deleted, err = state.listStillDeletedVolumes(ctx, c)
		state.DamagedDeletedVolumes = state.listDamagedVolumes(deleted)
	}
	report := state.NewReport(err == nil)
	for _, volume := range deleted {
		report.DeletedVolumes = append(report.DeletedVolumes, volume.Name)
	}
	return report, errors.Join(report.GetError(), err, state.updateCheckpointFile(checkpointPath, report.IsComplete))
}

// Check continues the check in state. It returns nil only if the check is complete.
func (c *Cluster) Check(ctx context.Context, state *State, checkpointPath string) error {
	var roots []DirectoryPage
	var volumeProblems []string
	volumes := checkedVolumes{}
	deleted, err := c.ListDeletedVolumes(ctx)
	if err != nil {
		return err
	}
	err = c.VisitVolumes(ctx, func(volume *wire.Volume) error {
		wasDeleted := new(atomic.Bool)
		volumes[volume.Id] = checkedVolume{name: volume.Name, wasDeleted: wasDeleted}
		if volume.HasLostNames {
			volumeProblems = append(volumeProblems, volume.Name+": "+wire.LostNamesMessage)
		}
		if volume.HasLostNames || c.Config().Identity == nil {
			return nil
		}
		switch opened, err := c.OpenVolume(ctx, volume.Name); {
		case err == nil:
			keyedSnapshots, keyringErr := openSnapshotKeyrings(ctx, opened)
			volumes[volume.Id] = checkedVolume{volume.Name, opened, wasDeleted, keyedSnapshots}
			roots = append(roots, DirectoryPage{Volume: volume.Id, Directory: format.RootID, Path: volume.Name + ":/"})
			names, err := opened.ListIncompleteSnapshots(ctx)
			if err = errors.Join(keyringErr, err); err != nil && volumes.checkDeleted(ctx, c, volume.Id) {
				return nil
			}
			for _, name := range names {
				volumeProblems = append(volumeProblems, fmt.Sprintf("%s@%s: a shard has lost this snapshot", volume.Name, name))
			}
			return err
		case errors.Is(err, errcode.Corrupt):
			volumeProblems = append(volumeProblems, err.Error())
		case !errors.Is(err, errcode.PermissionDenied) && !errors.Is(err, errcode.NotFound):
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}

	if _, err := state.resetAfterRecovery(ctx, c); err != nil {
		return err
	}
	if err := state.resetAfterUndeletion(ctx, c, volumes, deleted); err != nil {
		return err
	}

	pool := rpc.NewPool(c.Network)
	defer pool.Close()
	var lacksKeys atomic.Bool
	authenticate := func(ctx context.Context, blocks *wire.FragmentRange, sealed []byte) error {
		volume, isListed := volumes[blocks.Volume] // A volume that is not listed is newer than the check.
		if volume.opened != nil {
			if err := volume.authenticateBlocks(ctx, blocks, sealed); err == nil || errors.Is(err, errcode.Corrupt) {
				return err
			}
		}
		if isListed && !lacksKeys.Load() && !volumes.checkDeleted(ctx, c, blocks.Volume) {
			lacksKeys.CompareAndSwap(false, ctx.Err() == nil) // A canceled page is checked again.
		}
		return nil
	}
	var saveTime time.Time
	saveProgress := func() error {
		state.HasUnauthenticatedBlocks = state.HasUnauthenticatedBlocks || lacksKeys.Load()
		state.recordDeletions(volumes)
		if time.Since(saveTime) < checkpointInterval {
			return nil
		}
		saveTime = time.Now()
		return state.updateCheckpointFile(checkpointPath, false)
	}
	_, err = fsck.Check(ctx, pool, c.Meta(), fsck.Options{Authenticate: authenticate, Checkpoint: &state.Blocks, OnProgress: saveProgress, OutageTimeout: c.OutageTimeout})
	for _, problem := range volumeProblems {
		state.addMetadataProblem(problem)
	}
	if err != nil {
		return err
	}

	if !state.HasStartedDirectories {
		state.HasStartedDirectories, state.PendingPages = true, roots
	}
	for range maxTraversals {
		for len(state.PendingPages) > 0 {
			if err := errors.Join(state.checkDirectoryPages(ctx, c, volumes), saveProgress()); err != nil {
				return err
			}
		}
		if isComplete, err := state.nameDamage(ctx, volumes); err != nil {
			return err
		} else if isComplete {
			return state.finishCheck(ctx, c, volumes)
		}
		state.EntryCount, state.PendingPages = 0, slices.Clone(roots)
	}
	return errcode.New(errcode.Conflict, "%d traversals did not find every name of the damaged files; repeat the check while fewer directories are renamed", maxTraversals)
}

// resetAfterRecovery discards the progress if a force-rejoin has happened since the check began. A client without an
// identity opens no session, and never reports a cluster with blocks as intact.
func (s *State) resetAfterRecovery(ctx context.Context, c *Cluster) (isReset bool, err error) {
	if c.Config().Identity == nil {
		return false, nil
	}
	sessionID, err := c.GetSessionID(ctx)
	if isReset = err == nil && format.IsRecoveryBetween(s.SessionID, sessionID); isReset {
		*s = State{SessionID: sessionID}
	}
	return isReset, err
}

func (s *State) finishCheck(ctx context.Context, c *Cluster, volumes checkedVolumes) error {
	if err := s.checkSnapshotContents(ctx, c, volumes); err != nil {
		return err
	}
	isReset, err := s.resetAfterRecovery(ctx, c)
	if isReset {
		return errcode.New(errcode.Conflict, "a force-rejoin has happened during the check; repeat it")
	} else if err != nil {
		return err
	}
	s.recordDeletions(volumes)
	return nil
}

// addMetadataProblem ignores a problem that a resumed check or another traversal has met before.
func (s *State) addMetadataProblem(problem string) {
	if index, isKnown := slices.BinarySearch(s.MetadataProblems, problem); !isKnown {
		s.MetadataProblems = slices.Insert(s.MetadataProblems, index, problem)
	}
}
