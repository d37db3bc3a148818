package keyed

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
)

func TestFsckResumesOnlyCheckpointOfItsVersion(t *testing.T) {
	path := filepath.Join(t.TempDir(), "checkpoint")
	const releasedContent = `{"blocks": {"listing_count": 4, "next_listing": 4, "page_tokens": {}}, "has_started_directories": true}`
	require.NoError(t, os.WriteFile(path, []byte(releasedContent), 0o600))
	loaded, err := loadState(path)
	require.NoError(t, err)
	require.Zero(t, *loaded)

	saved := &State{Blocks: fsck.Checkpoint{ListingCount: 4, NextListing: 4, PageTokens: map[int][]byte{}}, HasStartedDirectories: true}
	require.NoError(t, saved.updateCheckpointFile(path, false))
	loaded, err = loadState(path)
	require.NoError(t, err)
	require.Equal(t, saved, loaded)
}
