package dav

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRestoreOfTheRootNeitherEndsNorRevivesLocks(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, _, s *testServer) {
		ctx := t.Context()
		token := s.acquireLock(http.StatusCreated, "/old", lockInfo)
		require.NoError(t, s.volume.SetExtendedAttribute(ctx, "/", "user.state", []byte("old")))
		require.NoError(t, s.volume.CreateSnapshot(ctx, "monday"))
		s.requireStatus(http.StatusNoContent, "UNLOCK", "/old", "", "Lock-Token", strings.Trim(token, "()"))
		s.acquireLock(http.StatusCreated, "/new", lockInfo)
		require.NoError(t, s.volume.SetExtendedAttribute(ctx, "/", "user.state", []byte("new")))

		snapshot, err := s.volume.OpenSnapshot(ctx, "monday")
		require.NoError(t, err)
		require.NoError(t, s.volume.Restore(ctx, snapshot, "/", "/"))
		s.requireStatus(http.StatusLocked, "PUT", "/new", "")
		s.requireStatus(http.StatusNoContent, "PUT", "/old", "")
		attributes, err := s.volume.ExtendedAttributes(ctx, "/")
		require.NoError(t, err)
		require.Equal(t, "old", string(attributes["user.state"]))
	})
}
