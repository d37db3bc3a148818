package meta

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/topology"
	"github.com/blindfs/blindfs/internal/server/witness"
)

// Defaults and limits of a cluster's layout.
const (
	DefaultShardCount          = 4
	MaxShardCount              = topology.MaxGroupCount - 1
	DefaultPlacementGroupCount = 256
	MaxPlacementGroupCount     = 65536
)

// Config configures a metadata server. Name, Members, Directory and Network are required, and any
// other zero field selects its default.
type Config struct {
	// Name is this server's name in Members or AddedMembers, and in its certificate.
	Name string
	// Members and AddedMembers are those of consensus.Config.
	Members, AddedMembers []consensus.Member
	// ListenAddress defaults to this server's address among them.
	ListenAddress string
	// FailureDomain is the rack or machine. A shard's replicas go to different ones. The default is one per server.
	FailureDomain string
	// These counts are those that the cluster was created with. They are the same on every member, and never change.
	// A ReplicaCount of 0 puts each shard on all of Members.
	ShardCount, ReplicaCount uint32
	PlacementGroupCount      uint32

	// FS defaults to the operating system's file system.
	FS        vfs.FS
	Directory string
	Network   rpc.Network
	// Logger defaults to discarding.
	Logger *slog.Logger
	// WallClock supplies commit times. The default is time.Now.
	WallClock func() time.Time
	// MemoryBytes is the budget of the database's caches and buffers. The default is 512 MiB.
	MemoryBytes int64
	// LogSegmentBytes, LogRetentionBytes and LogArchiveBytes size the Raft log, as in consensus.Config.
	LogSegmentBytes, LogRetentionBytes int
	LogArchiveBytes                    int64

	// PollInterval is the period at which a shard's leader looks for background work: ended
	// sessions, placement changes, tombstones, sweeps and trims. The default is 250 ms.
	PollInterval time.Duration
	// FeedRetention is the age at which records of the change feed are trimmed. A storage server
	// that falls further behind must reconcile. The default is 10 minutes.
	FeedRetention time.Duration
	// MaxFeedBytes limits each shard's change feed. The default is 512 MiB.
	MaxFeedBytes uint64
	// UnlinkGracePeriod is namespace.Config.GracePeriod.
	UnlinkGracePeriod time.Duration
	// DisableRelay keeps clients' blocks off this server, which costs distant clients up to three more round trips
	// per call. Set it for metadata servers with little bandwidth (journal/relay.md).
	DisableRelay bool
	// Credentials is the source of Network. It is nil on a network without certificates.
	Credentials *pki.Store
	// Memory outlasts the process but not the boot. The default ends with the server.
	Memory *witness.Memory

	Cluster cluster.Options
}

// applyDefaults fills in the defaults and validates the result.
func (config *Config) applyDefaults() error {
	config.ShardCount = cmp.Or(config.ShardCount, DefaultShardCount)
	config.PlacementGroupCount = cmp.Or(config.PlacementGroupCount, DefaultPlacementGroupCount)
	config.FS = cmp.Or(config.FS, disk.NewInterruptRetryingFS(vfs.Default))
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.PollInterval = cmp.Or(config.PollInterval, 250*time.Millisecond)
	config.FeedRetention = cmp.Or(config.FeedRetention, 10*time.Minute)
	config.MaxFeedBytes = cmp.Or(config.MaxFeedBytes, 512<<20)

	members := config.listMembers()
	index := slices.IndexFunc(members, func(member consensus.Member) bool { return member.Name == config.Name })
	switch {
	case index < 0:
		return errcode.New(errcode.InvalidArgument, "name %q is not among the members %v", config.Name, members)
	case config.Directory == "":
		return errcode.New(errcode.InvalidArgument, "the data directory is not set")
	case config.ShardCount > MaxShardCount:
		return errcode.New(errcode.TooLarge, "shard count is %d, expected at most %d", config.ShardCount, MaxShardCount)
	case config.PlacementGroupCount > MaxPlacementGroupCount:
		return errcode.New(errcode.TooLarge, "placement group count is %d, expected at most %d", config.PlacementGroupCount, MaxPlacementGroupCount)
	case config.PollInterval < 0 || config.FeedRetention < 0:
		return errcode.New(errcode.InvalidArgument, "poll interval %v and feed retention %v must not be negative", config.PollInterval, config.FeedRetention)
	}
	config.ListenAddress = cmp.Or(config.ListenAddress, members[index].Address)
	return nil
}

func (config *Config) listMembers() []consensus.Member {
	return slices.Concat(config.Members, config.AddedMembers)
}
