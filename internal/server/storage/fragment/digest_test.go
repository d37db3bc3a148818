package fragment

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFirstDigestIncludesPublishedAndUnpublishedChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStore(t, vfs.NewMem())
		r := newRange(0, 0, 4)
		mustPut(t, s, r)
		mustApply(t, s, Confirm, r)
		require.NoError(t, s.Checkpoint())
		synctest.Wait()
		mustApply(t, s, Delete, newRange(0, 0, 1))
		digest, err := s.GetDigest(r.Group)
		require.NoError(t, err)
		require.Equal(t, r.Key().GetDigest(NewBitmap(1, 3)), digest)
	})
}
