package access

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// answerAsWriter makes every principal a writer of every volume, and the owner of every session.
func answerAsWriter(_ context.Context, query *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error) {
	return &wire.ReadAccessResponse{Role: wire.Role_WRITER, KeyEpoch: 1, SessionOwner: new(query.Principal)}, nil
}

func newTestGate(source Source) *Gate {
	return NewGate(rpc.NewServer(nil), source, slog.New(slog.DiscardHandler))
}

func TestMethodWithoutRuleIsDenied(t *testing.T) {
	gate, administrator := newTestGate(answerAsWriter), rpc.Peer{Role: rpc.RoleClient, Name: "administrator"}
	_, err := gate.CheckRequest(administrator, "Unknown", &wire.Empty{})
	require.ErrorIs(t, err, errcode.PermissionDenied)
	require.ErrorIs(t, gate.Authorize(t.Context(), administrator, Requirement{}), errcode.PermissionDenied)
}

func TestCachedRoleEndsWithTheLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := Source(answerAsWriter)
		gate := newTestGate(func(ctx context.Context, query *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error) {
			time.Sleep(time.Second) // The lease counts from the request, not from the answer.
			return source(ctx, query)
		})
		member, requirement := rpc.NewMemberPeer([]byte{1}), RequireRole(wire.Role_READER, 7)
		require.NoError(t, gate.Authorize(t.Context(), member, requirement))
		source = func(context.Context, *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error) {
			return nil, errcode.Unavailable
		}
		time.Sleep(LeaseTimeout - time.Second - time.Nanosecond)
		require.NoError(t, gate.Authorize(t.Context(), member, requirement))
		time.Sleep(time.Nanosecond)
		require.ErrorIs(t, gate.Authorize(t.Context(), member, requirement), errcode.Unavailable)
	})
}

// BenchmarkCheckCommit measures cache hits among 9,000 members with a session each.
func BenchmarkCheckCommit(b *testing.B) {
	gate := newTestGate(answerAsWriter)
	members, commits := make([]rpc.Peer, 9000), make([]*wire.CommitRequest, 9000)
	for index := range members {
		members[index] = rpc.NewMemberPeer(fmt.Appendf(nil, "%032d", index))
		commits[index] = &wire.CommitRequest{Volume: uint64(1 + index%1000), Operation: &wire.OperationID{Session: uint64(1 + index)}, Extents: []*wire.Extent{{KeyEpoch: 1}}}
		require.NoError(b, gate.Authorize(b.Context(), members[index], getCommitRequirement(commits[index])))
	}
	gate.leaseEnd.Store(int64(time.Hour))
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for index := 0; iterations.Next(); index = (index + 7) % len(members) {
			if decide, err := gate.CheckRequest(members[index], "Commit", commits[index]); decide != nil || err != nil {
				b.Fatalf("request %d missed the cache or was denied: %v", index, err)
			}
		}
	})
}

func TestRequestsShareOneReadAfterTheLeaseEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount atomic.Int64
		gate := newTestGate(func(ctx context.Context, query *wire.ReadAccessRequest) (*wire.ReadAccessResponse, error) {
			readCount.Add(1)
			time.Sleep(time.Second)
			return answerAsWriter(ctx, query)
		})
		member, requirement := rpc.NewMemberPeer([]byte{1}), RequireRole(wire.Role_READER, 7)
		require.NoError(t, gate.Authorize(t.Context(), member, requirement))
		time.Sleep(LeaseTimeout)
		readCount.Store(0)
		var requests errgroup.Group
		for range 1000 {
			requests.Go(func() error { return gate.Authorize(t.Context(), member, requirement) })
		}
		require.NoError(t, requests.Wait())
		require.EqualValues(t, 1, readCount.Load())
	})
}

func TestCiphertextOfUnknownEpochMissesTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, member := newTestGate(answerAsWriter), rpc.NewMemberPeer([]byte{1})
		require.NoError(t, gate.Authorize(t.Context(), member, RequireRole(wire.Role_WRITER, 7)))
		for _, epoch := range []uint32{1, 2} {
			sealedLength := append([]byte{0, 0, 0, byte(epoch)}, make([]byte, 64)...)
			for _, commit := range []*wire.CommitRequest{
				{Volume: 7, Extents: []*wire.Extent{{KeyEpoch: 1}, {KeyEpoch: epoch}}},
				{Volume: 7, Edge: &wire.EdgeChange{SealedLength: sealedLength}},
			} {
				decide, err := gate.CheckRequest(member, "Commit", commit)
				require.NoError(t, err)
				require.Equal(t, epoch > 1, decide != nil, "%v", commit)
			}
		}
	})
}
