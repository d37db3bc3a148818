package content_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

const (
	realMetaAddress     = "meta1:1"
	modifiedMetaAddress = "modified:1"
)

// modifiedServer has the identity of a cluster's only metadata server. It forwards requests to that server,
// except that a test's handlers answer Submit and Commit. They run one at a time.
type modifiedServer struct {
	cluster *simcluster.Cluster
	pool    *rpc.Pool
	server  *rpc.Server
	// clientTimeout is the Config.Timeout of the clients of openVolume.
	clientTimeout time.Duration

	mutex        sync.Mutex
	handleSubmit func(context.Context, *wire.SubmitRequest) (*wire.SubmitResponse, error)
	handleCommit func(context.Context, *wire.CommitRequest) (*wire.CommitResponse, error)
}

func startModifiedServer(t *testing.T, cluster *simcluster.Cluster) *modifiedServer {
	s := &modifiedServer{cluster: cluster, pool: rpc.NewPool(cluster.NewClientConfig("forwarder").Network)}
	s.handleSubmit, s.handleCommit = s.forwardSubmit, s.forwardCommit
	s.pool.SetClusterID(cluster.ID)
	server := rpc.NewServer(nil)
	s.server = server
	forwardMethod(server, s.pool, wire.GetCluster)
	forwardMethod(server, s.pool, wire.GetVolume)
	forwardMethod(server, s.pool, wire.OpenSession)
	forwardMethod(server, s.pool, wire.RenewSession)
	forwardMethod(server, s.pool, wire.Lookup)
	forwardMethod(server, s.pool, wire.Abort)
	forwardMethod(server, s.pool, wire.UpdateLease)
	forwardMethod(server, s.pool, wire.CloseSession)
	wire.Submit.Handle(server, func(ctx context.Context, _ rpc.Peer, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.handleSubmit(ctx, request)
	})
	wire.Commit.Handle(server, func(ctx context.Context, _ rpc.Peer, request *wire.CommitRequest) (*wire.CommitResponse, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.handleCommit(ctx, request)
	})
	listener, err := cluster.Net.NewHost("modified", rpc.Peer{Role: rpc.RoleMeta, Name: "meta1"}).Listen(modifiedMetaAddress)
	require.NoError(t, err)
	go func() { assert.NoError(t, server.Serve(listener)) }()
	t.Cleanup(func() {
		server.Close()
		s.pool.Close()
	})
	return s
}

func forwardMethod[Request, Response any](server *rpc.Server, pool *rpc.Pool, method *rpc.Method[Request, Response]) {
	method.Handle(server, func(ctx context.Context, _ rpc.Peer, request *Request) (*Response, error) {
		return method.Call(ctx, pool, realMetaAddress, request)
	})
}

func (s *modifiedServer) forwardSubmit(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
	return wire.Submit.Call(ctx, s.pool, realMetaAddress, request)
}

func (s *modifiedServer) forwardCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	return wire.Commit.Call(ctx, s.pool, realMetaAddress, request)
}

// refuseCommit makes the real server's check of a commit with an edge change fail.
func (s *modifiedServer) refuseCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
	otherID := format.NewWriteID()
	request.Edge.ExpectedWriteId, request.Combined = otherID[:], nil
	return s.forwardCommit(ctx, request)
}

// openVolume returns a volume whose client reaches the modified server instead of the real one.
func (s *modifiedServer) openVolume(t *testing.T, host string) *client.Volume {
	connection := s.cluster.Dial(host, func(config *client.Config) {
		config.Network, config.Timeout = redirectedNetwork{config.Network}, s.clientTimeout
	})
	t.Cleanup(func() { connection.Close() })
	volume, err := connection.OpenVolume(t.Context(), simcluster.VolumeName)
	require.NoError(t, err)
	return volume
}

type redirectedNetwork struct{ rpc.Network }

func (n redirectedNetwork) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	if address == realMetaAddress {
		address = modifiedMetaAddress
	}
	return n.Network.Dial(ctx, address)
}

