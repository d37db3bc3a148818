package content_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/peer"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestChainedCommitTakesOneRoundTrip(t *testing.T) {
	runWithChain(t, func(t *testing.T, f *chainFixture) {
		f.cluster.Net.SetHostFaults("writer", simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		for range 3 {
			require.Equal(t, 2*time.Millisecond, f.overwrite().Round(2*time.Millisecond))
		}
		require.NoError(t, f.appendRecord())
		require.NoError(t, f.writer.Truncate(t.Context(), f.file, 9))
		require.EqualValues(t, 5, f.chainedCount.Load())
		require.EqualValues(t, 5, f.commitCount.Load())
		f.requireContents("start+rec")
	})
}

func TestAppendAppliesOnceWhateverTheForwarderDoes(t *testing.T) {
	// replyWith returns a forwarder that stores the blocks, and takes the sealed reply from getReply.
	replyWith := func(getReply func(p *chainedPut, commit []byte) []byte) fakeForwarder {
		return func(p *chainedPut) (*wire.PutResponse, error) {
			response := p.storeBlocks()
			response.SealedReply = getReply(p, p.unmaskCommit(response))
			return response, nil
		}
	}
	for name, test := range map[string]struct {
		forwarder           fakeForwarder
		expectedCommitCount int32
		maxDuration         time.Duration
	}{
		"delivers":         {replyWith((*chainedPut).deliver), 1, 0},
		"drops the commit": {replyWith(func(*chainedPut, []byte) []byte { return nil }), 1, 0},
		"drops the reply":  {replyWith(func(p *chainedPut, commit []byte) []byte { return p.deliver(commit)[:0] }), 2, 0},
		"alters the reply": {replyWith(func(p *chainedPut, commit []byte) []byte { return flipBit(p.deliver(commit), 30) }), 2, 0},
		"reflects":         {replyWith(func(_ *chainedPut, commit []byte) []byte { return commit }), 1, 0},
		"repeats": {replyWith(func(p *chainedPut, commit []byte) []byte {
			p.deliver(commit)
			p.deliver(commit)
			return p.deliver(commit)
		}), 3, 0},
		"delivers and reports a failure": {func(p *chainedPut) (*wire.PutResponse, error) {
			p.deliver(p.unmaskCommit(p.storeBlocks()))
			return nil, errcode.NoSpace
		}, 2, 0},
		"hangs": {func(p *chainedPut) (*wire.PutResponse, error) {
			<-p.Context().Done()
			return nil, errcode.Unavailable
		}, 1, peer.MaxLANUploadAge},
		"delivers and hangs": {func(p *chainedPut) (*wire.PutResponse, error) {
			p.deliver(p.unmaskCommit(p.storeBlocks()))
			<-p.Context().Done()
			return nil, errcode.Unavailable
		}, 2, peer.MaxLANUploadAge},
	} {
		t.Run(name, func(t *testing.T) {
			runWithChain(t, func(t *testing.T, f *chainFixture) {
				f.interceptNextCommit(test.forwarder)
				startTime := time.Now()
				require.NoError(t, f.appendRecord())
				require.LessOrEqual(t, time.Since(startTime), test.maxDuration+10*time.Millisecond)
				require.Equal(t, test.expectedCommitCount, f.commitCount.Load())
				f.requireContents("start+record")
			})
		})
	}
}

func flipBit(data []byte, index int) []byte {
	data = bytes.Clone(data)
	data[index] ^= 1
	return data
}

