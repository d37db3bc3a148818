package acceptance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/history"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

// call is an operation of one client. For a truncate, offset is the length.
type call struct {
	clientIndex  int
	kind         history.Kind
	offset, size int64
}

// getVisiblePart returns what I4 lets servers learn about a call, and the file's length after it: the
// blocks that it touches, the number of whole blocks in an append, and the resulting edge block. A range that
// reaches the edge block of seenLength, the length that the client saw last, touches the block of its end.
func (c call) getVisiblePart(seenLength, length int64) (visible [3]int64, newLength int64) {
	first, last := c.offset/format.BlockSize, (c.offset+c.size-1)/format.BlockSize
	if end := (c.offset + c.size) / format.BlockSize; end >= seenLength/format.BlockSize {
		last = end
	}
	switch c.kind {
	case history.Write:
		length = max(length, c.offset+c.size)
	case history.Append:
		first, last, length = 0, c.size/format.BlockSize, length+c.size
	case history.Truncate:
		last, length = 0, c.offset
	}
	return [3]int64{first, last, length / format.BlockSize}, length
}

// generateCall prefers the offsets at which a shortcut is tempting: block boundaries and the file's end.
func generateCall(random *rand.Rand, kind history.Kind, length int64) call {
	drawPosition := func(blockCount int64) int64 {
		withinBlock := []int64{0, 0, 1, format.BlockSize - 1, length % format.BlockSize, random.Int64N(format.BlockSize)}[random.IntN(6)]
		return random.Int64N(blockCount)*format.BlockSize + withinBlock
	}
	c := call{kind: kind, offset: drawPosition(5)}
	if kind == history.Append {
		c.offset = length
	}
	// A few calls are too large for the queue or the cache.
	c.size = max(1, drawPosition([]int64{2, 2, 2, 4, 4, 40}[random.IntN(6)])-c.offset%format.BlockSize)
	return c
}

// generateHistories returns two histories whose calls differ only in offsets within blocks.
//
// A client first attempts a call on the length that it saw last. An attempt that conflicts reveals its
// resulting edge block just as a commit does. With hasEqualAttempts, that block is equal in both
// histories too. Otherwise leakingSteps lists the steps in which it differs.
func generateHistories(seed uint64, clientCount int, hasEqualAttempts bool) (histories [2][][]call, leakingSteps []int) {
	random := rand.New(rand.NewPCG(seed, 0))
	var lengths [2]int64
	seenLengths := make([][2]int64, clientCount)
	for len(histories[0]) < 150 {
		kind := []history.Kind{history.Write, history.Append, history.Truncate, history.Read}[random.IntN(4)]
		first := generateCall(random, kind, lengths[0])
		first.clientIndex = random.IntN(clientCount)
		seen := &seenLengths[first.clientIndex]
		expected, firstLength := first.getVisiblePart(seen[0], lengths[0])
		expectedAttempt, _ := first.getVisiblePart(seen[0], seen[0])
		for range 5000 {
			second := generateCall(random, kind, lengths[1])
			second.clientIndex = first.clientIndex
			actual, secondLength := second.getVisiblePart(seen[1], lengths[1])
			if actualAttempt, _ := second.getVisiblePart(seen[1], seen[1]); actual == expected && (actualAttempt == expectedAttempt || !hasEqualAttempts) && second != first {
				if actualAttempt != expectedAttempt {
					leakingSteps = append(leakingSteps, len(histories[0]))
				}
				lengths = [2]int64{firstLength, secondLength}
				*seen = lengths
				histories[0], histories[1] = append(histories[0], []call{first}), append(histories[1], []call{second})
				break
			}
		}
	}
	return histories, leakingSteps
}

func (c call) run(ctx context.Context, volume *client.Volume, file format.FileID) (err error) {
	data := slices.Repeat([]byte{1}, int(c.size))
	switch c.kind {
	case history.Write:
		err = volume.WriteAt(ctx, file, data, c.offset)
	case history.Append:
		_, err = volume.Append(ctx, file, data)
	case history.Truncate:
		err = volume.Truncate(ctx, file, c.offset)
	default:
		_, err = volume.ReadAt(ctx, file, data, c.offset)
	}
	return err
}

