package dav

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyThroughLinkSparesItsSource(t *testing.T) {
	s := startServer(t)
	ctx := t.Context()
	require.NoError(t, s.volume.MkdirAll(ctx, "/reports/2026", 0o755))
	require.NoError(t, s.volume.WriteFile(ctx, "/reports/2026/report", []byte("only copy"), 0o644))
	require.NoError(t, s.volume.Symlink(ctx, "reports/2026/report", "/latest"))
	for _, method := range []string{"COPY", "MOVE"} {
		s.requireStatus(http.StatusForbidden, method, "/latest", "", "Destination", "/reports")
		s.requireContent("/latest", "only copy")
	}
}

func TestCopyKeepsHoles(t *testing.T) {
	s := startServer(t)
	ctx, expected := t.Context(), "start"+strings.Repeat("\x00", 6<<20-5)+"middle"+strings.Repeat("\x00", 1<<20)
	file, err := s.volume.Create(ctx, "/sparse")
	require.NoError(t, err)
	defer file.Close()
	for offset, text := range map[int64]string{0: "start", 6 << 20: "middle"} {
		_, err = file.WriteAt([]byte(text), offset)
		require.NoError(t, err)
	}
	require.NoError(t, file.Truncate(int64(len(expected))))
	s.requireStatus(http.StatusCreated, "COPY", "/sparse", "", "Destination", "/copy")
	s.requireContent("/copy", expected)
	info, err := s.volume.Stat(ctx, "/copy")
	require.NoError(t, err)
	require.Less(t, getAttributes(info).StoredBlockCount, uint64(10))
}

func TestCopyKeepsModeWithoutPermissions(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/sealed", "text")
		require.NoError(s, s.volume.Chmod(s.Context(), "/sealed", 0))
		s.requireStatus(http.StatusCreated, "COPY", "/sealed", "", "Destination", "/copy")
		info, err := s.volume.Stat(s.Context(), "/copy")
		require.NoError(s, err)
		require.Zero(s, info.Mode())
	})
}
