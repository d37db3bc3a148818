package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	fsckCheckpointInterval = 10 * time.Second
	// fsckDirectoryConcurrency is the number of directory pages that are read at once.
	fsckDirectoryConcurrency = 16
)

// fsckReport adds the checks that need keys to a fsck.Report.
type fsckReport struct {
	fsck.Report
	fsckAuthentication
	// IsComplete is false if the other fields describe only a part of the cluster.
	IsComplete bool `json:"is_complete"`
	// BlockMapPercent is the percentage of the block maps whose blocks were all checked.
	BlockMapPercent int `json:"block_map_percent"`
	// RawDamagedFiles repeats the DamagedFiles that are not valid UTF-8.
	RawDamagedFiles [][]byte `json:"damaged_files_base64,omitempty"`
}

// fsckAuthentication is the result of the checks that need keys.
type fsckAuthentication struct {
	EntryCount int64 `json:"entry_count"`
	// DamagedFiles are the paths of the files that have an unreadable block, or no contents.
	DamagedFiles []string `json:"damaged_files"`
	// UnnamedFileCount counts the files with an unreadable block that only a client keeps.
	UnnamedFileCount int `json:"damaged_files_without_name,omitempty"`
	// DamagedTrashEntries are VOLUME:ID for each entry of a trash that has an unreadable block.
	DamagedTrashEntries []string `json:"damaged_trash_entries,omitempty"`
	// DamagedSnapshots are those that have an unreadable block, or a file whose contents are lost or incomplete.
	DamagedSnapshots []string `json:"damaged_snapshots"`
	// ReadableSnapshots repeats the DamagedSnapshots whose unreadable blocks all belong to files without a name.
	ReadableSnapshots []string `json:"damaged_snapshots_with_intact_paths,omitempty"`
	// DamagedDeletedVolumes are deleted, not yet purged, and have an unreadable block.
	DamagedDeletedVolumes []string `json:"damaged_deleted_volumes,omitempty"`
	// DamagedUnlistedVolumes are the IDs of other volumes with an unreadable block, such as those of unfinished restores.
	DamagedUnlistedVolumes []string `json:"damaged_unlisted_volumes,omitempty"`
	// MetadataProblems describe keyrings, names, attributes and lengths that do not authenticate.
	MetadataProblems []string `json:"metadata_problems"`
	// HasUnauthenticatedBlocks is set if a volume with blocks was checked without its keys.
	HasUnauthenticatedBlocks bool `json:"has_unauthenticated_blocks"`
}

// fsckState is the progress of a check, and the content of its checkpoint file. Directories are checked
// after all blocks, so that they supply the paths of the damaged files.
type fsckState struct {
	fsckAuthentication
	Blocks                fsck.Checkpoint `json:"blocks"`
	HasStartedDirectories bool            `json:"has_started_directories"`
	// PendingPages is a stack: the traversal is depth-first, which bounds its size.
	PendingPages []fsckDirectoryPage `json:"pending_pages"`
	// FoundPaths has the paths under which a traversal has met each of the report's LostFiles.
	FoundPaths           map[string][][]byte `json:"found_paths"`
	PathsWithoutContents [][]byte            `json:"paths_without_contents"`
	// SessionID is of a session at the start of the check. It shows whether a recovery has happened since.
	SessionID uint64 `json:"session_id"`
	// SkippedVolumes has the IDs of the volumes that were deleted during a part of the check.
	SkippedVolumes map[uint64]bool `json:"skipped_volumes,omitempty"`
	// Version is set when the state is saved. The first two releases have none.
	Version int `json:"version"`
}

const fsckCheckpointVersion = 1

// fsckVolume is a volume that existed when the check began. opened is nil if the client cannot open it.
type fsckVolume struct {
	name   string
	opened *client.Volume
	// wasDeleted is set by checkDeleted.
	wasDeleted *atomic.Bool
}

type fsckVolumes map[uint64]fsckVolume

// fsckDirectoryPage identifies one page of a directory listing.
type fsckDirectoryPage struct {
	Volume    uint64        `json:"volume"`
	Directory format.FileID `json:"directory"`
	Path      string        `json:"path"`
	// RawPath is Path, which JSON changes if it is not valid UTF-8.
	RawPath []byte `json:"path_base64"`
	Cursor  []byte `json:"cursor"`
}

