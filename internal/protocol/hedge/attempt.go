package hedge

import (
	"context"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// Target is the destination of an attempt.
type Target struct {
	Address string
	// Endpoint, if not nil, is that of Address.
	Endpoint *rpc.Endpoint
	// IsBorrowing makes the bytes of the response invalid once the policy has handled it. It needs Endpoint.
	IsBorrowing bool
	// Proxy is the metadata server that forwards the request to Address, if any.
	Proxy string
	// Timeout, if not 0, replaces the timeout of the call's context, which the attempt then does not postpone.
	Timeout time.Duration
	// Tag is the policy's own.
	Tag any
}

// Attempt is one request of a Call.
type Attempt struct {
	Target
	// Number counts the call's attempts from 1.
	Number            int
	SendTime, EndTime time.Time
	// Response and Err are valid during Policy.HandleResult. Response is nil unless Err is.
	Response any
	Err      error

	payload rpc.Buffer
	call    *Call
	next    *Attempt
}

// Send starts an attempt without blocking, and has encoded request on return. An attempt cannot be canceled.
func Send[Request, Response any](ctx context.Context, c *Call, target Target, method *rpc.Method[Request, Response], request *Request) *Attempt {
	attempt, response := &c.firstAttempt, new(Response)
	if c.AttemptCount++; c.AttemptCount > 1 {
		attempt = new(Attempt)
	}
	*attempt = Attempt{Target: target, Number: c.AttemptCount, SendTime: time.Now(), Response: response, call: c}
	timeout := rpc.Timeout{Duration: target.Timeout}
	if target.Timeout == 0 {
		timeout = retry.GetAttemptTimeout(ctx, attempt.SendTime)
	}
	switch observer := (*attemptObserver)(attempt); {
	case target.Proxy != "":
		method.StartForwardedObserved(c.pool, target.Proxy, target.Address, request, response, timeout, observer)
	case target.Endpoint == nil:
		method.StartObserved(c.pool, target.Address, request, response, timeout, observer)
	case target.IsBorrowing:
		method.StartAt(target.Endpoint, request, response, &attempt.payload, timeout, observer)
	default:
		method.StartAt(target.Endpoint, request, response, nil, timeout, observer)
	}
	return attempt
}

func (a *Attempt) releaseResponse() {
	a.Response = nil
	a.payload.Release()
}

// attemptObserver keeps the methods of rpc.CallObserver from policies.
type attemptObserver Attempt

func (a *attemptObserver) HandleResult(err error) {
	if a.Err, a.EndTime = err, time.Now(); err != nil {
		a.Response = nil
	}
	a.call.addResult((*Attempt)(a)).Signal()
}

func (a *attemptObserver) HandleStatusChange() { a.call.Wake() }

func (a *attemptObserver) IsRedundant() bool { return a.call.isRedundant.Load() }
