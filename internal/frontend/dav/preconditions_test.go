package dav

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// An SDK client changes /a between each two requests of a conditional DELETE or MOVE in turn. If it then
// reads its change back, the request must not take that generation from /a.
func TestConditionalDeleteAndMoveAreAtomic(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithTwoServers(t, func(t *testing.T, _ *simcluster.Cluster, distant, near *testServer) {
		ctx, volume := t.Context(), near.volume
		changes := map[string]func() error{
			"write": func() error { return volume.WriteFile(ctx, "/a", []byte("update"), 0o644) },
			"replace": func() error {
				_, err := volume.Put(ctx, "/a", strings.NewReader("update"), vfs.PutOptions{})
				return err
			},
		}
		for name, change := range changes {
			for _, request := range [][3]string{{"DELETE", "/a"}, {"MOVE", "/a", "/b"}, {"MOVE", "/b", "/a"}} {
				for delay, status := distantDelay/2, 0; status != http.StatusNoContent; delay += 2 * distantDelay {
					require.NoError(t, volume.WriteFile(ctx, "/a", []byte("old"), 0o644))
					require.NoError(t, volume.WriteFile(ctx, "/b", []byte("old"), 0o644))
					pending := distant.startRequest(request[0], request[1], http.NoBody, "Destination", request[2], "If", "</a> (["+near.getTag("/a")+"])")
					time.Sleep(delay)
					require.NoError(t, change())
					confirmed, _ := volume.ReadFile(ctx, "/a")
					status = <-pending
					require.Contains(t, []int{http.StatusNoContent, http.StatusPreconditionFailed}, status)
					if actual, _ := volume.ReadFile(ctx, "/a"); string(confirmed) == "update" || status != http.StatusNoContent {
						require.Equal(t, "update", string(actual), "%s after %v during %v", name, delay, request)
					}
				}
			}
		}
	})
}

func TestCrashDuringConditionalDeleteOnlyDelaysWriters(t *testing.T) {
	runWithTwoServers(t, func(t *testing.T, cluster *simcluster.Cluster, distant, near *testServer) {
		var longestDelay time.Duration
		for delay, isFinished := distantDelay/2, false; !isFinished; delay += 4 * distantDelay {
			file, err := near.volume.Create(t.Context(), "/a")
			require.NoError(t, err)
			pending := distant.startRequest("DELETE", "/a", http.NoBody, "If-Match", near.getTag("/a"))
			time.Sleep(delay)
			isFinished = len(pending) > 0
			cluster.Net.Isolate("distant")
			start := time.Now()
			_, err = file.Append([]byte("record"))
			require.NoError(t, err)
			longestDelay = max(longestDelay, time.Since(start))
			require.NoError(t, file.Close())
			cluster.Net.Heal()
			<-pending
		}
		require.Greater(t, longestDelay, 5*time.Second, "no crash left the file frozen")
		require.Less(t, longestDelay, 30*time.Second)
	})
}
