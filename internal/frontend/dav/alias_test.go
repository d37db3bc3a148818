package dav

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
)

const propertyUpdate = `<propertyupdate xmlns="DAV:"><set><prop><a xmlns="urn:test">1</a></prop></set></propertyupdate>`

// startServerWithLinks serves /dir/f, which is also /alias/f, /other/link and /hard.
func startServerWithLinks(t *testing.T) *testServer {
	s, ctx := startServer(t), t.Context()
	require.NoError(t, errors.Join(
		s.volume.Mkdir(ctx, "/dir", 0o755), s.volume.Mkdir(ctx, "/other", 0o755), s.volume.WriteFile(ctx, "/dir/f", []byte("kept"), 0o644),
		s.volume.Symlink(ctx, "dir", "/alias"), s.volume.Symlink(ctx, "../alias/f", "/other/link"), s.volume.Link(ctx, "/dir/f", "/hard"),
		s.volume.WriteFile(ctx, "/source", nil, 0o644),
	))
	return s
}

func TestLocksCoverEveryPathOfAFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	s := startServerWithLinks(t)
	paths := []string{"/dir/f", "/alias/f", "/other/link", "/hard"}
	for _, locked := range append([]string{"/dir", "/alias"}, paths...) {
		token := s.acquireLock(http.StatusOK, locked, lockInfo)
		for _, path := range paths {
			s.requireStatus(http.StatusLocked, "PUT", path, "other")
			s.requireStatus(http.StatusLocked, "PUT", path, "other", "If-Match", "*")
			s.requireStatus(http.StatusLocked, "PROPPATCH", path, propertyUpdate)
			s.requireStatus(http.StatusLocked, "LOCK", path, lockInfo)
			s.requireContent(path, "kept")
			s.requireStatus(http.StatusNoContent, "PUT", path, "kept", "If-Match", "*", "If", token)
		}
		s.requireStatus(http.StatusLocked, "DELETE", locked, "")
		s.requireStatus(http.StatusNoContent, "UNLOCK", locked, "", "Lock-Token", strings.Trim(token, "()"))
	}
}

func TestLocksCoverNamespaceChangesThroughSymbolicLinks(t *testing.T) {
	s := startServerWithLinks(t)
	token := s.acquireLock(http.StatusOK, "/dir", lockInfo)
	s.requireStatus(http.StatusLocked, "DELETE", "/alias/f", "")
	s.requireStatus(http.StatusLocked, "MKCOL", "/alias/new", "")
	s.requireStatus(http.StatusLocked, "PUT", "/alias/new", "")
	s.requireStatus(http.StatusLocked, "MOVE", "/alias/f", "", "Destination", "/moved")
	s.requireStatus(http.StatusLocked, "MOVE", "/source", "", "Destination", "/alias/f")
	s.requireStatus(http.StatusLocked, "COPY", "/source", "", "Destination", "/other/link")
	listing, _ := s.requireStatus(http.StatusMultiStatus, "PROPFIND", "/alias", "", "Depth", "1")
	require.Equal(t, 2, strings.Count(listing, strings.Trim(token, "(<>)")))
	s.requireStatus(http.StatusOK, "LOCK", "/alias/f", "", "If", token)
	s.requireStatus(http.StatusNoContent, "DELETE", "/hard", "")
	s.requireStatus(http.StatusNoContent, "DELETE", "/alias", "")
	s.requireStatus(http.StatusLocked, "PUT", "/dir/f", "other")
	s.requireContent("/dir/f", "kept")
}

func TestLargeUploadOfLockedFileWithHardLinksIsRefused(t *testing.T) {
	s := startServerWithLinks(t)
	token := s.acquireLock(http.StatusOK, "/hard", lockInfo)
	request := s.newRequest("PUT", "/hard", iotest.ErrReader(io.ErrUnexpectedEOF), "If", token)
	s.url, request.ContentLength = "", 2<<30
	response, err := s.sendRequest(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
	s.requireContent("/hard", "kept")
}