func TestForwarderCannotForgeCommitOrReply(t *testing.T) {
	runWithChain(t, func(t *testing.T, f *chainFixture) {
		var earlierReply []byte
		f.interceptNextCommit(func(p *chainedPut) (*wire.PutResponse, error) {
			response := p.storeBlocks()
			response.SealedReply = p.deliver(p.unmaskCommit(response))
			earlierReply = response.SealedReply
			return response, nil
		})
		f.overwrite()
		f.interceptNextCommit(func(p *chainedPut) (*wire.PutResponse, error) {
			leader, untagged, forward := p.request.Commit.Address, p.request.Commit.SealedRequest, p.request.Forwards[0]
			assertRefused := func(name string, origin rpc.Peer, address string, sealed []byte) {
				_, err := p.deliverAs(origin, address, sealed)
				assert.ErrorIs(t, err, errcode.PermissionDenied, name)
			}
			assert.NotContains(t, string(untagged), string(p.file[:]))
			assertRefused("empty", p.origin, leader, nil)
			assertRefused("no tag", p.origin, leader, untagged)
			assertRefused("masked tag", p.origin, leader, slices.Concat(untagged, forward.MaskedTag))
			assertRefused("false receipt", p.origin, leader, p.unmaskCommit(&wire.PutResponse{Forwards: []*wire.ForwardResult{{Receipt: forward.Authenticator}}}))
			assertRefused("reply", p.origin, leader, earlierReply)

			response := p.storeBlocks()
			commit := p.unmaskCommit(response)
			for index := range commit {
				assertRefused(fmt.Sprint("altered byte ", index), p.origin, leader, flipBit(commit, index))
			}
			assertRefused("other client", rpc.Peer{Role: rpc.RoleClient, Name: "administrator"}, leader, commit)
			assertRefused("not a member", rpc.Peer{Role: rpc.RoleClient, Name: p.origin.Name}, leader, commit)
			assertRefused("other server", p.origin, "meta1:1", commit)
			response.SealedReply = earlierReply
			return response, nil
		})
		require.NoError(t, f.appendRecord())
		require.EqualValues(t, 2, f.commitCount.Load())
		f.requireContents("start+record")
	})
}

// holdNextCommit makes the next forwarder store the blocks and answer with the result of respond. deliver then sends the commit.
func holdNextCommit(f *chainFixture, respond func(*wire.PutResponse) (*wire.PutResponse, error)) (deliver func()) {
	held := make(chan func(), 1)
	f.interceptNextCommit(func(p *chainedPut) (*wire.PutResponse, error) {
		response := p.storeBlocks()
		commit := p.unmaskCommit(response)
		held <- func() { p.deliver(commit) }
		return respond(response)
	})
	return func() { (<-held)() }
}

func TestDelayedCommitDoesNotUndoLaterChanges(t *testing.T) {
	runWithChain(t, func(t *testing.T, f *chainFixture) {
		deliver := holdNextCommit(f, func(response *wire.PutResponse) (*wire.PutResponse, error) { return response, nil })
		require.NoError(t, f.writer.Truncate(t.Context(), f.file, 2)) // It has no condition on the length.
		require.NoError(t, f.writer.WriteAt(t.Context(), f.file, []byte("later"), 0))
		deliver()
		f.requireContents("later")
	})
}

func TestFailedPutAbortsItsChainedCommit(t *testing.T) {
	for name, test := range map[string]struct {
		isDelivered, isShardCutOff bool
		expectedErr                error
		expectedContents           string
	}{
		"delivered":     {true, false, nil, "start+record"},
		"held":          {false, false, errcode.Unavailable, "start"},
		"shard cut off": {true, true, errcode.OutcomeUnknown, "start+record"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithChain(t, func(t *testing.T, f *chainFixture) {
				var deliver func()
				deliver = holdNextCommit(f, func(*wire.PutResponse) (*wire.PutResponse, error) {
					if f.cluster.Net.Isolate("proxy"); test.isDelivered {
						deliver()
					}
					if test.isShardCutOff {
						f.cluster.Net.Isolate("writer")
					}
					return nil, errcode.Unavailable
				})
				startTime, err := time.Now(), f.appendRecord()
				require.ErrorIs(t, err, test.expectedErr)
				require.Equal(t, test.isShardCutOff, errcode.GetCode(err) == errcode.OutcomeUnknown, err)
				require.Less(t, time.Since(startTime), 31*time.Second)
				if !test.isDelivered {
					deliver()
				}
				f.requireContents(test.expectedContents)
			})
		})
	}
}

