package clienttest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
)

// DisableTrash sets the retention to 0, so that a removed file is erased after the grace period.
func DisableTrash(t *testing.T, volume *client.Volume) {
	summary, err := volume.GetTrashSummary(t.Context())
	require.NoError(t, err)
	summary.Policy.RetentionSeconds = 0
	require.NoError(t, volume.SetTrashPolicy(t.Context(), summary.Policy))
}
