package hedge_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/protocol/hedge"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// quorumPolicy sends one attempt to each address, and logs its events with their time in milliseconds.
type quorumPolicy struct {
	hedge.Call
	addresses    []string
	missingCount int
	wakeDelay    time.Duration
	startTime    time.Time
	events       []string
}

func (p *quorumPolicy) logEvent(event string) {
	p.events = append(p.events, fmt.Sprint(time.Since(p.startTime).Milliseconds(), " ", event))
}

func (p *quorumPolicy) Advance(ctx context.Context) {
	p.logEvent("step")
	if p.AttemptCount == 0 && p.missingCount > 1 {
		p.DeferNextSuccess()
	}
	for _, address := range p.addresses[p.AttemptCount:] {
		hedge.Send(ctx, &p.Call, hedge.Target{Address: address}, wire.GetReceiptKey, &wire.ReceiptKeyRequest{})
	}
	p.HasElapsed(p.startTime, p.wakeDelay)
}

func (p *quorumPolicy) HandleResult(_ context.Context, attempt *hedge.Attempt) {
	p.logEvent(attempt.Address)
	if p.missingCount--; p.missingCount == 0 || attempt.Err != nil {
		p.Finish(attempt.Err)
	}
}

func (p *quorumPolicy) HandleLateResult(attempt *hedge.Attempt) {
	p.logEvent("late " + attempt.Address)
}

func (p *quorumPolicy) HandleTimeout(ctx context.Context) error {
	p.logEvent(ctx.Err().Error())
	return ctx.Err()
}

// newPool returns a Pool whose servers "a", "b" and "c" answer after 10, 20 and 30 ms, and "paused" never.
func newPool(t *testing.T) *rpc.Pool {
	network := simnet.New(1)
	pool := rpc.NewPool(network.NewHost("client", rpc.Peer{Role: rpc.RoleClient, Name: "client"}))
	for index, name := range []string{"paused", "a", "b", "c"} {
		server := rpc.NewServer(nil)
		wire.GetReceiptKey.HandleInline(server, func(_ rpc.Peer, _ *wire.ReceiptKeyRequest, reply func(*wire.ReceiptKey, error)) {
			time.AfterFunc(time.Duration(index)*10*time.Millisecond, func() { reply(&wire.ReceiptKey{}, nil) })
		})
		listener, err := network.NewHost(name, rpc.Peer{Role: rpc.RoleStorage, Name: name}).Listen(name)
		require.NoError(t, err)
		go server.Serve(listener) //nolint:errcheck // Close ends Serve with an error.
		t.Cleanup(server.Close)
		_, err = wire.GetReceiptKey.Call(t.Context(), pool, name, &wire.ReceiptKeyRequest{})
		require.NoError(t, err)
	}
	t.Cleanup(pool.Close)
	time.Sleep(time.Second) // The connections' ticks stop.
	network.Pause("paused")
	return pool
}

func TestPolicyRunsOnlyAfterEvents(t *testing.T) {
	const never = time.Hour
	for name, test := range map[string]struct {
		addresses                       []string
		quorumSize                      int
		wakeDelay, timeout, cancelDelay time.Duration
		expectedEvents                  []string
	}{
		"one answer":     {[]string{"a"}, 1, 0, never, never, []string{"0 step", "10 a"}},
		"quorum":         {[]string{"a", "b", "c"}, 2, 0, never, never, []string{"0 step", "20 a", "20 b", "30 late c"}},
		"early wakeup":   {[]string{"a"}, 1, 5 * time.Millisecond, never, never, []string{"0 step", "5 step", "10 a"}},
		"silent server":  {[]string{"paused"}, 1, 0, never, never, []string{"0 step", "200 step", "600 step", "3000 paused"}},
		"later wakeup":   {[]string{"paused"}, 1, time.Second, never, never, []string{"0 step", "200 step", "600 step", "1000 step", "3000 paused"}},
		"short timeout":  {[]string{"c"}, 1, 0, 5 * time.Millisecond, never, []string{"0 step", "5 context deadline exceeded", "30 late c"}},
		"long timeout":   {[]string{"paused"}, 1, 0, 250 * time.Millisecond, never, []string{"0 step", "200 step", "250 context deadline exceeded", "300 late paused"}},
		"cancellation":   {[]string{"a"}, 1, 0, never, 5 * time.Millisecond, []string{"0 step", "5 context canceled", "10 late a"}},
		"expired before": {[]string{"a"}, 1, 0, 0, never, []string{"0 context deadline exceeded"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := newPool(t)
				ctx, cancel := progress.WithTimeout(t.Context(), test.timeout)
				defer cancel()
				time.AfterFunc(test.cancelDelay, cancel)
				p := &quorumPolicy{addresses: test.addresses, missingCount: test.quorumSize, wakeDelay: test.wakeDelay, startTime: time.Now()}
				_ = p.Run(ctx, pool, p)
				time.Sleep(time.Second)
				synctest.Wait()
				require.Equal(t, test.expectedEvents, p.events)
			})
		})
	}
}

// lateContext has a deadline 1 ms before it ends, like a context whose timer has not run yet.
type lateContext struct{ context.Context }

func (c lateContext) Deadline() (time.Time, bool) {
	deadline, ok := c.Context.Deadline()
	return deadline.Add(-time.Millisecond), ok
}

func TestPolicyDoesNotAdvanceAtDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newPool(t)
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Millisecond)
		defer cancel()
		p := &quorumPolicy{addresses: []string{"paused"}, missingCount: 1, wakeDelay: 5 * time.Millisecond, startTime: time.Now()}
		require.ErrorIs(t, p.Run(lateContext{ctx}, pool, p), context.DeadlineExceeded)
		require.Equal(t, []string{"0 step", "6 context deadline exceeded"}, p.events)
	})
}