func (p fsckDirectoryPage) getPath() string { return cmp.Or(string(p.RawPath), p.Path) }

func newFsckCommand(app *application) *cobra.Command {
	var asJSON bool
	var checkpointPath string
	command := &cobra.Command{
		Use:   "fsck [--checkpoint FILE] [--json]",
		Short: "Check that every referenced block is present and authenticates",
		Long: `Fsck reads every copy of every block that any volume references, and authenticates blocks, names,
attributes and lengths. It changes no file and can run under load. The exit code is 7 if a block has
no good copy or metadata is damaged, and 4 if the client lacks the keys of a volume.

A check that is interrupted or fails prints the result of the part that it covered. With --checkpoint,
the same command resumes it. FILE contains plaintext paths, and is deleted when the check completes.`,
		Example: "  blindfs fsck\n  blindfs fsck --checkpoint fsck.json --json",
		Args:    cobra.NoArgs,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, _ []string) error {
			state, err := loadFsckState(checkpointPath)
			if err != nil {
				return err
			}
			checkErr := c.checkCluster(command.Context(), state, checkpointPath)
			if checkErr == nil {
				var deleted []*wire.Volume
				deleted, checkErr = state.listStillDeletedVolumes(command.Context(), c)
				state.DamagedDeletedVolumes = state.listDamagedVolumes(deleted)
				for _, volume := range deleted {
					fmt.Fprintf(command.ErrOrStderr(), "Volume %q is deleted, so only the presence of its blocks was checked. Undelete it for a full check.\n", volume.Name)
				}
			}
			report := state.newReport(checkErr == nil)
			err = errors.Join(report.getError(), checkErr, state.updateCheckpointFile(checkpointPath, report.IsComplete))
			if asJSON {
				return errors.Join(printJSON(command.OutOrStdout(), report), err)
			}
			return errors.Join(report.print(command.OutOrStdout()), err)
		}),
	}
	command.Flags().StringVar(&checkpointPath, "checkpoint", "", "save the progress in `FILE`, and resume from it if it exists")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func (s *fsckState) newReport(isComplete bool) *fsckReport {
	report := &fsckReport{Report: s.Blocks.Report, fsckAuthentication: s.fsckAuthentication, IsComplete: isComplete, BlockMapPercent: s.Blocks.GetCompletedPercent()}
	report.LostFiles = nil
	for _, filePath := range report.DamagedFiles {
		if !utf8.ValidString(filePath) {
			report.RawDamagedFiles = append(report.RawDamagedFiles, []byte(filePath))
		}
	}
	return report
}

// loadFsckState returns the state of a new check if checkpointPath is empty, does not exist or has another version.
func loadFsckState(checkpointPath string) (*fsckState, error) {
	state := &fsckState{}
	switch content, err := os.ReadFile(checkpointPath); {
	case checkpointPath == "" || errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case json.Unmarshal(content, state) != nil || !state.Blocks.IsValid():
		return nil, errcode.New(errcode.InvalidArgument, "--checkpoint %s exists and is not a checkpoint of fsck", checkpointPath)
	case state.Version != fsckCheckpointVersion:
		return &fsckState{}, nil // Earlier releases took an outage for a loss, and recorded no skipped volume.
	}
	return state, nil
}

