package admission_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/base/admission"
)

// stage serves one unit of work at a time, and answers after a further latency.
type stage struct {
	serviceTime, latency time.Duration
	mutex                sync.Mutex
	freeTime             time.Time
}

func (s *stage) serve() {
	s.mutex.Lock()
	s.freeTime = time.Now().Add(max(time.Until(s.freeTime), 0) + s.serviceTime)
	delay := time.Until(s.freeTime) + s.latency
	s.mutex.Unlock()
	time.Sleep(delay)
}

func TestGateKeepsTheStageBusyAndItsQueueShort(t *testing.T) {
	for _, latency := range []time.Duration{0, 50 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const duration, serviceTime = 5 * time.Second, time.Millisecond
			gate, s := &admission.Gate{MinCost: 4, MaxCost: 4096, TargetDelay: 20 * time.Millisecond}, &stage{serviceTime: serviceTime, latency: latency}
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var clients sync.WaitGroup
			var servedCount atomic.Int64
			for range 1000 {
				clients.Go(func() {
					for ctx.Err() == nil {
						if permit, err := gate.Acquire(ctx, admission.Request{Cost: 1}); err == nil {
							s.serve()
							permit.Release(nil)
							servedCount.Add(1)
						}
					}
				})
			}
			for ctx.Err() == nil {
				start := time.Now()
				s.serve()
				assert.Less(t, time.Since(start), 2*(gate.TargetDelay+2*latency), "work that bypasses the gate")
			}
			clients.Wait()
			require.Greater(t, servedCount.Load(), int64(0.85*float64(duration/serviceTime)))
		})
	}
}

func TestFlowsTakeTurnsAtEachLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &admission.Gate{MinCost: 1, MaxCost: 1}
		first, err := gate.Acquire(t.Context(), admission.Request{Cost: 1})
		require.NoError(t, err)
		var order []string
		canceled, cancel := context.WithCancel(t.Context())
		for _, name := range []string{"ax1", "ax2", "ax3", "ay1", "cx1", "bx1", "bx2"} {
			ctx := t.Context()
			if name == "cx1" {
				ctx = canceled
			}
			go func() {
				if permit, err := gate.Acquire(ctx, admission.Request{Cost: 1, Flow: [2]any{name[0], name[1]}}); err == nil {
					order = append(order, name)
					permit.Release(nil)
				}
			}()
			synctest.Wait()
		}
		cancel()
		time.Sleep(2 * time.Second)
		_, err = gate.Acquire(t.Context(), admission.Request{Cost: 1, Flow: [2]any{byte('a'), byte('x')}, MaxBacklog: time.Second})
		require.ErrorIs(t, err, admission.ErrBacklog)
		first.Release(nil)
		synctest.Wait()
		require.Equal(t, []string{"ax1", "bx1", "ay1", "bx2", "ax2", "ax3"}, order)
	})
}

func TestGateRefusesOnlyWithFullQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &admission.Gate{MinCost: 1, MaxCost: 1, FlowQueueCost: 3, QueueCost: 5}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		isRefused := func(flow string) bool {
			result := make(chan error, 1)
			go func() {
				_, err := gate.Acquire(ctx, admission.Request{Cost: 1, Flow: [2]any{flow, flow}, MaxBacklog: time.Second})
				result <- err
			}()
			time.Sleep(2 * time.Second)
			return len(result) > 0 && <-result != nil
		}
		var refusals []bool
		for _, flow := range []string{"active", "a", "a", "a", "a", "b", "b", "b"} {
			refusals = append(refusals, isRefused(flow))
		}
		require.Equal(t, []bool{false, false, false, false, true, false, false, true}, refusals)
	})
}
