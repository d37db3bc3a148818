package content_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/receipt"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// chainFixture has a member that reaches each storage server through a proxy. The proxies pass requests on under the
// member's identity, except the next put with a commit after interceptNextCommit.
type chainFixture struct {
	*testing.T
	cluster        *simcluster.Cluster
	administrator  *client.Client
	writer, reader *client.Volume
	file           format.FileID
	origin         rpc.Peer
	// originPool has the member's identity, and storagePool that of a storage server.
	originPool, storagePool *rpc.Pool
	forwarder               atomic.Pointer[fakeForwarder]
	// chainedCount counts the puts with a commit, and commitCount the member's commits that a metadata server has decoded.
	chainedCount, commitCount atomic.Int32
}

// fakeForwarder replaces the handler of a put with a commit.
type fakeForwarder func(*chainedPut) (*wire.PutResponse, error)

type chainedPut struct {
	*chainFixture
	address string
	request *wire.PutRequest
}

type proxiedNetwork struct{ rpc.Network }

func (n proxiedNetwork) Dial(ctx context.Context, address string) (rpc.Conn, error) {
	if strings.HasPrefix(address, "storage") {
		address = "proxy-" + address
	}
	return n.Network.Dial(ctx, address)
}

// runWithChain starts with a file of 5 bytes, whose state the writer has cached together with all keys. meta2 leads the only shard.
func runWithChain(t *testing.T, test func(*testing.T, *chainFixture)) {
	t.Parallel()
	f := new(chainFixture)
	options := simcluster.Options{
		StorageCount:  3,
		ConfigureMeta: func(config *meta.Config) { config.ShardCount = 1 },
		Observe: func(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
			if _, isCommit := request.(*wire.CommitRequest); isCommit && caller.IsMember {
				f.commitCount.Add(1)
			}
		},
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		time.Sleep(10 * time.Second) // The preferred leaders take over.
		f.T, f.cluster, f.administrator, f.reader = t, cluster, cluster.Dial("approver", nil), cluster.OpenVolume("reader")
		_, config := cluster.AddMember(f.administrator, simcluster.VolumeName, "writer", wire.Role_WRITER)
		key := config.Identity.VerifyingKey()
		f.origin, config.Network = rpc.NewMemberPeer(key[:]), proxiedNetwork{config.Network}
		f.originPool, f.storagePool = f.newPool("proxy", f.origin), f.newPool("forwarder", rpc.Peer{Role: rpc.RoleStorage, Name: "storage1"})
		for _, node := range cluster.Storage {
			f.startProxy(node)
		}
		var err error
		f.writer, err = cluster.Dial("writer-unused", func(dialed *client.Config) { *dialed = config }).OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		f.file = clienttest.CreateFile(t, f.writer, []byte("start"))
		f.waitUntilChained()
		test(t, f)
	})
}

func (f *chainFixture) newPool(host string, peer rpc.Peer) *rpc.Pool {
	pool := rpc.NewPool(f.cluster.Net.NewHost(host, peer))
	pool.SetClusterID(f.cluster.ID)
	f.Cleanup(pool.Close)
	return pool
}

func (f *chainFixture) startProxy(node *simcluster.Node) {
	server, address := rpc.NewServer(nil), node.GetAddress()
	wire.GetReceiptKey.Handle(server, func(ctx context.Context, _ rpc.Peer, request *wire.ReceiptKeyRequest) (*wire.ReceiptKey, error) {
		return wire.GetReceiptKey.Call(ctx, f.originPool, address, request)
	})
	wire.Get.Handle(server, func(ctx context.Context, _ rpc.Peer, request *wire.GetRequest) (*wire.GetResponse, error) {
		return wire.Get.Call(ctx, f.originPool, address, request)
	})
	wire.Put.Handle(server, func(ctx context.Context, _ rpc.Peer, request *wire.PutRequest) (*wire.PutResponse, error) {
		if request.Commit != nil {
			f.chainedCount.Add(1)
			if forwarder := f.forwarder.Swap(nil); forwarder != nil {
				return (*forwarder)(&chainedPut{f, address, request})
			}
		}
		return wire.Put.Call(ctx, f.originPool, address, request)
	})
	listener, err := f.cluster.Net.NewHost("proxy-"+node.Name, rpc.Peer{Role: rpc.RoleStorage, Name: node.Name}).Listen("proxy-" + address)
	require.NoError(f, err)
	go func() { _ = server.Serve(listener) }()
	f.Cleanup(server.Close)
}

// overwrite leaves the contents as they are, and returns its duration.
func (f *chainFixture) overwrite() time.Duration {
	startTime := time.Now()
	require.NoError(f, f.writer.WriteAt(f.Context(), f.file, []byte("s"), 0))
	return time.Since(startTime)
}

// waitUntilChained overwrites until a commit is chained, resets the counts, and returns the number of the other commits.
func (f *chainFixture) waitUntilChained() (unchainedCount int) {
	for f.chainedCount.Store(0); ; unchainedCount++ {
		require.Less(f, unchainedCount, 100, "no commit is chained")
		time.Sleep(time.Millisecond) // The requested keys arrive.
		if f.overwrite(); f.chainedCount.Swap(0) > 0 {
			f.commitCount.Store(0)
			return unchainedCount
		}
	}
}

func (f *chainFixture) interceptNextCommit(forwarder fakeForwarder) { f.forwarder.Store(&forwarder) }

func (f *chainFixture) appendRecord() error {
	offset, err := f.writer.Append(f.Context(), f.file, []byte("+record"))
	require.Nil(f, f.forwarder.Load(), "the append was not chained")
	if err == nil {
		require.EqualValues(f, len("start"), offset)
	}
	return err
}

func (f *chainFixture) requireContents(expected string) {
	require.Equal(f, expected, string(clienttest.ReadFile(f.T, f.reader, f.file)))
}

// storeBlocks is the put without its commit.
func (p *chainedPut) storeBlocks() *wire.PutResponse {
	request := receipt.CopyPut(p.request)
	request.Forwards = p.request.Forwards
	response, err := wire.Put.Call(p.Context(), p.originPool, p.address, request)
	assert.NoError(p, err)
	return response
}

// unmaskCommit returns the commit, with the tag that the first receipt in stored unmasks.
func (p *chainedPut) unmaskCommit(stored *wire.PutResponse) []byte {
	position := slices.IndexFunc(stored.Forwards, func(result *wire.ForwardResult) bool { return len(result.Receipt) > 0 })
	tag := receipt.MaskTag(rpc.SealTag(p.request.Forwards[position].MaskedTag), stored.Forwards[position].Receipt)
	return slices.Concat(p.request.Commit.SealedRequest, tag[:])
}

type resultObserver chan error

func (o resultObserver) HandleResult(err error) { o <- err }
func (resultObserver) HandleStatusChange()      {}

func (p *chainedPut) deliverAs(origin rpc.Peer, address string, sealed []byte) (reply rpc.SealedMessage, err error) {
	result := make(resultObserver, 1)
	wire.Commit.StartSealed(p.storagePool, address, origin, new(rpc.SealedMessage(sealed)), &reply, rpc.Timeout{}, result)
	err = <-result
	return reply, err
}

// deliver returns the reply to an authentic commit.
func (p *chainedPut) deliver(sealed []byte) []byte {
	reply, err := p.deliverAs(p.origin, p.request.Commit.Address, sealed)
	assert.NoError(p, err)
	return reply
}
