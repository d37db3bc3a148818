package keyed

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// State is the progress of a check, and the content of its checkpoint file. Directories are checked
// after all blocks, so that they supply the paths of the damaged files.
type State struct {
	authentication
	Blocks                fsck.Checkpoint `json:"blocks"`
	HasStartedDirectories bool            `json:"has_started_directories"`
	// PendingPages is a stack: the traversal is depth-first, which bounds its size.
	PendingPages []DirectoryPage `json:"pending_pages"`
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

// loadState returns the state of a new check if checkpointPath is empty, does not exist or has another version.
func loadState(checkpointPath string) (*State, error) {
	state := &State{}
	switch content, err := os.ReadFile(checkpointPath); {
	case checkpointPath == "" || errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case json.Unmarshal(content, state) != nil || !state.Blocks.IsValid():
		return nil, errcode.New(errcode.InvalidArgument, "--checkpoint %s exists and is not a checkpoint of fsck", checkpointPath)
	case state.Version != checkpointVersion:
		return &State{}, nil // Earlier releases took an outage for a loss, and recorded no skipped volume.
	}
	return state, nil
}

// updateCheckpointFile saves the state of an incomplete check, and deletes that of a complete one.
func (s *State) updateCheckpointFile(checkpointPath string, isComplete bool) error {
	if checkpointPath == "" || !s.Blocks.IsValid() {
		return nil
	}
	if isComplete {
		if err := os.Remove(checkpointPath); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	s.Version = checkpointVersion
	content, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return atomicfile.Write(checkpointPath, content, 0o600)
}
