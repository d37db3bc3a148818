package meta

import (
	"context"
	"crypto/hmac"
	"errors"
	"os"
	"slices"
	"sync/atomic"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/wire"
)

// getForwardingKey derives a node's key from a secret of the metadata servers. The prototype takes
// that secret from the environment; the cluster group would have to keep it.
func (s *Server) getForwardingKey(peer rpc.Peer) []byte {
	if key, ok := s.forwardingKeys.Load(peer); ok {
		return key.([]byte)
	}
	kind := []byte{0, 0}
	if peer.Role == rpc.RoleStorage {
		kind[0] = 1
	}
	if peer.IsMember {
		kind[1] = 1
	}
	key := wire.ComputeMAC([]byte(os.Getenv("PROTOTYPE_SECRET")), "key", kind, []byte(peer.Name))
	s.forwardingKeys.Store(peer, key)
	return key
}

func (s *Server) handleGetForwardingKey(_ context.Context, caller rpc.Peer, _ *wire.Empty) (*wire.ForwardingKey, error) {
	key := s.getForwardingKey(rpc.Peer{Role: caller.Role, Name: caller.Name, IsMember: caller.IsMember})
	return &wire.ForwardingKey{Key: key, Name: caller.Name, IsMember: caller.IsMember}, nil
}

// handleForward replies once every commit of the batch has a verdict.
func (s *Server) handleForward(_ rpc.Peer, request *wire.ForwardRequest, reply func(*wire.ForwardResponse, error)) {
	response := &wire.ForwardResponse{Verdicts: make([]*wire.SignedVerdict, len(request.Commits))}
	var pendingCount atomic.Int64
	pendingCount.Store(int64(len(request.Commits)))
	for index, forwarded := range request.Commits {
		signed := forwarded.Signed
		client := rpc.Peer{Role: rpc.RoleClient, Name: signed.ClientName, IsMember: signed.IsMember}
		key := s.getForwardingKey(client)
		finish := func(result *wire.CommitResponse, err error) {
			verdict := &wire.SignedVerdict{}
			if err == nil {
				verdict.Response = wire.MustMarshal(result)
				verdict.Mac = wire.ComputeMAC(key, "verdict", signed.Mac, verdict.Response)
			} else if remote, ok := errors.AsType[*errcode.Error](err); ok {
				verdict.Error, verdict.Redirect = err.Error(), remote.Redirect
			} else {
				verdict.Error = err.Error()
			}
			if response.Verdicts[index] = verdict; pendingCount.Add(-1) == 0 {
				reply(response, nil)
			}
		}
		commit, err := s.openForwardedCommit(key, forwarded)
		if err != nil {
			finish(nil, err)
			continue
		}
		switch decide, err := s.gate.CheckRequest(client, wire.Commit.Name(), commit); {
		case err != nil:
			finish(nil, err)
		case decide == nil:
			s.handleCommit(client, commit, finish)
		default:
			s.commitTasks.Go(func() {
				if err := decide(context.Background()); err != nil {
					finish(nil, err)
					return
				}
				s.handleCommit(client, commit, finish)
			})
		}
	}
}

// openForwardedCommit checks the client's MAC, and the receipts of two replicas of the blocks' group.
func (s *Server) openForwardedCommit(key []byte, forwarded *wire.ForwardedCommit) (*wire.CommitRequest, error) {
	signed, commit := forwarded.Signed, new(wire.CommitRequest)
	if !hmac.Equal(signed.Mac, wire.ComputeMAC(key, "commit", signed.Commit, signed.FragmentDigests)) {
		return nil, errcode.New(errcode.PermissionDenied, "forwarded commit of %q has a wrong MAC", signed.ClientName)
	}
	if err := commit.UnmarshalVTUnsafe(signed.Commit); err != nil {
		return nil, err
	}
	receipts := forwarded.Receipts
	if len(commit.Extents) == 0 || len(commit.File) != format.IDSize || len(receipts) != 2 || receipts[0].ServerName == receipts[1].ServerName {
		return nil, errcode.New(errcode.InvalidArgument, "forwarded commit needs a file, an extent and receipts of 2 servers")
	}
	placement, err := s.relay.GetPlacement()
	if err != nil {
		return nil, err
	}
	group := placement.Groups[format.GetPlacementGroup(format.FileID(commit.File), commit.Extents[0].FirstBlock, uint32(len(placement.Groups)))]
	for _, receipt := range receipts {
		isReplica := slices.ContainsFunc(group.Servers, func(index uint32) bool { return placement.Servers[index].Name == receipt.ServerName })
		serverKey := s.getForwardingKey(rpc.Peer{Role: rpc.RoleStorage, Name: receipt.ServerName})
		if !isReplica || !hmac.Equal(receipt.Mac, wire.ComputeMAC(serverKey, "receipt", signed.FragmentDigests)) {
			return nil, errcode.New(errcode.PermissionDenied, "receipt of %q is not valid for this commit", receipt.ServerName)
		}
	}
	return commit, nil
}
