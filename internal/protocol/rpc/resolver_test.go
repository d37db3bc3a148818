package rpc

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLookupOutlivesTheDialThatBeganIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answer atomic.Pointer[[]netip.Addr]
		r := &resolver{lookUp: func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
			select {
			case <-time.After(dialTimeout + time.Second): // The first name server is silent.
				return *answer.Load(), nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}}
		resolve := func() ([]netip.Addr, error) {
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			return r.resolveHost(ctx, "server")
		}
		first, second := []netip.Addr{netip.MustParseAddr("192.0.2.1")}, []netip.Addr{netip.MustParseAddr("192.0.2.2")}
		answer.Store(&first)
		_, err := resolve()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		actual, err := resolve()
		require.NoError(t, err)
		require.Equal(t, first, actual)

		answer.Store(&second)
		for _, expected := range [][]netip.Addr{first, second} {
			start := time.Now()
			actual, err = resolve()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			require.Equal(t, maxRefreshWait, time.Since(start))
			time.Sleep(lookupTimeout)
		}
	})
}

func TestDialTriesEachAddressOfAHost(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	r := &resolver{lookUp: func(_ context.Context, _, host string) ([]netip.Addr, error) {
		if host != "server" {
			return nil, &net.DNSError{Name: host, Err: "no such host", IsNotFound: true}
		}
		return []netip.Addr{netip.MustParseAddr("::1"), netip.MustParseAddr("::ffff:127.0.0.1")}, nil
	}}
	// An IPv4 source address makes the first attempt fail without a packet.
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}
	conn, err := r.dialAddress(t.Context(), dialer, "server:"+port)
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, listener.Addr().String(), conn.RemoteAddr().String())

	_, err = r.dialAddress(t.Context(), dialer, "other:"+port)
	require.ErrorContains(t, err, "no such host")
}
