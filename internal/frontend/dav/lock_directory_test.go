package dav

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestHolderOfADirectoryLockKeepsWritesFromOutsideWebDAV(t *testing.T) {
	changes := map[string]func(s *testServer) (changedPath string){
		"append": func(s *testServer) string {
			s.appendOutsideWebDAV("/outer/case/sub/brief", " comment")
			return "/outer/case/sub/brief"
		},
		"create": func(s *testServer) string {
			require.NoError(s, s.volume.WriteFile(s.Context(), "/outer/case/sub/new", []byte("draft comment"), 0o644))
			return "/outer/case/sub/new"
		},
		"rename": func(s *testServer) string {
			require.NoError(s, s.volume.Rename(s.Context(), "/outer/case/revised", "/outer/case/sub/brief"))
			return "/outer/case/sub/brief"
		},
	}
	for name, change := range changes {
		t.Log(name)
		runWithSimulatedServer(t, func(s *testServer) {
			require.NoError(s, s.volume.MkdirAll(s.Context(), "/outer/case/sub", 0o755))
			s.requireStatus(http.StatusCreated, "PUT", "/outer/case/sub/brief", "draft")
			s.requireStatus(http.StatusCreated, "PUT", "/outer/case/revised", "draft comment")
			s.requireStatus(http.StatusCreated, "PUT", "/saved", "edit")
			token := "</outer/case> " + s.acquireLock(http.StatusOK, "/outer/case", lockInfo)
			changedPath := change(s)
			s.requireStatus(http.StatusPreconditionFailed, "PUT", changedPath, "edit", "If", token)
			for _, target := range []string{changedPath, "/outer/case/sub", "/outer/case", "/outer"} {
				s.requireStatus(http.StatusPreconditionFailed, "DELETE", target, "", "If", token)
				s.requireStatus(http.StatusPreconditionFailed, "MOVE", target, "", "Destination", "/backup", "If", token)
				s.requireStatus(http.StatusPreconditionFailed, "MOVE", "/saved", "", "Destination", target, "If", token)
				s.requireStatus(http.StatusPreconditionFailed, "COPY", "/saved", "", "Destination", target, "If", token)
			}
			s.requireContent(changedPath, "draft comment")
			s.requireStatus(http.StatusNoContent, "PUT", changedPath, "merged", "If", token, "If-Match", s.getTag(changedPath))
			s.requireStatus(http.StatusNoContent, "DELETE", "/outer", "", "If", token)
		})
	}
}

func TestHolderOfADirectoryLockReplacesItsOwnWrites(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		for _, directory := range []string{"/case", "/outside"} {
			s.requireStatus(http.StatusCreated, "MKCOL", directory, "")
			s.requireStatus(http.StatusCreated, "PUT", directory+"/a", "draft")
		}
		require.NoError(s, s.volume.Link(s.Context(), "/case/a", "/case/link"))
		require.NoError(s, s.volume.Link(s.Context(), "/case/a", "/link"))
		token := "</case> " + s.acquireLock(http.StatusOK, "/case", lockInfo)
		for _, step := range []struct {
			expectedStatus            int
			method, path, destination string
		}{
			{http.StatusNoContent, "PUT", "/case/a", ""},
			{http.StatusNoContent, "PUT", "/link", ""},
			{http.StatusNoContent, "PUT", "/case/link", ""},
			{http.StatusCreated, "PUT", "/case/b", ""},
			{http.StatusNoContent, "PUT", "/case/b", ""},
			{http.StatusNoContent, "COPY", "/case/a", "/case/b"},
			{http.StatusNoContent, "MOVE", "/case/b", "/case/a"},
			{http.StatusCreated, "MOVE", "/outside", "/case/moved"},
			{http.StatusCreated, "COPY", "/case/moved", "/case/copied"},
			{http.StatusNoContent, "COPY", "/case/moved", "/case/copied"},
			{http.StatusNoContent, "MOVE", "/case/copied", "/case/moved"},
			{http.StatusNoContent, "MOVE", "/case/moved", "/case/a"},
			{http.StatusNoContent, "PUT", "/case/a/a", ""},
			{http.StatusNoContent, "DELETE", "/case", ""},
		} {
			s.requireStatus(step.expectedStatus, step.method, step.path, "edit", "Destination", step.destination, "If", token)
		}
	})
}

func (s *testServer) lockTreeBeyondItsRecord() (token, unrecordedPath string) {
	for index := range maxRecordedFiles + 1 {
		require.NoError(s, s.volume.WriteFile(s.Context(), fmt.Sprintf("/%04d", index), nil, 0o644))
	}
	return s.acquireLock(http.StatusOK, "/", lockInfo), fmt.Sprint("/", maxRecordedFiles)
}

func TestFileBeyondTheRecordOfADirectoryLockNeedsItsTag(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithSimulatedServer(t, func(s *testServer) {
		token, lastPath := s.lockTreeBeyondItsRecord()
		s.requireStatus(http.StatusPreconditionFailed, "PUT", lastPath, "edit", "If", token)
		s.requireStatus(http.StatusNoContent, "DELETE", "/0000", "", "If", token) // This frees a record.
		s.requireStatus(http.StatusNoContent, "PUT", lastPath, "edit", "If", token, "If-Match", s.getTag(lastPath))
		s.requireStatus(http.StatusNoContent, "PUT", lastPath, "edit", "If", token)
	})
}

// Shared locks on one directory each have their own record, like locks on different directories.
func TestLocksOnLargeDirectoryLeaveRoomForOtherLocks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithSimulatedServer(t, func(s *testServer) {
		const directoryLockCount, fileLockCount = 16, 100
		s.requireStatus(http.StatusCreated, "MKCOL", "/tree", "")
		for index := range maxRecordedFiles {
			require.NoError(s, s.volume.WriteFile(s.Context(), fmt.Sprint("/tree/", index), nil, 0o644))
		}
		sharedLockInfo := strings.Replace(lockInfo, "exclusive", "shared", 1)
		grantedCount := 0
		for index := range directoryLockCount {
			if status := <-s.startRequest("LOCK", "/tree", strings.NewReader(sharedLockInfo)); index < 8 || status != http.StatusInsufficientStorage {
				require.Equal(s, http.StatusOK, status)
				grantedCount++
			}
		}
		for index := range fileLockCount {
			s.requireStatus(http.StatusCreated, "LOCK", fmt.Sprint("/brief", index), sharedLockInfo)
		}
		knownbug.ExpectFailure(t, "con7", func(t require.TestingT) { require.Equal(t, directoryLockCount, grantedCount) })
	})
}