// updateCheckpointFile saves the state of an incomplete check, and deletes that of a complete one.
func (s *fsckState) updateCheckpointFile(checkpointPath string, isComplete bool) error {
	if checkpointPath == "" || !s.Blocks.IsValid() {
		return nil
	}
	if isComplete {
		if err := os.Remove(checkpointPath); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	s.Version = fsckCheckpointVersion
	content, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return atomicfile.Write(checkpointPath, content, 0o600)
}

// checkCluster continues the check in state. It returns nil only if the check is complete.
func (c *connection) checkCluster(ctx context.Context, state *fsckState, checkpointPath string) error {
	var roots []fsckDirectoryPage
	var volumeProblems []string
	volumes := fsckVolumes{}
	deleted, err := c.listDeletedVolumes(ctx)
	if err != nil {
		return err
	}
	err = c.visitVolumes(ctx, func(volume *wire.Volume) error {
		wasDeleted := new(atomic.Bool)
		volumes[volume.Id] = fsckVolume{volume.Name, nil, wasDeleted}
		if c.config.Identity == nil {
			return nil
		}
		switch opened, err := c.OpenVolume(ctx, volume.Name); {
		case err == nil:
			volumes[volume.Id] = fsckVolume{volume.Name, opened, wasDeleted}
			roots = append(roots, fsckDirectoryPage{Volume: volume.Id, Directory: format.RootID, Path: volume.Name + ":/"})
			names, err := opened.ListIncompleteSnapshots(ctx)
			if err != nil && volumes.checkDeleted(ctx, c, volume.Id) {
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

	pool := rpc.NewPool(c.config.Network)
	defer pool.Close()
	var lacksKeys atomic.Bool
	authenticate := func(ctx context.Context, blocks *wire.FragmentRange, sealed []byte) error {
		volume, isListed := volumes[blocks.Volume] // A volume that is not listed is newer than the check.
		if volume.opened != nil {
			if err := volume.opened.AuthenticateBlocks(ctx, blocks, sealed); err == nil || errors.Is(err, errcode.Corrupt) {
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
		if time.Since(saveTime) < fsckCheckpointInterval {
			return nil
		}
		saveTime = time.Now()
		return state.updateCheckpointFile(checkpointPath, false)
	}
	_, err = fsck.Check(ctx, pool, c.Meta(), fsck.Options{Authenticate: authenticate, Checkpoint: &state.Blocks, OnProgress: saveProgress, OutageTimeout: c.getTimeout()})
	for _, problem := range volumeProblems {
		state.addMetadataProblem(problem)
	}
	if err != nil {
		return err
	}

	if !state.HasStartedDirectories {
		state.HasStartedDirectories, state.PendingPages = true, roots
	}
	for range maxFsckTraversals {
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
	return errcode.New(errcode.Conflict, "%d traversals did not find every name of the damaged files; repeat the check while fewer directories are renamed", maxFsckTraversals)
}

// resetAfterRecovery discards the progress if a force-rejoin has happened since the check began. A client without an
// identity opens no session, and never reports a cluster with blocks as intact.
func (s *fsckState) resetAfterRecovery(ctx context.Context, c *connection) (isReset bool, err error) {
	if c.config.Identity == nil {
		return false, nil
	}
	sessionID, err := c.GetSessionID(ctx)
	if isReset = err == nil && format.IsRecoveryBetween(s.SessionID, sessionID); isReset {
		*s = fsckState{SessionID: sessionID}
	}
	return isReset, err
}

func (s *fsckState) finishCheck(ctx context.Context, c *connection, volumes fsckVolumes) error {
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

// checkDirectoryPages reads the last PendingPages concurrently, which authenticates their names, attributes
// and lengths. A page whose read fails for another reason than damage stays pending.
func (s *fsckState) checkDirectoryPages(ctx context.Context, c *connection, volumes fsckVolumes) (lastErr error) {
	remainingCount := max(len(s.PendingPages)-fsckDirectoryConcurrency, 0)
	pages := slices.Clone(s.PendingPages[remainingCount:])
	s.PendingPages = s.PendingPages[:remainingCount]
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	for _, page := range pages {
		tasks.Go(func() {
			entries, nextCursor, err := page.readEntries(ctx, volumes)
			isSuspect := err != nil || slices.ContainsFunc(entries, func(entry namespace.Entry) bool { return entry.Info.CheckContents() != nil })
			if _, isListed := volumes[page.Volume]; isSuspect && isListed && volumes.checkDeleted(ctx, c, page.Volume) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				s.addEntries(page, entries, nextCursor)
			case errors.Is(err, errcode.Corrupt), errors.Is(err, errcode.DataMissing):
				s.addMetadataProblem(fmt.Sprintf("%s: %v", page.Path, err))
			case errors.Is(err, errcode.FileDeleted), errors.Is(err, errcode.NotFound):
				// The directory was removed during the check.
			default:
				s.PendingPages, lastErr = append(s.PendingPages, page), fmt.Errorf("list %s: %w", page.Path, err)
			}
		})
	}
	tasks.Wait()
	return lastErr
}

func (p fsckDirectoryPage) readEntries(ctx context.Context, volumes fsckVolumes) (entries []namespace.Entry, nextCursor []byte, err error) {
	switch volume, isListed := volumes[p.Volume]; {
	case !isListed:
		return nil, nil, errcode.New(errcode.NotFound, "volume %016x was deleted after the checkpoint", p.Volume)
	case volume.opened == nil:
		return nil, nil, errcode.New(errcode.PermissionDenied, "this client lacks the keys of volume %016x, which the checkpoint includes", p.Volume)
	default:
		return volume.opened.ReadDirectory(ctx, p.Directory, p.Cursor)
	}
}

// addEntries counts the entries of page, records the paths of damaged files and queues the pages that follow.
func (s *fsckState) addEntries(page fsckDirectoryPage, entries []namespace.Entry, nextCursor []byte) {
	if page.Cursor = nextCursor; len(nextCursor) > 0 {
		s.PendingPages = append(s.PendingPages, page)
	}
	if s.FoundPaths == nil {
		s.FoundPaths = map[string][][]byte{}
	}
	s.EntryCount += int64(len(entries))
	for _, entry := range entries {
		entryPath, entryID := path.Join(page.getPath(), entry.Name), entry.Info.ID.String()
		if s.Blocks.Report.LostFiles[entryID] != nil {
			s.FoundPaths[entryID] = append(s.FoundPaths[entryID], []byte(entryPath))
		}
		if err := entry.Info.CheckContents(); err != nil {
			s.PathsWithoutContents = append(s.PathsWithoutContents, []byte(entryPath))
			s.addMetadataProblem(fmt.Sprintf("%s: %v", entryPath, err))
		}
		if entry.Info.Mode.IsDir() {
			s.PendingPages = append(s.PendingPages, fsckDirectoryPage{Volume: page.Volume, Directory: entry.Info.ID, Path: entryPath, RawPath: []byte(entryPath)})
		}
	}
}

// addMetadataProblem ignores a problem that a resumed check or another traversal has met before.
func (s *fsckState) addMetadataProblem(problem string) {
	if index, isKnown := slices.BinarySearch(s.MetadataProblems, problem); !isKnown {
		s.MetadataProblems = slices.Insert(s.MetadataProblems, index, problem)
	}
}

func (r *fsckReport) getError() error {
	switch {
	case r.UnreadableBlockCount > 0 || len(r.MetadataProblems) > 0:
		return errcode.New(errcode.Corrupt, "%d unreadable blocks and %d metadata problems", r.UnreadableBlockCount, len(r.MetadataProblems))
	case r.HasUnauthenticatedBlocks:
		return errcode.New(errcode.PermissionDenied, "all checked blocks are present, but this client lacks the keys to authenticate some")
	}
	return nil
}

func (r *fsckReport) print(output io.Writer) error {
	for _, problem := range r.Unreadable {
		fmt.Fprintln(output, "unreadable:", escapeText(problem.String()))
	}
	for _, filePath := range r.DamagedFiles {
		fmt.Fprintln(output, "damaged file:", escapeText(filePath))
	}
	for _, entry := range r.DamagedTrashEntries {
		fmt.Fprintf(output, "damaged trash entry: %s ('blindfs trash purge' erases it)\n", escapeText(entry))
	}
	if r.UnnamedFileCount > 0 {
		fmt.Fprintf(output, "%d damaged files have no name. Each is deleted within 3 minutes, once the client that has it open closes it, "+
			"or 24 hours after that client has ended.\n", r.UnnamedFileCount)
	}
	for _, name := range r.DamagedSnapshots {
		var detail string
		if slices.Contains(r.ReadableSnapshots, name) {
			detail = " (only in a file without a name, so every path in it can be read)"
		}
		fmt.Fprintln(output, "damaged snapshot:", escapeText(name)+detail)
	}
	for _, name := range r.DamagedDeletedVolumes {
		fmt.Fprintln(output, "damaged deleted volume:", escapeText(name))
	}
	for _, id := range r.DamagedUnlistedVolumes {
		fmt.Fprintln(output, "damaged unlisted volume:", escapeText(id), "(finish its restore, if it has one, and repeat the check)")
	}
	for _, problem := range r.MetadataProblems {
		fmt.Fprintln(output, "damaged metadata:", escapeText(problem))
	}
	if !r.IsComplete {
		fmt.Fprintf(output, "The check is incomplete: it covered %d%% of the block maps, and not all directories.\n", r.BlockMapPercent)
	}
	_, err := fmt.Fprintf(output, "Checked %d directory entries and %d blocks: %d unreadable, %d with fewer than three good copies.\n",
		r.EntryCount, r.BlockCount, r.UnreadableBlockCount, r.UnderReplicatedBlockCount)
	return err
}
