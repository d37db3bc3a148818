package cluster

// With many sessions, each client renews at a server that the leader assigns. That server passes the renewals on in
// batches, and answers once the leader has recorded them. So a renewal means the same on either route.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/routing"
	"github.com/blindfs/blindfs/internal/server/topology"
)

const (
	// MinSpreadSessions is the number of live sessions from which renewals are spread over the servers.
	MinSpreadSessions = 256
	// renewalBatchDelay is how long a batch collects renewals. It is below the age at which a call causes a ping.
	renewalBatchDelay = timing.Tick / 2
	maxBatchRenewals  = 4096
)

// renewalBatcher has the batch that is collecting renewals, or nil.
type renewalBatcher struct {
	mutex sync.Mutex
	open  *renewalBatch
}

type renewalBatch struct {
	request wire.RenewSessionsRequest
	// isDone is closed once response and err are set.
	isDone   chan struct{}
	response *wire.RenewSessionsResponse
	err      error
}

func (s *service) handleRenewSession(ctx context.Context, peer rpc.Peer, request *wire.SessionRequest) (*wire.Session, error) {
	renewal := &wire.RenewSessionsRequest_Renewal{Id: request.Id, Owner: peer.Name}
	var response *wire.RenewSessionsResponse
	var index int
	var err error
	if request.MayBeBatched {
		response, index, err = s.renewInBatch(ctx, renewal)
	} else {
		response, err = s.renewSessions(ctx, []*wire.RenewSessionsRequest_Renewal{renewal})
	}
	if err != nil {
		return nil, err
	}
	result := response.Results[index]
	if result.Session == nil {
		return nil, errcode.New(errcode.Code(result.ErrorCode), "%s", result.ErrorMessage)
	}
	return result.Session, nil
}

// renewInBatch returns the response to a batch, and the index of renewal in it. The first caller sends the batch.
func (s *service) renewInBatch(ctx context.Context, renewal *wire.RenewSessionsRequest_Renewal) (*wire.RenewSessionsResponse, int, error) {
	s.renewals.mutex.Lock()
	batch := s.renewals.open
	if batch == nil || len(batch.request.Renewals) == maxBatchRenewals {
		batch = &renewalBatch{isDone: make(chan struct{})}
		s.renewals.open = batch
	}
	index := len(batch.request.Renewals)
	batch.request.Renewals = append(batch.request.Renewals, renewal)
	s.renewals.mutex.Unlock()
	if index == 0 {
		s.sendBatch(context.WithoutCancel(ctx), batch)
	}
	<-batch.isDone
	return batch.response, index, batch.err
}

func (s *service) sendBatch(ctx context.Context, batch *renewalBatch) {
	defer close(batch.isDone)
	time.Sleep(renewalBatchDelay)
	s.renewals.mutex.Lock()
	if s.renewals.open == batch {
		s.renewals.open = nil
	}
	s.renewals.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, s.node.ExtendTimeout(2*timing.QueryTimeout, 4))
	defer cancel()
	response, err := routing.Call(ctx, s.config.Router, format.ClusterGroup, wire.RenewSessions, &batch.request)
	if batch.response = response; err != nil || len(response.Results) != len(batch.request.Renewals) {
		batch.err = errcode.New(errcode.Unavailable, "the leader has answered %d of %d renewals: %v", len(response.GetResults()), len(batch.request.Renewals), err)
	}
}

func (s *service) handleRenewSessions(ctx context.Context, caller rpc.Peer, request *wire.RenewSessionsRequest) (*wire.RenewSessionsResponse, error) {
	if err := s.config.Router.CheckCaller(caller); err != nil {
		return nil, err
	}
	return s.renewSessions(ctx, request.Renewals)
}

// renewSessions runs on the leader.
func (s *service) renewSessions(ctx context.Context, renewals []*wire.RenewSessionsRequest_Renewal) (*wire.RenewSessionsResponse, error) {
	if err := s.group.AwaitLeader(ctx); err != nil {
		return nil, err
	}
	current, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	// A lease is found before the read. If it is absent, either the session is too new to be
	// tracked and will get a full timeout, or it has ended and the read says so.
	leases, sessions, failures := make([]*sessionLease, len(renewals)), make([]*wire.Session, len(renewals)), make([]error, len(renewals))
	current.mutex.Lock()
	for index, renewal := range renewals {
		leases[index] = current.sessions[renewal.Id]
	}
	current.mutex.Unlock()
	err = s.group.Read(ctx, func(reader kv.Reader) error {
		addresses := s.listRenewalAddresses(reader)
		for index, renewal := range renewals {
			sessions[index], failures[index] = s.loadSession(reader, renewal.Owner, renewal.Id, addresses)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var recorded []*sessionLease
	current.mutex.Lock()
	for index, lease := range leases {
		if lease == nil || failures[index] != nil {
			continue
		}
		if lease.renewalTime, lease.graceEnd = current.serviceTime, 0; lease.expiring {
			failures[index] = errcode.New(errcode.Unavailable, "renew session %d: its expiry is being committed", renewals[index].Id)
		} else if lease.mayBeRecorded {
			recorded = append(recorded, lease)
		}
	}
	current.mutex.Unlock()
	// The next leader would otherwise end such a session before the timeout that this reply grants.
	for _, lease := range recorded {
		if err := s.recordSilences(ctx, current, lease); err != nil {
			return nil, err
		}
	}
	response := &wire.RenewSessionsResponse{}
	for index, session := range sessions {
		result := &wire.RenewSessionsResponse_Result{Session: session}
		if failure, isFailed := errors.AsType[*errcode.Error](failures[index]); isFailed {
			result = &wire.RenewSessionsResponse_Result{ErrorCode: uint32(failure.Code), ErrorMessage: failure.Message}
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

// listRenewalAddresses returns nil while clients should renew at the leader.
func (s *service) listRenewalAddresses(reader kv.Reader) (addresses []string) {
	if sessionCount.get(reader) < MinSpreadSessions || s.loadPlacement(reader).GetMetaFeatureLevel() < format.FeatureLevel3 {
		return nil
	}
	for _, member := range s.node.GetMembers() {
		if !topology.FindMember(s.node.GetTopology(), member.Name).GetDraining() {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}
