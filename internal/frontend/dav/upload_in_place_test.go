package dav

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// requireSaveInPlace sends a PUT of "new" while a program has path open, and checks that its next write reaches path.
func (s *testServer) requireSaveInPlace(path string, request *http.Request) {
	s.Helper()
	opened, err := s.volume.OpenFile(s.Context(), path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(s, err)
	defer opened.Close()
	s.requireResponse(http.StatusNoContent, request)
	_, err = opened.Write([]byte("+append"))
	require.NoError(s, err)
	s.requireContent(path, "new+append")
}

func TestPutInPlaceKeepsOldContentsInTrash(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		s := newTestServer(t, vfs.NewClient(cluster.Dial("dav", nil), ""))
		s.requireStatus(http.StatusCreated, "PUT", "/brief", "first")
		s.requireStatus(http.StatusNoContent, "PUT", "/brief", "second", "If-Match", s.getTag("/brief"))
		s.requireStatus(http.StatusPreconditionFailed, "PUT", "/brief", "refused", "If-Match", `"other"`)
		s.requireSaveInPlace("/brief", s.newRequest("PUT", "/brief", strings.NewReader("new"), "If", s.acquireLock(http.StatusOK, "/brief", lockInfo)))
		s.requireRestorable("/brief", "second", "first")
	})
}

func TestLockedPutInOtherSpellingIsInPlace(t *testing.T) {
	runIgnoringCase(t, func(s *testServer) {
		token := s.acquireLock(http.StatusOK, "/matter/brief", lockInfo)
		s.requireSaveInPlace("/Matter/Brief", s.newRequest("PUT", "/Matter/Brief", strings.NewReader("new"), "If", token))
	})
}

func TestChunkedPutUnderLock(t *testing.T) {
	runWithSimulatedServer(t, func(s *testServer) {
		s.requireStatus(http.StatusCreated, "PUT", "/log", "old")
		newChunkedPut := func(body, token string) *http.Request {
			request := s.newRequest("PUT", "/log", io.NopCloser(strings.NewReader(body)), "If", token)
			request.ContentLength = -1
			return request
		}
		token := s.acquireLock(http.StatusOK, "/log", lockInfo)
		s.requireSaveInPlace("/log", newChunkedPut("new", token))

		s.requireStatus(http.StatusNoContent, "UNLOCK", "/log", "", "Lock-Token", strings.Trim(token, "()"))
		before, err := s.volume.Stat(s.Context(), "/log")
		require.NoError(s, err)
		large := strings.Repeat("\x00", maxLockedBodyBytes) + "end"
		s.requireResponse(http.StatusNoContent, newChunkedPut(large, s.acquireLock(http.StatusOK, "/log", lockInfo)))
		s.requireContent("/log", large)
		after, err := s.volume.Stat(s.Context(), "/log")
		require.NoError(s, err)
		require.False(s, vfs.SameFile(before, after), "a large body is streamed")
	})
}

func TestLockHolderSavesAgainAfterLostConnection(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, holder, near *testServer) {
		near.requireStatus(http.StatusCreated, "PUT", "/brief", "old")
		token, oldTag := holder.acquireLock(http.StatusOK, "/brief", lockInfo), near.getTag("/brief")
		ctx, cancel := context.WithCancel(t.Context())
		request, ended := holder.newRequest("PUT", "/brief", strings.NewReader("new"), "If", token).WithContext(ctx), make(chan struct{})
		go func() {
			defer close(ended)
			holder.handler.ServeHTTP(httptest.NewRecorder(), request)
		}()
		for near.getTag("/brief") == oldTag {
			time.Sleep(distantDelay / 2)
		}
		cancel()
		<-ended
		holder.requireStatus(http.StatusNoContent, "PUT", "/brief", "next", "If", token)
	})
}

func TestRefusedSavesLeaveOneVersion(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, cluster *simcluster.Cluster, _, s *testServer) {
		admin := cluster.Dial("admin", nil)
		volume, err := admin.FetchVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		_, err = metaclient.Call(t.Context(), admin.Meta(), format.ClusterGroup, wire.SetQuota, &wire.Quota{Volume: volume.Id, LimitBlocks: 10})
		require.NoError(t, err)
		time.Sleep(10 * time.Second) // The shards learn the limit.
		s.requireStatus(http.StatusCreated, "PUT", "/brief", "first")
		s.requireStatus(http.StatusNoContent, "PUT", "/brief", "second", "If-Match", s.getTag("/brief"))
		for _, tag := range []string{s.getTag("/brief"), "*", s.getTag("/brief"), "*"} {
			s.requireStatus(http.StatusInsufficientStorage, "PUT", "/brief", strings.Repeat("x", 10*format.BlockSize), "If-Match", tag)
		}
		entries, err := s.volume.ListTrash(t.Context())
		require.NoError(t, err)
		require.Len(t, entries, 2)

		s.requireStatus(http.StatusNoContent, "PUT", "/brief", "third", "If-Match", s.getTag("/brief"))
		require.NoError(t, s.volume.PurgeTrash(t.Context(), entries[0].ID)) // The version of the refused saves expires first.
		s.requireRestorable("/brief", "second", "first")
	})
}