func TestHeldCommitIsRefusedAfterRevocation(t *testing.T) {
	runWithChain(t, func(t *testing.T, f *chainFixture) {
		var deliver func()
		isDelivered := make(chan struct{})
		deliver = holdNextCommit(f, func(*wire.PutResponse) (*wire.PutResponse, error) {
			defer close(isDelivered)
			f.cluster.Net.Isolate("writer") // It cannot abort the operation.
			assert.NoError(t, f.administrator.Revoke(t.Context(), simcluster.VolumeName, "writer", ""))
			deliver()
			return nil, errcode.Unavailable
		})
		require.ErrorIs(t, f.appendRecord(), errcode.OutcomeUnknown)
		<-isDelivered
		require.EqualValues(t, 1, f.commitCount.Load())
		f.requireContents("start")
	})
}

func TestChainedCommitRecallsReadLeases(t *testing.T) {
	runWithChain(t, func(t *testing.T, f *chainFixture) {
		time.Sleep(time.Minute) // A file that has just changed gets no lease.
		clienttest.EnableReadLeases(f.reader)
		readByte := func() (value byte, duration time.Duration) {
			startTime, buffer := time.Now(), make([]byte, 1)
			_, err := f.reader.ReadAt(t.Context(), f.file, buffer, 0)
			require.NoError(t, err)
			return buffer[0], time.Since(startTime)
		}
		f.cluster.Net.SetHostFaults("reader", simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
		for _, duration := readByte(); duration > 0; _, duration = readByte() {
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, f.writer.WriteAt(t.Context(), f.file, []byte("S"), 0))
		require.EqualValues(t, 1, f.chainedCount.Load())
		value, _ := readByte()
		require.EqualValues(t, 'S', value)
	})
}

func TestForwardersWithoutRouteToShardDelayFewCommits(t *testing.T) {
	runWithChain(t, func(t *testing.T, f *chainFixture) {
		f.cluster.Net.Partition([]string{"meta2"}, []string{"storage1", "storage2", "storage3"})
		delayedCount := 0
		for range 200 {
			duration := f.overwrite()
			require.Less(t, duration, peer.MaxLANUploadAge)
			if duration > 10*time.Millisecond {
				delayedCount++
			}
			time.Sleep(20 * time.Millisecond)
		}
		require.LessOrEqual(t, delayedCount, 3, "each forwarder may miss the fault once")
		f.cluster.Net.Heal()
		time.Sleep(5 * time.Second)
		require.LessOrEqual(t, f.waitUntilChained(), 32)
	})
}

func TestClientWithoutRouteToLeaderCommitsThroughForwarders(t *testing.T) {
	runWithChain(t, func(t *testing.T, f *chainFixture) {
		f.cluster.Net.Partition([]string{"writer"}, []string{"meta2"})
		for range 10 {
			require.Less(t, f.overwrite(), 10*time.Millisecond)
		}
		require.NoError(t, f.appendRecord())
		f.requireContents("start+record")
	})
}

func TestCommitsAreChainedAgainAfterLeaderRestarts(t *testing.T) {
	runWithChain(t, func(t *testing.T, f *chainFixture) {
		f.cluster.Meta[1].Crash()
		f.overwrite()
		f.waitUntilChained()
		f.cluster.Meta[1].Start()
		time.Sleep(time.Minute) // It takes the shard back.
		for range 5 { // The client first learns of the leader, and each forwarder that its connection has failed.
			f.waitUntilChained()
		}
		for range 3 {
			f.overwrite()
		}
		require.EqualValues(t, 3, f.chainedCount.Load())
		require.EqualValues(t, 3, f.commitCount.Load())
	})
}
