package dav

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// deadlineRecorder supports http.ResponseController.SetReadDeadline.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	body net.Conn
}

func (r deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	return r.body.SetReadDeadline(deadline)
}

// startStalledPut sends the chunk "new". finish ends the body and returns the status.
func (s *testServer) startStalledPut(path string, headers ...string) (finish func() int) {
	reader, writer := net.Pipe()
	s.Cleanup(func() { writer.Close() })
	request, response, done := s.newRequest("PUT", path, reader, headers...), deadlineRecorder{httptest.NewRecorder(), reader}, make(chan struct{})
	request.ContentLength = -1
	go func() {
		defer close(done)
		s.handler.ServeHTTP(response, request)
	}()
	_, err := io.WriteString(writer, "new")
	require.NoError(s, err)
	return func() int {
		require.NoError(s, writer.Close())
		<-done
		return response.Code
	}
}

func requireStatusWithinMinute(t *testing.T, expected int, status <-chan int) {
	select {
	case actual := <-status:
		require.Equal(t, expected, actual)
	case <-time.After(time.Minute):
		t.Fatal("the request has no response after a minute")
	}
}

func TestPutKeepsAttributeChangesDuringUpload(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, s, other *testServer) {
		for _, path := range []string{"/unlocked", "/locked"} {
			s.requireStatus(http.StatusCreated, "PUT", path, "old")
			for _, name := range []string{"user.changed", "user.removed", "user.kept"} {
				require.NoError(t, other.volume.SetExtendedAttribute(t.Context(), path, name, []byte("old")))
			}
			var headers []string
			if path == "/locked" {
				headers = []string{"If", s.acquireLock(http.StatusOK, path, lockInfo)}
			}
			finish := s.startStalledPut(path, headers...)
			require.NoError(t, other.volume.SetExtendedAttribute(t.Context(), path, "user.changed", []byte("new")))
			require.NoError(t, other.volume.RemoveExtendedAttribute(t.Context(), path, "user.removed"))
			require.Equal(t, http.StatusNoContent, finish())
			actual, err := other.volume.ExtendedAttributes(t.Context(), path)
			require.NoError(t, err)
			require.Equal(t, map[string][]byte{"user.changed": []byte("new"), "user.kept": []byte("old")}, actual, path)
		}
	})
}

// An attribute changes between each two requests of a PUT in turn.
func TestPutRevertsNoConcurrentAttributeChange(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		near.requireStatus(http.StatusCreated, "PUT", "/brief", "old")
		for delay, isFinished := distantDelay/2, false; !isFinished; delay += 2 * distantDelay {
			status := distant.startRequest("PUT", "/brief", strings.NewReader("new"))
			time.Sleep(delay)
			isFinished = len(status) > 0
			err := near.volume.SetExtendedAttribute(t.Context(), "/brief", "user.delay", []byte(delay.String()))
			require.Equal(t, http.StatusNoContent, <-status)
			if isMissing(err) {
				continue // The call resolved the replaced file, and was not acknowledged.
			}
			require.NoError(t, err)
			actual, err := near.volume.ExtendedAttributes(t.Context(), "/brief")
			require.NoError(t, err)
			require.Equal(t, delay.String(), string(actual["user.delay"]))
		}
	})
}

func TestInPlacePutToRenamedFileEvaluatesItsConditions(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, _, s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/link", "old")
		putDuringRename := func(path string, headers ...string) int {
			require.NoError(t, s.volume.Link(t.Context(), "/link", path))
			finish := s.startStalledPut(path, headers...)
			require.NoError(t, s.volume.Rename(t.Context(), path, path+".old"))
			return finish()
		}
		require.Equal(t, http.StatusPreconditionFailed, putDuringRename("/any", "If-Match", "*"))
		require.Equal(t, http.StatusPreconditionFailed, putDuringRename("/tag", "If-Match", s.getTag("/link")))
		require.Equal(t, http.StatusCreated, putDuringRename("/brief", "If-None-Match", `"other"`))
		s.requireContent("/brief", "new")
		token := s.acquireLock(http.StatusCreated, "/locked", lockInfo)
		require.NoError(t, s.volume.Remove(t.Context(), "/locked"))
		require.NoError(t, s.volume.Link(t.Context(), "/link", "/locked"))
		s.requireStatus(http.StatusNoContent, "PUT", "/locked", "old", "If", token, "If-Match", s.getTag("/link"))
		require.NoError(t, s.volume.Remove(t.Context(), "/locked"))
		require.Equal(t, http.StatusCreated, putDuringRename("/locked", "If", token))
		s.requireContent("/locked", "new")
		require.Contains(t, []int{http.StatusCreated, http.StatusNoContent}, putDuringRename("/plain"))
		s.requireContent("/plain", "new")
		s.requireContent("/link", "old")
	})
}

