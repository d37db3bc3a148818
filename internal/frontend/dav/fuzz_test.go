package dav

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// FuzzRequests sends a path, a body and one header with every method. None may cause an internal error.
func FuzzRequests(f *testing.F) {
	headers := []string{"Destination", "Depth", "Overwrite", "Timeout", "If", "Lock-Token", "Range", "If-Match", "If-None-Match"}
	f.Add("d/a", lockInfo, uint8(3), "Second-60")
	f.Add("d", "", uint8(0), "/d/../e")
	f.Fuzz(func(t *testing.T, path, body string, headerIndex uint8, value string) {
		simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
			volume, err := vfs.NewClient(cluster.Dial("client", nil), "").Volume(t.Context(), simcluster.VolumeName)
			require.NoError(t, err)
			s := &testServer{T: t, volume: volume, handler: NewHandler(volume, testPassword, slog.New(slog.DiscardHandler))}
			s.requireStatus(http.StatusCreated, "MKCOL", "/d", "")
			s.requireStatus(http.StatusCreated, "PUT", "/d/a", "contents")
			for method := range strings.FieldsSeq("OPTIONS GET HEAD PROPFIND PROPPATCH COPY PUT MKCOL MOVE LOCK UNLOCK DELETE") {
				request := s.newRequest(method, "/", strings.NewReader(body), "Depth", "0", "Destination", "/b", headers[int(headerIndex)%len(headers)], value)
				request.URL.Path += path
				response := httptest.NewRecorder()
				s.handler.ServeHTTP(response, request)
				require.NotEqual(t, http.StatusInternalServerError, response.Code, "%s: %s", method, response.Body)
			}
		})
	})
}
