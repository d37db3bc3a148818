// Package httpserver serves the endpoints that have no authentication: metrics, profiles and the status page.
package httpserver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"net/url"
	"runtime/debug"
	"strings"
	"time"
)

// Serve serves handler until ctx ends, and closes listener.
//
// On a loopback address it refuses a request whose Host header is a DNS name other than localhost. A
// web page could otherwise read the responses by rebinding its own name to the loopback address.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	if IsLoopback(listener.Addr().String()) {
		handler = requireLocalHost(handler)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// CrashOnPanic makes a panic of handler end the process. Package http would recover it, and serve further requests
// from state that is locked or half changed.
func CrashOnPanic(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		defer func() {
			switch value := recover(); value {
			case nil:
			case http.ErrAbortHandler:
				panic(value)
			default:
				stack := debug.Stack()
				go panic(fmt.Sprintf("%v\n\n%s", value, stack))
				select {}
			}
		}()
		handler.ServeHTTP(response, request)
	})
}

// NewProfileMux returns a handler that serves Go's profiles under /debug/pprof.
func NewProfileMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

// IsLoopback reports whether address is a loopback IP address with a port.
func IsLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}

func requireLocalHost(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		host := (&url.URL{Host: request.Host}).Hostname()
		if net.ParseIP(host) == nil && !strings.EqualFold(host, "localhost") {
			http.Error(response, "the Host header must be localhost or an IP address", http.StatusMisdirectedRequest)
			return
		}
		handler.ServeHTTP(response, request)
	})
}