// describeMessage prints every field. It reduces byte strings, which are IDs and ciphertext, to their
// sizes, and leaves out the values of the numbers that are random or measure time. The order of a
// fragment's servers, and its shard, follow from the random file ID.
func describeMessage(message protoreflect.Message) string {
	var fields []string
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		values := []protoreflect.Value{value}
		if field.IsList() {
			values = nil
			for index := range value.List().Len() {
				values = append(values, value.List().Get(index))
			}
		}
		for index, value := range values {
			var text any = value
			switch {
			case field.Name() == "round_trip_us":
				continue
			case slices.Contains([]protoreflect.Name{"volume", "nonce", "lease", "candidate_id", "combiner_id", "last_lease", "lease_holder_id", "session", "server", "shard"}, field.Name()):
				text = "random"
			case field.Kind() == protoreflect.BytesKind:
				text = fmt.Sprint(len(value.Bytes()), " bytes")
			case field.Kind() == protoreflect.MessageKind:
				text = describeMessage(value.Message())
			}
			fields = append(fields, fmt.Sprintf("%s[%d]=%v", field.Name(), index, text))
		}
		return true
	})
	slices.Sort(fields)
	return fmt.Sprint(message.Descriptor().Name(), fields)
}

// recordRequests returns the options of a cluster, and a function that returns the requests that its clients
// have sent since the previous call, sorted.
func recordRequests() (simcluster.Options, func() string) {
	var mutex sync.Mutex
	var requests []string
	takeRequests := func() string {
		time.Sleep(time.Second)
		mutex.Lock()
		defer mutex.Unlock()
		text := strings.Join(slices.Sorted(slices.Values(requests)), "\n")
		requests = nil
		return text
	}
	observe := func(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		if _, isRenewal := request.(*wire.SessionRequest); caller.Role == rpc.RoleClient && !isRenewal {
			mutex.Lock()
			defer mutex.Unlock()
			requests = append(requests, describeMessage(request.(proto.Message).ProtoReflect()))
		}
	}
	return simcluster.Options{MetaCount: 1, StorageCount: 3, Observe: observe}, takeRequests
}

// traceRequests runs steps, whose calls are concurrent, on a new cluster. For each step it returns the
// requests that clients sent, sorted.
func traceRequests(t *testing.T, clientCount int, steps [][]call) (trace []string) {
	options, takeRequests := recordRequests()
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		info, err := cluster.OpenVolume("creator").Create(t.Context(), format.RootID, "file", namespace.NewInode{Mode: 0o600})
		require.NoError(t, err)
		volumes := make([]*client.Volume, clientCount)
		for index := range volumes {
			// Distinct delays fix the order of concurrent calls and the choice of the combiner.
			host, delay := fmt.Sprint("client", index), time.Duration(10+3*index)*10*time.Microsecond
			cluster.Net.SetHostFaults(host, simnet.Faults{MinDelay: delay, MaxDelay: delay})
			volumes[index] = cluster.OpenVolume(host)
			require.NoError(t, volumes[index].Truncate(t.Context(), info.ID, 0))
		}
		takeRequests()
		for _, step := range steps {
			var group sync.WaitGroup
			for _, c := range step {
				group.Go(func() {
					if err := c.run(t.Context(), volumes[c.clientIndex], info.ID); err != nil {
						t.Errorf("%+v: %v", c, err)
					}
				})
			}
			group.Wait()
			trace = append(trace, takeRequests())
		}
	})
	return trace
}

