package session

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/blindfs/blindfs/internal/base/progress"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

const (
	// DefaultTimeout is the default of Config.Timeout.
	DefaultTimeout = timing.CallTimeout
	// CleanupTimeout bounds requests whose loss only delays the release of resources on servers.
	CleanupTimeout = 2 * timing.QueryTimeout
)

// Config configures a Client and the packages that are built on it.
type Config struct {
	// MetaAddresses lists at least one metadata server.
	MetaAddresses []string
	Network       rpc.Network
	Identity      *keyring.Identity
	Trust         keyring.Trust
	// Credentials is the source of Network, which the client keeps up to date. It is nil on a network
	// without certificates.
	Credentials *pki.Store
	// Timeout bounds how long a call may go without progress. Zero selects 30 s, and a negative
	// value disables the bound.
	Timeout time.Duration
	// IsYieldDisabled keeps a large append from yielding to other writers. A mount sets it, because it has
	// already accepted the data.
	IsYieldDisabled bool
	// CacheBytes bounds the cache of decrypted blocks. Zero selects 32 MiB. Block maps take a quarter more.
	CacheBytes int64
	// CommitRecordCount is the number of files whose last commit the client can check after a recovery. Zero selects 131,072.
	CommitRecordCount int
	// DefragmentDelay is how long a fragmented page must go unwritten before the client merges its
	// extents. Zero selects 1 minute, and a negative value disables background defragmentation.
	DefragmentDelay time.Duration
	// DistantRoundTrip is the round-trip time from which small transfers go through the metadata servers.
	// Zero selects 10 ms.
	DistantRoundTrip time.Duration
	Logger           *slog.Logger
	// WallClock reveals that the machine was suspended. The default is time.Now.
	WallClock func() time.Time
}

// Client is one session with a cluster, with its own connections. It replaces a session that expires.
type Client struct {
	config     Config
	pool       *rpc.Pool
	meta       *metaclient.Client
	storage    *replica.Client
	shardCount uint32
	hasRelay   bool
	sessions   *sessionKeeper
	slots      *slotPool
	aborts     abortSet
	// firstOperationSessionID is the oldest session in which an operation has begun, or 0.
	firstOperationSessionID atomic.Uint64
	// holdSequence is the last wire.UpdateHoldsRequest.Sequence that was issued, less 1.
	holdSequence atomic.Uint64
	// recoverSession is nil until SetSessionRecovery.
	recoverSession func(context.Context, uint64)
	// groups caches the keyrings of groups.
	groups     *lru.Cache[string, *keyring.Keyring]
	deviceRole deviceRole
	// replaceKey is nil until SetKeyReplacer.
	replaceKey func(ctx context.Context, volumeName string) error

	// lifetime ends when the client is closed. The mutex orders its end with tasks.Go.
	mutex       sync.Mutex
	lifetime    context.Context
	endLifetime context.CancelFunc
	tasks       sync.WaitGroup
}

// Dial connects to a cluster. The session is opened by the first call that needs one.
func Dial(ctx context.Context, config Config) (*Client, error) {
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	c := &Client{
		config: config,
		pool:   rpc.NewPool(config.Network),
		slots:  newSlotPool(),
	}
	c.groups = NewCache[string, *keyring.Keyring](maxCachedGroups)
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.meta = metaclient.New(c.pool, config.MetaAddresses)
	c.storage = replica.New(c.pool, c.meta)
	c.sessions = newSessionKeeper(c)

	ctx, cancel := c.WithTimeout(ctx)
	defer cancel()
	cluster, err := c.meta.GetSummary(ctx)
	if level := cluster.GetPlacement().GetFeatureLevel(); err == nil && level < format.MinFeatureLevel {
		err = errcode.New(errcode.UnsupportedVersion, "the cluster is at feature level %d, but this client needs level %d; upgrade every server first", level, format.MinFeatureLevel)
	}
	if err == nil {
		err = c.checkSingleCluster(ctx, cluster)
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("connect to %v: %w", config.MetaAddresses, err)
	}
	c.shardCount, c.hasRelay = cluster.ShardCount, !cluster.IsRelayDisabled
	c.deviceRole.mayBeNeededLater = !c.HasCachedMetaFeatureLevel(format.FeatureLevel4) && (config.Credentials == nil || !config.Credentials.GetCredentials().Peer.IsMember)
	c.StartTask(c.meta.FollowCluster)
	c.StartTask(c.pool.CloseIdleConnections)
	if config.Credentials != nil {
		c.maintainCredentials(ctx)
	}
	return c, nil
}

// Config returns the configuration, which the caller must not change.
func (c *Client) Config() *Config { return &c.config }

// Meta returns the connection to the metadata service.
func (c *Client) Meta() *metaclient.Client { return c.meta }

// Storage returns the connection to the storage servers.
func (c *Client) Storage() *replica.Client { return c.storage }

