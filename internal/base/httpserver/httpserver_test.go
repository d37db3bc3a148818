package httpserver_test

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/httpserver"
)

func TestLoopbackRefusesDNSNames(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- httpserver.Serve(ctx, listener, http.NotFoundHandler()) }()
	for host, expected := range map[string]int{
		"localhost:8080": http.StatusNotFound, "127.0.0.1": http.StatusNotFound, "[::1]:80": http.StatusNotFound,
		"example.test:8080": http.StatusMisdirectedRequest, "127.0.0.1.example.test": http.StatusMisdirectedRequest,
	} {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listener.Addr().String(), nil)
		require.NoError(t, err)
		request.Host = host
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, host)
	}
	cancel()
	require.NoError(t, <-result)
}