// requireSameRequests returns the requests that both histories cause.
func requireSameRequests(t *testing.T, clientCount int, histories [2][][]call) string {
	first, second := traceRequests(t, clientCount, histories[0]), traceRequests(t, clientCount, histories[1])
	for index := range first {
		require.NotEmpty(t, first[index])
		require.Equal(t, first[index], second[index], "step %d: %+v and %+v", index, histories[0][index], histories[1][index])
	}
	return strings.Join(first, "\n")
}

func TestDirectRequestsHideOffsetsWithinBlocks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	histories, _ := generateHistories(1, 1, false)
	require.Contains(t, requireSameRequests(t, 1, histories), "CommitRequest")
}

func TestQueuedRequestsHideOffsetsWithinBlocks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	histories, _ := generateHistories(2, 3, true)
	require.Contains(t, requireSameRequests(t, 3, histories), "SubmitRequest")
}

// The histories that the previous test leaves out may differ in the conflicting attempt, and in nothing else.
func TestOnlyConflictingAttemptRevealsItsEdgeBlock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	histories, leakingSteps := generateHistories(2, 3, false)
	require.NotEmpty(t, leakingSteps)
	traces := [2][]string{traceRequests(t, 3, histories[0]), traceRequests(t, 3, histories[1])}
	for step := range traces[0] {
		if !slices.Contains(leakingSteps, step) {
			require.Equal(t, traces[0][step], traces[1][step], "step %d", step)
			continue
		}
		for index, trace := range traces {
			unmatched := strings.Split(trace[step], "\n")
			for request := range strings.SplitSeq(traces[1-index][step], "\n") {
				if position := slices.Index(unmatched, request); position >= 0 {
					unmatched = slices.Delete(unmatched, position, position+1)
				}
			}
			// An attempt is one commit, and one fragment that goes to a forwarder or to all three servers.
			if (len(unmatched) == 2 || len(unmatched) == 4 && unmatched[1] == unmatched[3]) && strings.HasPrefix(unmatched[1], "PutRequest") {
				unmatched = unmatched[:1]
			}
			require.LessOrEqual(t, len(unmatched), 1, "step %d: %q", step, unmatched)
			for _, request := range unmatched {
				require.True(t, strings.HasPrefix(request, "CommitRequest"), "step %d: %s", step, request)
			}
		}
	}
}

func TestCombinedRequestsHideOffsetsWithinBlocks(t *testing.T) {
	t.Parallel()
	const clientCount = 6
	var histories [2][][]call
	for index := range histories {
		// In any order, these calls keep the edge in block 1.
		kinds, offsets := rand.New(rand.NewPCG(0, 0)), rand.New(rand.NewPCG(uint64(index), 1))
		for range 20 {
			var step []call
			for clientIndex := range clientCount {
				kind := []history.Kind{history.Write, history.Append, history.Truncate}[kinds.IntN(3)]
				next := call{clientIndex: clientIndex, kind: kind, offset: format.BlockSize + offsets.Int64N(3)*700, size: 1 + offsets.Int64N(300)}
				if kind == history.Write && clientIndex%2 == 1 { // It starts anywhere in block 0.
					start := offsets.Int64N(format.BlockSize)
					next.offset, next.size = start, next.offset+next.size-start
				}
				step = append(step, next)
			}
			histories[index] = append(histories[index], []call{{kind: history.Truncate, offset: step[0].offset}}, step)
		}
	}
	requests := requireSameRequests(t, clientCount, histories)
	require.Contains(t, requests, "sealed_operation")
	require.Contains(t, requests, "CombinedOperation")
}

// The control: one more byte, if it lies in the next block, does show.
func TestRequestsRevealBlockIndices(t *testing.T) {
	t.Parallel()
	traceWrite := func(size int64) []string {
		return traceRequests(t, 1, [][]call{{{kind: history.Truncate, offset: 5 * format.BlockSize}}, {{kind: history.Write, offset: 1, size: size}}})
	}
	require.Equal(t, traceWrite(1), traceWrite(format.BlockSize-1))
	require.NotEqual(t, traceWrite(format.BlockSize-1), traceWrite(format.BlockSize))
}
