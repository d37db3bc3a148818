package vfs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestListingHasLinkTargets(t *testing.T) {
	runTrashTest(t, simcluster.Options{}, func(t *testing.T, f trashFixture) {
		require.NoError(t, f.Symlink(t.Context(), "../target", "/link"))
		entries, err := f.ReadDir(t.Context(), "/")
		require.NoError(t, err)
		info, err := entries[0].Info()
		require.NoError(t, err)
		require.Equal(t, "../target", vfs.GetLinkTarget(info))
	})
}
