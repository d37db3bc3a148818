package dav

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// distantDelay is the one-way delay of the host "distant".
const distantDelay = 50 * time.Millisecond

// runWithTwoServers serves one volume from the hosts "distant" and "near".
func runWithTwoServers(t *testing.T, test func(t *testing.T, cluster *simcluster.Cluster, distant, near *testServer)) {
	runWithTwoServersAndOptions(t, simcluster.Options{}, test)
}

// runWithTwoServersAndOptions overrides the server counts and ConfigureStorage of options.
func runWithTwoServersAndOptions(t *testing.T, options simcluster.Options, test func(t *testing.T, cluster *simcluster.Cluster, distant, near *testServer)) {
	options.MetaCount, options.StorageCount, options.ConfigureStorage = 1, 3, func(config *storage.Config) { config.CapacityBytes = 64 << 30 }
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		newServer := func(host string) *testServer {
			volume, err := vfs.NewClient(cluster.Dial(host, nil), "").Volume(t.Context(), simcluster.VolumeName)
			require.NoError(t, err)
			return &testServer{T: t, volume: volume, handler: NewHandler(volume, testPassword, slog.New(slog.DiscardHandler))}
		}
		distant, near := newServer("distant"), newServer("near")
		cluster.Net.SetHostFaults("distant", simnet.Faults{MinDelay: distantDelay, MaxDelay: distantDelay})
		test(t, cluster, distant, near)
	})
}

// startRequest serves a request in the background, and delivers its status.
func (s *testServer) startRequest(method, path string, body io.Reader, headers ...string) <-chan int {
	request, status := s.newRequest(method, path, body, headers...), make(chan int, 1)
	go func() {
		response := httptest.NewRecorder()
		s.handler.ServeHTTP(response, request)
		status <- response.Code
	}()
	return status
}

func TestLocksBindEveryServer(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, cluster *simcluster.Cluster, holder, other *testServer) {
		const path = "/d/%FF" // not UTF-8
		holder.requireStatus(http.StatusCreated, "MKCOL", "/d", "")
		holder.requireStatus(http.StatusCreated, "PUT", "/b", "other")
		token := holder.acquireLock(http.StatusCreated, path, strings.Replace(lockInfo, "</lockinfo>", "<owner>Ada</owner></lockinfo>", 1))
		cluster.Net.Isolate("distant")
		time.Sleep(2 * time.Minute) // The holder's session expires.

		other.requireStatus(http.StatusLocked, "PUT", path, "other")
		other.requireStatus(http.StatusLocked, "LOCK", path, lockInfo)
		other.requireStatus(http.StatusLocked, "LOCK", "/", lockInfo)
		other.requireStatus(http.StatusLocked, "DELETE", "/d", "")
		other.requireStatus(http.StatusLocked, "MOVE", "/b", "", "Destination", path)
		other.requireStatus(http.StatusLocked, "COPY", "/b", "", "Destination", path)
		listing, _ := other.requireStatus(http.StatusMultiStatus, "PROPFIND", path, "")
		require.Contains(t, listing, "Ada")

		cluster.Net.Heal()
		holder.requireStatus(http.StatusNoContent, "PUT", path, "holder", "If", token)
		holder.requireStatus(http.StatusNoContent, "UNLOCK", path, "", "Lock-Token", strings.Trim(token, "()"))
		other.requireStatus(http.StatusNoContent, "PUT", path, "other")
	})
}

// A LOCK arrives between each two requests of another server's mutation in turn.
func TestNoMutationInFlightFollowsALock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		for _, mutation := range [][2]string{{"PUT", "/d/a"}, {"DELETE", "/d/a"}, {"MOVE", "/b"}, {"COPY", "/b"}} {
			for delay, isFinished := distantDelay/2, false; !isFinished; delay += 2 * distantDelay {
				require.NoError(t, near.volume.MkdirAll(t.Context(), "/d", 0o755))
				require.NoError(t, near.volume.WriteFile(t.Context(), "/d/a", nil, 0o644))
				require.NoError(t, near.volume.WriteFile(t.Context(), "/b", nil, 0o644))
				status := distant.startRequest(mutation[0], mutation[1], http.NoBody, "Destination", "/d/a")
				time.Sleep(delay)
				isFinished = len(status) > 0
				response, err := near.sendRequest(near.newRequest("LOCK", "/d/a", strings.NewReader(lockInfo)))
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				expected := near.getTag("/d/a")
				require.Contains(t, []int{http.StatusNoContent, http.StatusLocked}, <-status)
				require.Equal(t, expected, near.getTag("/d/a"), "%s after %v", mutation[0], delay)
				near.requireStatus(http.StatusNoContent, "UNLOCK", "/d/a", "", "Lock-Token", response.Header.Get("Lock-Token"))
			}
		}
	})
}

func TestSuspendedUploadCannotFollowALock(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, cluster *simcluster.Cluster, distant, near *testServer) {
		near.requireStatus(http.StatusCreated, "PUT", "/a", "kept")
		body, bodyWriter := io.Pipe()
		status := distant.startRequest("PUT", "/a", body)
		_, err := bodyWriter.Write([]byte("late"))
		require.NoError(t, err)
		cluster.Net.Isolate("distant")
		near.acquireLock(http.StatusOK, "/", lockInfo)
		cluster.Net.Heal()
		require.NoError(t, bodyWriter.Close())
		require.Equal(t, http.StatusServiceUnavailable, <-status)
		distant.requireStatus(http.StatusLocked, "PUT", "/a", "late")
		near.requireContent("/a", "kept")
	})
}