// The server offers bases whose lengths it knows, and bisects on whether the append adds a block.
func TestRefusedCommitsDoNotRevealTheRecordSize(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		const recordSize = 1371
		server, other := startModifiedServer(t, cluster), cluster.OpenVolume("other")
		file := clienttest.CreateFile(t, other, nil)
		minSize, maxSize := 0, format.BlockSize-1
		getProbe := func() int { return (minSize + maxSize + 1) / 2 }
		server.handleSubmit = func(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
			assert.NoError(t, other.Truncate(ctx, file, int64(format.BlockSize-getProbe())))
			return server.forwardSubmit(ctx, request)
		}
		server.handleCommit = func(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
			switch {
			case minSize == maxSize:
				return server.forwardCommit(ctx, request)
			case request.Edge.BlockCount > 1:
				minSize = getProbe()
			default:
				maxSize = getProbe() - 1
			}
			return server.refuseCommit(ctx, request)
		}

		startTime := time.Now()
		_, err := server.openVolume(t, "writer").Append(t.Context(), file, slices.Repeat([]byte("x"), recordSize))
		require.GreaterOrEqual(t, time.Since(startTime), 30*time.Second, "the call failed before its timeout")
		require.True(t, minSize <= recordSize && recordSize <= maxSize, "the bisection ended at [%d, %d]", minSize, maxSize)
		require.GreaterOrEqual(t, maxSize-minSize+1, 64)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.NotContains(t, string(clienttest.ReadFile(t, other, file)), "x")
	})
}

// The server claims that other appends were refused, on bases of its choice. The record fits all but the last.
func TestSharedRefusalsCountAsDrafts(t *testing.T) {
	for baseCount, expectedErr := range map[int]error{5: errcode.NoSpace, 6: nil} {
		simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
			server, other := startModifiedServer(t, cluster), cluster.OpenVolume("other")
			file, offeredCount := clienttest.CreateFile(t, other, nil), 0
			server.handleSubmit = func(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
				length := int64(offeredCount)
				if offeredCount++; offeredCount == baseCount {
					length = format.BlockSize - 1
				}
				assert.NoError(t, other.Truncate(ctx, file, length))
				reply, err := server.forwardSubmit(ctx, request)
				if offeredCount > baseCount {
					return reply, err
				}
				return &wire.SubmitResponse{RefusedBlockCount: 2, RefusedBase: reply.GetGrant().GetCurrent().GetState()}, err
			}
			_, err := server.openVolume(t, "writer").Append(t.Context(), file, make([]byte, 100))
			require.ErrorIs(t, err, expectedErr, "%d bases", baseCount)
			require.GreaterOrEqual(t, offeredCount, baseCount)
		})
	}
}

// Each kind of refusal has its own retry loop, and none may reset the count of drafts.
func TestNoRefusalAllowsASeventhDraft(t *testing.T) {
	type refusal struct {
		status wire.CommitResponse_Status
		err    error
	}
	refusals := []refusal{{status: wire.CommitResponse_CONFLICT}, {status: wire.CommitResponse_REDIRECTED}, {status: wire.CommitResponse_NOT_RELAYED}}
	for code := errcode.Internal; code <= errcode.LockLost; code++ {
		refusals = append(refusals, refusal{err: code})
	}
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		server, other := startModifiedServer(t, cluster), cluster.OpenVolume("other")
		var (
			file      format.FileID
			current   refusal
			isDrafted map[string]bool // by base
		)
		server.handleSubmit = func(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
			assert.NoError(t, other.Truncate(t.Context(), file, int64(len(isDrafted))))
			return server.forwardSubmit(ctx, request)
		}
		server.handleCommit = func(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
			if isDrafted[string(request.Edge.ExpectedWriteId)] = true; len(isDrafted) > 6 {
				return server.forwardCommit(ctx, request)
			}
			_, _ = server.refuseCommit(ctx, request) // This only ends the lease.
			return &wire.CommitResponse{Status: current.status}, current.err
		}
		for index, next := range refusals {
			server.mutex.Lock()
			file, current, isDrafted = clienttest.CreateFile(t, other, nil), next, map[string]bool{}
			server.mutex.Unlock()
			host := fmt.Sprint("writer", index)
			writer := server.openVolume(t, host)
			cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 20 * time.Millisecond})
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			_, err := writer.Append(ctx, file, []byte("record"))
			cancel()
			time.Sleep(time.Second) // The last request arrives.
			server.mutex.Lock()
			assert.Error(t, err, "%v", next)
			assert.True(t, len(isDrafted) >= 1 && len(isDrafted) <= 6, "%d drafts for %v", len(isDrafted), next)
			server.mutex.Unlock()
		}
	})
}

