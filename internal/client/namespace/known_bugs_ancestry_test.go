package namespace_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// A restore sets attributes within ChangeWithin. Here another client wins the first conflictCount compare-and-swaps.
func TestChangeWithinRetriesAttributeConflicts(t *testing.T) {
	const conflictCount = 20
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		restorer, other := cluster.OpenVolume("restorer"), cluster.OpenVolume("other")
		info, err := other.Create(t.Context(), format.RootID, "file", namespace.NewInode{Mode: 0o644})
		require.NoError(t, err)
		updateAttributes := func(ctx context.Context) error {
			var attemptCount byte
			return restorer.UpdateExtendedAttributes(ctx, info.ID, func(attributes map[string][]byte) error {
				attributes["user.value"] = []byte("restored")
				if attemptCount++; attemptCount > conflictCount {
					return nil
				}
				return other.UpdateExtendedAttributes(t.Context(), info.ID, func(attributes map[string][]byte) error {
					attributes["user.value"] = []byte{attemptCount}
					return nil
				})
			})
		}
		require.NoError(t, updateAttributes(t.Context()))
		err = restorer.ChangeWithin(t.Context(), namespace.Ancestry{}.AppendEntry(format.RootID, "file", info.ID), updateAttributes)
		knownbug.ExpectFailure(t, "trace8", func(t require.TestingT) { require.NoError(t, err) })
	})
}
