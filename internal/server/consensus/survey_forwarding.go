package consensus

// A survey needs the report of every holder, so one broken link would block it. A third server therefore forwards the
// request. It stores nothing, so the holder still makes its report between the start and the end of the call, which is
// all that rejoin.go and model/rejoin.pml assume.

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// callSurvey calls p directly and, if p is unresponsive, also through a proxy. The error is that of the direct call.
func (n *Node) callSurvey(ctx context.Context, p *peer, request *wire.SurveyRequest) (*wire.SurveyResponse, error) {
	proxy := n.selectSurveyProxy(p)
	if proxy == nil {
		return wire.Survey.Call(ctx, n.config.Pool, p.getAddress(), request)
	}
	directCtx, cancelDirectCall := context.WithCancel(ctx)
	defer cancelDirectCall()
	forwarded := make(chan *wire.SurveyResponse, 1)
	wire.Survey.StartForwarded(n.config.Pool, proxy.getAddress(), p.getAddress(), request, retry.GetAttemptTimeout(ctx), func(response *wire.SurveyResponse, err error) {
		if err == nil {
			forwarded <- response
			cancelDirectCall()
		}
		close(forwarded)
	})
	response, err := wire.Survey.Call(directCtx, n.config.Pool, p.getAddress(), request)
	if err == nil {
		return response, nil
	}
	select {
	case response, isAnswered := <-forwarded:
		if isAnswered {
			p.surveyProxy.Store(proxy)
			return response, nil
		}
	case <-ctx.Done():
	}
	return nil, err
}

// selectSurveyProxy returns nil unless p is unresponsive. It prefers the proxy of the last call if that succeeded,
// because a survey needs two complete rounds in a row.
func (n *Node) selectSurveyProxy(p *peer) *peer {
	if !n.isUnresponsive(p) {
		return nil
	}
	proxies := slices.DeleteFunc(slices.Clone(n.getView().peerList), func(proxy *peer) bool { return proxy == p || n.isUnresponsive(proxy) })
	if len(proxies) == 0 {
		return nil
	}
	if last := p.surveyProxy.Swap(nil); slices.Contains(proxies, last) {
		return last
	}
	return proxies[rand.N(len(proxies))]
}

func (n *Node) isUnresponsive(p *peer) bool {
	return n.config.Pool.GetServerStatus(p.getAddress(), rpc.RoleMeta).Unresponsive
}