func TestPutIfMatchAnySucceedsDuringAppends(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		file, err := near.volume.OpenFile(t.Context(), "/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		require.NoError(t, err)
		defer file.Close()
		status := distant.startRequest("PUT", "/log", strings.NewReader("new"), "If-Match", "*")
		for ; len(status) == 0; time.Sleep(distantDelay) {
			_, err := file.Write([]byte("record"))
			require.NoError(t, err)
		}
		require.Equal(t, http.StatusNoContent, <-status)
		actual, _ := near.requireStatus(http.StatusOK, "GET", "/log", "")
		require.Regexp(t, "^new(record)*$", actual)
	})
}

func TestStalledChunkedPutBlocksNoOtherFile(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, _, s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/export", "old")
		token := s.acquireLock(http.StatusCreated, "/brief", lockInfo)
		finish := s.startStalledPut("/export", "If-Match", "*")
		requireStatusWithinMinute(t, http.StatusNoContent, s.startRequest("PUT", "/brief", strings.NewReader("saved"), "If", token))
		require.Equal(t, http.StatusNoContent, finish())
		s.requireContent("/export", "new")
	})
}

func TestLargeChunkedPutInPlace(t *testing.T) {
	s, expected := startServer(t), strings.Repeat("x", maxLockedBodyBytes)+"suffix"
	s.requireStatus(http.StatusCreated, "PUT", "/a", "")
	s.requireResponse(http.StatusNoContent, s.newRequest("PUT", "/a", io.MultiReader(strings.NewReader(expected)), "If-Match", "*"))
	s.requireContent("/a", expected)
}

func TestStalledPutEndsWithItsSession(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, cluster *simcluster.Cluster, distant, near *testServer) {
		finish := distant.startStalledPut("/export")
		cluster.Net.Isolate("distant")
		time.Sleep(time.Minute)
		near.requireStatus(http.StatusCreated, "PUT", "/other", "")
		cluster.Net.Heal()
		time.Sleep(10 * time.Second)
		requireStatusWithinMinute(t, http.StatusCreated, distant.startRequest("PUT", "/unrelated", strings.NewReader("")))
		require.Equal(t, http.StatusServiceUnavailable, finish())
		near.requireStatus(http.StatusNotFound, "GET", "/export", "")
	})
}

func TestTrueConditionNeverGets412(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		file, err := near.volume.OpenFile(t.Context(), "/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		require.NoError(t, err)
		defer file.Close()
		for _, method := range []string{"PUT", "DELETE"} {
			status := distant.startRequest(method, "/log", http.NoBody, "If-None-Match", `"other"`)
			for ; len(status) == 0; time.Sleep(distantDelay) {
				_, err := file.Write([]byte("record"))
				require.NoError(t, err)
			}
			require.Contains(t, []int{http.StatusNoContent, http.StatusServiceUnavailable}, <-status, method)
		}
	})
}

func TestStalledLargeChunkedPutBlocksNoOtherFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithSimulatedServer(t, func(s *testServer) {
		large := strings.Repeat("x", maxLockedBodyBytes+1)
		for _, name := range []string{"/export", "/brief"} {
			s.requireStatus(http.StatusCreated, "PUT", name, "old")
		}
		suffix, stalled := io.Pipe()
		first := s.startRequest("PUT", "/export", io.MultiReader(strings.NewReader(large), suffix), "If-Match", "*")
		time.Sleep(time.Second)
		second := s.startRequest("PUT", "/brief", strings.NewReader(large), "If-Match", "*")
		time.Sleep(time.Minute)
		require.NotEmpty(t, second)
		chunked := strings.Repeat("0123456", 2*maxLockedBodyBytes/7+10)
		requireStatusWithinMinute(t, http.StatusNoContent, s.startRequest("PUT", "/brief", io.MultiReader(strings.NewReader(chunked)), "If-Match", "*"))
		stored, err := s.volume.ReadFile(s.Context(), "/brief")
		require.NoError(t, err)
		require.True(t, string(stored) == chunked)
		require.NoError(t, stalled.CloseWithError(io.ErrUnexpectedEOF))
		require.Equal(t, []int{http.StatusBadRequest, http.StatusNoContent}, []int{<-first, <-second})
	})
}
