package dav

import (
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// Another client changes the file between each two requests of a PUT in turn. Its change must survive,
// whether the PUT comes first or is refused.
func TestConditionalPutLosesNoUpdateOfAnotherClient(t *testing.T) {
	const oneWayDelay, size = 50 * time.Millisecond, 3 * 4096
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		ctx, s := t.Context(), newTestServer(t, vfs.NewClient(cluster.Dial("dav", nil), ""))
		other, err := vfs.NewClient(cluster.Dial("other", nil), "").Volume(ctx, strings.ToLower(t.Name()))
		require.NoError(t, err)
		cluster.Net.SetHostFaults("dav", simnet.Faults{MinDelay: oneWayDelay, MaxDelay: oneWayDelay})
		changes := map[string]func() error{
			// This block is in neither the read set nor the edge of the PUT's commit.
			"write": func() error {
				file, err := other.OpenFile(ctx, "/a", os.O_RDWR, 0)
				if err != nil {
					return err
				}
				defer file.Close()
				_, err = file.WriteAt([]byte("update"), 4096)
				return err
			},
			"replace": func() error {
				_, err := other.Put(ctx, "/a", strings.NewReader("update"), vfs.PutOptions{})
				return err
			},
		}
		for name, change := range changes {
			for _, header := range [][3]string{{"If-Match", "", ""}, {"If", "([", "])"}} {
				for delay, status := oneWayDelay/2, 0; status != http.StatusNoContent; delay += 2 * oneWayDelay {
					require.NoError(t, other.WriteFile(ctx, "/a", make([]byte, size), 0o644))
					request := s.newRequest("PUT", "/a", strings.NewReader(strings.Repeat("x", size)), header[0], header[1]+s.getTag("/a")+header[2])
					var isChanged atomic.Bool
					time.AfterFunc(delay, func() { isChanged.Store(assert.NoError(t, change())) })
					response, err := s.sendRequest(request)
					require.NoError(t, err)
					require.NoError(t, response.Body.Close())
					status = response.StatusCode
					require.Contains(t, []int{http.StatusNoContent, http.StatusPreconditionFailed}, status)
					time.Sleep(delay + time.Second)
					require.True(t, isChanged.Load())
					actual, err := other.ReadFile(ctx, "/a")
					require.NoError(t, err)
					require.True(t, strings.Contains(string(actual), "update"), "%s after %v, with %s and status %d", name, delay, header[0], status)
					require.Equal(t, name == "write" && status == http.StatusNoContent, strings.Contains(string(actual), "x"))
				}
			}
		}
	})
}

func TestConditionalPutSizes(t *testing.T) {
	s := startServer(t)
	s.requireStatus(http.StatusCreated, "PUT", "/a", "")
	for _, size := range []int{5<<20 + 1, 4096, 0, 1} {
		s.requireStatus(http.StatusNoContent, "PUT", "/a", strings.Repeat("x", size), "If-Match", s.getTag("/a"))
		s.requireContent("/a", strings.Repeat("x", size))
	}
	s.url = ""
	request := s.newRequest("PUT", "/a", strings.NewReader("unread"), "If-Match", "*")
	request.ContentLength = format.MaxWriteSize
	s.requireResponse(http.StatusRequestEntityTooLarge, request)
	s.requireContent("/a", "x")
}

func TestTagSurvivesDefragmentation(t *testing.T) {
	s := startServer(t)
	file, err := s.volume.Create(t.Context(), "/a")
	require.NoError(t, err)
	defer file.Close()
	for range 32 {
		_, err := file.Append(make([]byte, 4096))
		require.NoError(t, err)
	}
	tag := s.getTag("/a")
	removedCount, err := s.volume.Defragment(t.Context(), "/a")
	require.NoError(t, err)
	require.Positive(t, removedCount)
	require.Equal(t, tag, s.getTag("/a"))
	s.requireStatus(http.StatusNoContent, "PUT", "/a", "new", "If-Match", tag)
	s.requireStatus(http.StatusPreconditionFailed, "PUT", "/a", "", "If-Match", tag)
}
