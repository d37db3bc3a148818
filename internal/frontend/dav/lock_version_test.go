package dav

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// appendOutsideWebDAV appends as a mount does.
func (s *testServer) appendOutsideWebDAV(path, text string) {
	file, err := s.volume.OpenFile(s.Context(), path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(s, err)
	_, err = file.Write([]byte(text))
	require.NoError(s, errors.Join(err, file.Close()))
}

func TestLockHolderKeepsWritesFromOutsideWebDAV(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, _, s *testServer) {
		token := s.acquireLock(http.StatusCreated, "/brief", lockInfo)
		// The holder's own changes fail none of its later ones.
		for range 2 {
			s.requireStatus(http.StatusNoContent, "PUT", "/brief", "draft", "If", token, modifyTimeHeader, "1000")
			s.requireStatus(http.StatusNoContent, "PUT", "/brief", "draft", "If", token, "If-Match", s.getTag("/brief"), modifyTimeHeader, "2000")
			s.requireStatus(http.StatusMultiStatus, "PROPPATCH", "/brief", propertyUpdate, "If", token)
			s.requireStatus(http.StatusCreated, "PUT", "/saved", "draft")
			s.requireStatus(http.StatusNoContent, "COPY", "/saved", "", "Destination", "/brief", "If", token)
			s.requireStatus(http.StatusNoContent, "MOVE", "/saved", "", "Destination", "/brief", "If", token)
		}

		s.appendOutsideWebDAV("/brief", " comment")
		s.requireStatus(http.StatusCreated, "PUT", "/saved", "edit")
		s.requireStatus(http.StatusOK, "LOCK", "/brief", "", "If", token)
		s.requireStatus(http.StatusPreconditionFailed, "PUT", "/brief", "edit", "If", token)
		s.requireStatus(http.StatusPreconditionFailed, "PUT", "/brief", "edit", "If", token, "If-Match", "*")
		s.requireStatus(http.StatusPreconditionFailed, "DELETE", "/brief", "", "If", token)
		s.requireStatus(http.StatusPreconditionFailed, "MOVE", "/brief", "", "Destination", "/backup", "If", token)
		s.requireStatus(http.StatusPreconditionFailed, "MOVE", "/saved", "", "Destination", "/brief", "If", token)
		s.requireStatus(http.StatusPreconditionFailed, "COPY", "/saved", "", "Destination", "/brief", "If", token)
		s.requireContent("/brief", "draft comment")

		s.requireStatus(http.StatusNoContent, "PUT", "/brief", "merged", "If", token, "If-Match", s.getTag("/brief"))
		s.requireStatus(http.StatusNoContent, "PUT", "/brief", "final", "If", token)
		require.NoError(t, s.volume.Remove(t.Context(), "/brief"))
		s.requireStatus(http.StatusCreated, "PUT", "/brief", "again", "If", token)
		s.requireStatus(http.StatusNoContent, "DELETE", "/brief", "", "If", token)
	})
}

