package acceptance

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

func TestSuccessorOnPortOfWebDAVServerGetsNoUpload(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	cluster := devclustertest.Start(t, devcluster.Options{MetaCount: 1})
	// No other test uses this loopback address, so the port stays free.
	server := exec.CommandContext(t.Context(), devclustertest.GetExecutable(t), "--config", cluster.ConfigPath(), "serve", "webdav", "--listen", "127.0.0.71:0", "--json")
	output, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	var account struct{ URL, User, Password string }
	require.NoError(t, json.NewDecoder(output).Decode(&account))
	upload := func() (statusCode int) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, account.URL+"brief", strings.NewReader("privileged"))
		require.NoError(t, err)
		request.SetBasicAuth(account.User, account.Password)
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0
		}
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusCreated, upload())
	require.NoError(t, server.Process.Kill())
	require.Error(t, server.Wait())

	parsed, err := url.Parse(account.URL)
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", parsed.Host)
	require.NoError(t, err)
	bodies := make(chan string, 1)
	successor := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies <- string(body)
	})}
	go func() { _ = successor.Serve(listener) }()
	upload()
	require.NoError(t, successor.Shutdown(context.Background()))
	close(bodies)
	knownbug.ExpectFailure(t, "local1", func(t require.TestingT) { require.Empty(t, <-bodies) })
}