// A mount has no timeout, so its append must outlast any number of lost attempts.
func TestAppendWithoutTimeoutDelaysExtraAttempts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		server, other := startModifiedServer(t, cluster), cluster.OpenVolume("other")
		file := clienttest.CreateFile(t, other, nil)
		var commitTimes []time.Time
		server.clientTimeout = -1
		server.handleSubmit = func(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
			assert.NoError(t, other.Truncate(ctx, file, 0))
			return server.forwardSubmit(ctx, request)
		}
		server.handleCommit = func(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
			if commitTimes = append(commitTimes, time.Now()); len(commitTimes) <= 7 {
				return server.refuseCommit(ctx, request)
			}
			return server.forwardCommit(ctx, request)
		}

		_, err := server.openVolume(t, "writer").Append(t.Context(), file, []byte("record"))
		require.NoError(t, err)
		require.Equal(t, "record", string(clienttest.ReadFile(t, other, file)))
		require.GreaterOrEqual(t, commitTimes[6].Sub(commitTimes[5]), time.Minute)
		require.GreaterOrEqual(t, commitTimes[7].Sub(commitTimes[6]), 16*time.Minute)
	})
}

// The server keeps 20 clients as combiners. It asks a writer to seal its append for each, and then lists all the
// copies that it got in every combiner's grants, twice as often after each attempt.
func TestReplayedOperationIsDraftedAtMostSixTimes(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1}, func(t *testing.T, cluster *simcluster.Cluster) {
		server := startModifiedServer(t, cluster)
		file := clienttest.CreateFile(t, cluster.OpenVolume("creator"), nil)
		var (
			combinerIDs      []uint64
			copies           []*wire.QueuedOperation
			state            *wire.FileState
			combinedCount    int
			repetitionCounts = map[uint64]int{}
			recorded         = make(chan struct{})
		)
		server.handleSubmit = func(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
			combinerIDs = append(combinerIDs, request.CandidateId)
			return server.forwardSubmit(ctx, request)
		}
		server.handleCommit = func(ctx context.Context, request *wire.CommitRequest) (*wire.CommitResponse, error) {
			if combinedCount += len(request.Combined); len(request.Combined) > 0 {
				return &wire.CommitResponse{Status: wire.CommitResponse_CONFLICT, Next: &wire.Grant{}}, nil
			}
			response, err := server.forwardCommit(ctx, request)
			if err == nil {
				state, response.Next = response.State, &wire.Grant{}
			}
			return response, err
		}
		wire.AwaitBatch.Handle(server.server, func(ctx context.Context, _ rpc.Peer, request *wire.AwaitBatchRequest) (*wire.AwaitBatchResponse, error) {
			select {
			case <-recorded:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			server.mutex.Lock()
			defer server.mutex.Unlock()
			count := max(2*repetitionCounts[request.CombinerId], 2)
			if repetitionCounts[request.CombinerId] = count; count > 16 {
				return &wire.AwaitBatchResponse{}, nil
			}
			return &wire.AwaitBatchResponse{Next: &wire.Grant{Lease: uint64(count), Batch: slices.Repeat(copies, count), Current: &wire.LookupResponse{State: state}}}, nil
		})
		for index := range 20 {
			_, err := server.openVolume(t, fmt.Sprint("combiner", index)).Append(t.Context(), file, []byte("record"))
			require.NoError(t, err)
		}

		server.handleSubmit = func(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
			if len(request.Queued.SealedOperation) > 0 {
				copies = append(copies, request.Queued)
			}
			if request.CandidateId == 0 || len(copies) == len(combinerIDs) {
				return server.forwardSubmit(ctx, request)
			}
			return &wire.SubmitResponse{CombinerId: combinerIDs[len(copies)]}, nil
		}
		_, err := server.openVolume(t, "writer").Append(t.Context(), file, []byte("secret"))
		require.NoError(t, err)
		close(recorded)
		time.Sleep(time.Second)
		server.mutex.Lock()
		defer server.mutex.Unlock()
		require.Equal(t, 4, combinedCount, "the last two drafts are the writer's own")
	})
}

func TestRepeatedUploadsEndAtTheTimeout(t *testing.T) {
	simcluster.Run(t, simcluster.Options{MetaCount: 1, StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		server, file := startModifiedServer(t, cluster), clienttest.CreateFile(t, cluster.OpenVolume("other"), nil)
		server.clientTimeout = 2 * time.Second
		server.handleCommit = func(context.Context, *wire.CommitRequest) (*wire.CommitResponse, error) {
			return &wire.CommitResponse{Status: wire.CommitResponse_NOT_RELAYED}, nil
		}
		writer := server.openVolume(t, "writer")
		cluster.Net.SetHostFaults("writer", simnet.Faults{MinDelay: 20 * time.Millisecond, MaxDelay: 20 * time.Millisecond})
		ctx, cancel := context.WithTimeout(t.Context(), 3*server.clientTimeout)
		defer cancel()
		_, err := writer.Append(ctx, file, []byte("record"))
		require.NoError(t, ctx.Err())
		require.ErrorIs(t, err, errcode.Unavailable)
	})
}
