package rpc

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/blindfs/blindfs/internal/base/timing"
)

const (
	// lookupTimeout lets the system's resolver try three name servers twice, for its default of 5 s each.
	lookupTimeout = timing.CallTimeout
	// maxRefreshWait is how long a dial waits for a lookup if it has the host's earlier addresses.
	maxRefreshWait = timing.QueryTimeout
	// nextAddressDelay is how long one address of a host is tried alone.
	nextAddressDelay = 3 * timing.Tick
)

// resolver looks up host names. A lookup outlives the dial that began it, and its result serves the next. An
// outdated address is harmless, because the handshake authenticates the server.
type resolver struct {
	lookUp  func(ctx context.Context, network, host string) ([]netip.Addr, error)
	lookups singleflight.Group
	// addresses maps each host to the []netip.Addr of its last successful lookup.
	addresses sync.Map
}

func (r *resolver) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	results := r.lookups.DoChan(host, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTimeout)
		defer cancel()
		addresses, err := r.lookUp(ctx, "ip", host)
		if err == nil {
			r.addresses.Store(host, addresses)
		}
		return addresses, err
	})
	var refreshTimeout <-chan time.Time
	earlier, hasEarlier := r.addresses.Load(host)
	if hasEarlier {
		refreshTimeout = time.After(maxRefreshWait)
	}
	select {
	case result := <-results:
		if result.Err == nil || !hasEarlier {
			return result.Val.([]netip.Addr), result.Err
		}
	case <-refreshTimeout:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "no name server has answered yet", IsTimeout: true, UnwrapErr: ctx.Err()}
	}
	return earlier.([]netip.Addr), nil
}

// dialAddress connects to whichever address of a host accepts first.
func (r *resolver) dialAddress(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || host == "" || parseErr == nil {
		return dialer.DialContext(ctx, "tcp", address)
	}
	addresses, err := r.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, failures := make(chan net.Conn), make(chan error, len(addresses))
	var errs []error
	for startedCount := 0; len(errs) < len(addresses); {
		var nextTime <-chan time.Time
		if startedCount < len(addresses) {
			target := net.JoinHostPort(addresses[startedCount].Unmap().String(), port)
			startedCount, nextTime = startedCount+1, time.After(nextAddressDelay)
			go func() {
				conn, err := dialer.DialContext(ctx, "tcp", target)
				if err == nil {
					select {
					case conns <- conn:
						return
					case <-ctx.Done():
						err = errors.Join(ctx.Err(), conn.Close())
					}
				}
				failures <- err
			}()
		}
		select {
		case conn := <-conns:
			return conn, nil
		case err := <-failures:
			errs = append(errs, err)
		case <-nextTime:
		}
	}
	if len(errs) == 0 {
		return nil, &net.DNSError{Name: host, Err: "no address", IsNotFound: true}
	}
	return nil, errs[0]
}
