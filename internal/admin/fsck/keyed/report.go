package keyed

import (
	"unicode/utf8"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// Report adds the checks that need keys to a fsck.Report.
type Report struct {
	fsck.Report
	authentication
	// IsComplete is false if the other fields describe only a part of the cluster.
	IsComplete bool `json:"is_complete"`
	// BlockMapPercent is the percentage of the block maps whose blocks were all checked.
	BlockMapPercent int `json:"block_map_percent"`
	// DeletedVolumes are not yet purged. Only the presence of their blocks was checked.
	DeletedVolumes []string `json:"-"`
	// RawDamagedFiles repeats the DamagedFiles that are not valid UTF-8.
	RawDamagedFiles [][]byte `json:"damaged_files_base64,omitempty"`
}

// authentication is the result of the checks that need keys.
type authentication struct {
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

// NewReport returns the result so far.
func (s *State) NewReport(isComplete bool) *Report {
	report := &Report{Report: s.Blocks.Report, authentication: s.authentication, IsComplete: isComplete, BlockMapPercent: s.Blocks.GetCompletedPercent()}
	report.LostFiles = nil
	for _, filePath := range report.DamagedFiles {
		if !utf8.ValidString(filePath) {
			report.RawDamagedFiles = append(report.RawDamagedFiles, []byte(filePath))
		}
	}
	return report
}

// GetError returns Corrupt for damage, and PermissionDenied if blocks were checked without their keys.
func (r *Report) GetError() error {
	switch {
	case r.UnreadableBlockCount > 0 || len(r.MetadataProblems) > 0:
		return errcode.New(errcode.Corrupt, "%d unreadable blocks and %d metadata problems", r.UnreadableBlockCount, len(r.MetadataProblems))
	case r.HasUnauthenticatedBlocks:
		return errcode.New(errcode.PermissionDenied, "all checked blocks are present, but this client lacks the keys to authenticate some")
	}
	return nil
}