// Pool returns the connections to all servers.
func (c *Client) Pool() *rpc.Pool { return c.pool }

// NewFileID returns a random ID in any of the known shards.
func (c *Client) NewFileID() format.FileID {
	return format.NewFileIDAmong(c.shardCount, c.meta.GetCachedCluster().CountShards())
}

// ShardCount returns the number of the cluster's initial shards.
func (c *Client) ShardCount() uint32 { return c.shardCount }

// HasRelay reports whether the metadata servers transfer blocks for clients.
func (c *Client) HasRelay() bool { return c.hasRelay }

// Lifetime returns a context that ends when the client is closed.
func (c *Client) Lifetime() context.Context { return c.lifetime }

// Close ends the session, which releases its locks, pins and open files, and closes the connections.
func (c *Client) Close() error {
	c.mutex.Lock()
	c.endLifetime()
	c.mutex.Unlock()
	c.tasks.Wait()
	c.sessions.close()
	c.pool.Close()
	return nil
}

// StartTask runs task in the background unless the client is closed. Close cancels it and waits.
func (c *Client) StartTask(task func(ctx context.Context)) (started bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return false
	}
	c.tasks.Go(func() { task(c.lifetime) })
	return true
}

// CheckOpen fails with Closed once Close has been called.
func (c *Client) CheckOpen() error {
	if c.lifetime.Err() != nil {
		return errcode.New(errcode.Closed, "client is closed")
	}
	return nil
}

// WithTimeout applies Config.Timeout to one step of a call. Time that its requests spend on a slow link does not count.
func (c *Client) WithTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return progress.WithTimeout(ctx, c.config.Timeout)
}

// RunTransfer runs a step of a call that moves blocks, in the client's window and within Config.Timeout.
func (c *Client) RunTransfer(ctx context.Context, transfer rpc.Transfer, run func(context.Context) error) error {
	return c.pool.RunTransfer(ctx, transfer, c.config.Timeout, run)
}

func (c *Client) withTimeoutFrom(ctx context.Context, start time.Time) (context.Context, context.CancelFunc) {
	if c.config.Timeout < 0 {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, start.Add(c.config.Timeout))
}

// Call sends a request to the leader of a Raft group, within Config.Timeout.
func Call[Request, Response any](ctx context.Context, c *Client, group uint32, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := c.WithTimeout(ctx)
	defer cancel()
	return metaclient.Call(ctx, c.meta, group, method, request)
}

// CallWithBlocks is Call for a request that carries blocks, or asks for them.
func CallWithBlocks[Request, Response any](ctx context.Context, c *Client, transfer rpc.Transfer, group uint32, method *rpc.Method[Request, Response], request *Request) (response *Response, err error) {
	err = c.RunTransfer(ctx, transfer, func(ctx context.Context) (err error) {
		response, err = metaclient.Call(ctx, c.meta, group, method, request)
		return err
	})
	return response, err
}

// CallCluster is Call for the cluster group.
func CallCluster[Request, Response any](ctx context.Context, c *Client, method *rpc.Method[Request, Response], request *Request) (*Response, error) {
	return Call(ctx, c, format.ClusterGroup, method, request)
}

// GetRoundTripMicroseconds returns the shortest round trip to a metadata server, for a request's round_trip_us.
func (c *Client) GetRoundTripMicroseconds() uint32 {
	return uint32(min(c.meta.GetShortestRoundTrip().Microseconds(), math.MaxUint32))
}

// HasCachedMetaFeatureLevel is HasMetaFeatureLevel without a request, for the optional fields of a request.
func (c *Client) HasCachedMetaFeatureLevel(level uint32) bool {
	return c.meta.GetCachedCluster().GetPlacement().GetMetaFeatureLevel() >= level
}

// HasMetaFeatureLevel reports whether every metadata server supports level. It can turn true late.
func (c *Client) HasMetaFeatureLevel(ctx context.Context, level uint32) (bool, error) {
	ctx, cancel := c.WithTimeout(ctx)
	defer cancel()
	cluster, err := c.meta.GetSummary(ctx)
	return cluster.GetPlacement().GetMetaFeatureLevel() >= level, err
}

// RequireMetaFeatureLevel fails with UnsupportedVersion unless every metadata server supports level.
func (c *Client) RequireMetaFeatureLevel(ctx context.Context, level uint32, operation string) error {
	if c.HasCachedMetaFeatureLevel(level) {
		return nil
	}
	err := c.refreshCluster(ctx)
	if err == nil && !c.HasCachedMetaFeatureLevel(level) {
		return errcode.New(errcode.UnsupportedVersion, "%s needs feature level %d; upgrade every metadata server", operation, level)
	}
	return err
}

// refreshCluster updates the cached feature level, which can be too low.
func (c *Client) refreshCluster(ctx context.Context) error {
	ctx, cancel := c.WithTimeout(ctx)
	defer cancel()
	_, err := c.meta.RefreshSummary(ctx)
	return err
}