// An append arrives between each two requests of the holder's mutation in turn. Neither that nor the next one may erase it.
func TestLockHolderErasesNoConcurrentAppend(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		near.requireStatus(http.StatusCreated, "PUT", "/saved", "edit")
		for _, mutation := range [][3]string{{"PUT", "/brief", "/brief"}, {"COPY", "/saved", "/brief"}, {"PUT", "/brief", "/"}, {"COPY", "/saved", "/"}} {
			lockedPath := mutation[2]
			for delay, isFinished := distantDelay/2, false; !isFinished; delay += 2 * distantDelay {
				require.NoError(t, near.volume.WriteFile(t.Context(), "/brief", []byte("draft"), 0o644))
				token := near.acquireLock(http.StatusOK, lockedPath, lockInfo)
				status := distant.startRequest(mutation[0], mutation[1], strings.NewReader("edit"), "Destination", "/brief", "If", token)
				time.Sleep(delay)
				isFinished = len(status) > 0
				file, err := near.volume.OpenFile(t.Context(), "/brief", os.O_WRONLY|os.O_APPEND, 0)
				require.NoError(t, err)
				start := time.Now()
				_, err = file.Write([]byte(" comment"))
				require.NoError(t, errors.Join(err, file.Close()))
				// A write that has waited for the link of a copy goes to the replaced file, like any later one through an open file.
				hasWaited := mutation[0] == "COPY" && time.Since(start) > distantDelay/4
				require.Contains(t, []int{http.StatusNoContent, http.StatusPreconditionFailed}, <-status)
				if !hasWaited {
					near.requireStatus(http.StatusPreconditionFailed, "PUT", "/brief", "edit", "If", token)
					contents, err := near.volume.ReadFile(t.Context(), "/brief")
					require.NoError(t, err)
					require.Contains(t, []string{"draft comment", "edit comment"}, string(contents), "%s after %v", mutation[0], delay)
				}
				near.requireStatus(http.StatusNoContent, "UNLOCK", lockedPath, "", "Lock-Token", strings.Trim(token, "()"))
			}
		}
	})
}

func TestPutWithConditionOrTokenReachesEveryHardLink(t *testing.T) {
	s := startServerWithLinks(t)
	s.requireStatus(http.StatusNoContent, "PUT", "/hard", "first", "If-Match", s.getTag("/hard"))
	s.requireContent("/dir/f", "first")
	token := s.acquireLock(http.StatusOK, "/dir/f", lockInfo)
	s.requireStatus(http.StatusNoContent, "PUT", "/hard", "second", "If", token)
	s.requireContent("/dir/f", "second")
	s.url = "" // Called directly, the handler gets no Content-Length, so the body does not count as small.
	require.Equal(t, http.StatusNoContent, <-s.startRequest("PUT", "/dir/f", iotest.OneByteReader(strings.NewReader("chunked")), "If", token))
	s.requireContent("/hard", "chunked")
	s.requireStatus(http.StatusNoContent, "PUT", "/dir/f", "third", "If", token)
	s.appendOutsideWebDAV("/dir/f", " comment")
	s.requireStatus(http.StatusPreconditionFailed, "PUT", "/hard", "fourth", "If", token)
	s.requireContent("/hard", "third comment")
}

// editStoredLocks adds offset to a field of each stored lock.
func (s *testServer) editStoredLocks(field string, offset int64) {
	require.NoError(s, s.volume.UpdateExtendedAttributes(s.Context(), "/", func(attributes map[string][]byte) (err error) {
		for name, value := range attributes {
			var stored map[string]any
			require.NoError(s, json.Unmarshal(value, &stored))
			stored[field] = int64(stored[field].(float64)) + offset
			attributes[name], err = json.Marshal(stored)
		}
		return err
	}))
}

// The servers of a test share one clock, so it stores the expiry that a server with another clock would have stored.
func TestLocksExpireByNoServersClock(t *testing.T) {
	runWithTwoServers(t, func(_ *testing.T, _ *simcluster.Cluster, _, s *testServer) {
		for _, clockOffset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
			s.requireStatus(http.StatusCreated, "PUT", "/a", "")
			s.acquireLock(http.StatusOK, "/a", lockInfo, "Timeout", "Second-60")
			s.editStoredLocks("expiry", clockOffset.Milliseconds())
			time.Sleep(58 * time.Second)
			s.requireStatus(http.StatusLocked, "DELETE", "/a", "")
			time.Sleep(4 * time.Second)
			s.requireStatus(http.StatusNoContent, "DELETE", "/a", "")
		}
		s.acquireLock(http.StatusCreated, "/restored", lockInfo)
		s.editStoredLocks("service_expiry", int64(24*time.Hour))
		s.requireStatus(http.StatusNoContent, "DELETE", "/restored", "")
	})
}
