package dav

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func runIgnoringCase(t *testing.T, test func(*testServer)) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{IgnoresCase: true}, func(t *testing.T, cluster *simcluster.Cluster) {
		volume, err := vfs.NewClient(cluster.Dial("server", nil), simcluster.VolumeName).Volume(t.Context(), "")
		require.NoError(t, err)
		s := &testServer{T: t, volume: volume, handler: NewHandler(volume, testPassword, slog.New(slog.DiscardHandler))}
		s.requireStatus(http.StatusCreated, "MKCOL", "/Matter", "")
		s.requireStatus(http.StatusCreated, "PUT", "/matter/Brief", "first")
		test(s)
	})
}

func TestLockCoversEverySpelling(t *testing.T) {
	runIgnoringCase(t, func(s *testServer) {
		for _, locked := range []string{"/MATTER/brief", "/mAtter"} {
			_, header := s.requireStatus(http.StatusOK, "LOCK", locked, lockInfo)
			token := header.Get("Lock-Token")
			s.requireStatus(http.StatusLocked, "PUT", "/matter/BRIEF", "other")
			s.requireStatus(http.StatusLocked, "LOCK", "/Matter/Brief", lockInfo)
			s.requireStatus(http.StatusLocked, "DELETE", "/matteR", "")
			for _, spelling := range []string{"/matter/BRIEF", "/MATTER/bRief"} {
				s.requireStatus(http.StatusNoContent, "PUT", spelling, spelling, "If", "("+token+")")
			}
			require.NoError(s, s.volume.WriteFile(s.Context(), "/matter/brief", []byte("mount"), 0o644))
			s.requireStatus(http.StatusPreconditionFailed, "PUT", "/Matter/BRIEf", "stale", "If", "("+token+")")
			s.requireStatus(http.StatusNoContent, "UNLOCK", "/Matter/Brief", "", "Lock-Token", token)
		}
	})
}

func TestMoveChangesSpelling(t *testing.T) {
	runIgnoringCase(t, func(s *testServer) {
		s.requireStatus(http.StatusForbidden, "COPY", "/Matter", "", "Destination", "/MATTER")
		s.requireStatus(http.StatusCreated, "MOVE", "/Matter", "", "Destination", "/MATTER")
		s.requireStatus(http.StatusCreated, "MOVE", "/matter/Brief", "", "Destination", "/Matter/BRIEF", "Overwrite", "F", "If-Match", s.getTag("/matter/brief"))
		body, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/", "", "Depth", "1")
		require.Contains(s, body, "/MATTER/")
		body, _ = s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/MATTER/", "", "Depth", "1")
		require.Contains(s, body, "/MATTER/BRIEF")
		s.requireContent("/matter/brief", "first")
	})
}

func TestRcloneNeedsStoredSpelling(t *testing.T) {
	runIgnoringCase(t, func(s *testServer) {
		for _, name := range []string{"/Matter/BRIEF", "/matter/Brief"} {
			s.requireStatus(http.StatusForbidden, "PUT", name, "second", "User-Agent", rcloneAgent)
			s.requireStatus(http.StatusForbidden, "DELETE", name, "", "User-Agent", rcloneAgent)
			s.requireStatus(http.StatusForbidden, "PROPFIND", name, "", "User-Agent", rcloneAgent, "Depth", "0")
		}
		s.requireContent("/matter/brief", "first")
		s.requireStatus(http.StatusCreated, "PUT", "/Matter/Memo", "text", "User-Agent", rcloneAgent)
	})
}
