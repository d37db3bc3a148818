package consensus

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/base/timing"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/witness"
)

// Timeouts count ticks, and a starved process misses ticks, so its own delay does not count against its peers.
const (
	tickInterval   = timing.Tick / 2
	heartbeatTicks = 2
	electionTicks  = 12 // Raft draws each timeout from 12 to 23 ticks; succession.go replaces the first
)

// Entry describes the Raft entry that carries a batch of commands.
type Entry struct {
	Index, Term uint64
	// Time is the proposing leader's clock. It may go backwards.
	Time time.Time
	// DiscardsResults is set if no caller on this server awaits the results. It differs between replicas, so it must not affect tx.
	DiscardsResults bool
}

// StateMachine is the logic of one group.
type StateMachine interface {
	// Apply executes commands in order and stores the result of commands[i] in results[i]. It must
	// be deterministic and keep all of its state in tx. It must not modify commands.
	Apply(tx kv.Writer, entry Entry, commands [][]byte, results []any)
}

// Member is a metadata server.
type Member struct {
	// Name equals the name in the server's certificate, and never changes.
	Name    string
	Address string
	// PreviousAddress, in a Config, makes Address apply even if the topology has that one.
	PreviousAddress string
}

// Config configures a Node. A zero size selects its default.
type Config struct {
	// Name is this server's name in Members or AddedMembers.
	Name string
	// Members lists the servers that the cluster was created with, identically on every server but in any
	// order. An address set by ReplaceMember overrides the one given here.
	Members []Member
	// AddedMembers lists any of the servers that were added later. They are asked for the topology too.
	AddedMembers []Member
	// GroupCount and ReplicaCount are the arguments of topology.New, and never change.
	GroupCount, ReplicaCount int
	// FailureDomain is reported in the status.
	FailureDomain string

	FS        vfs.FS
	Directory string
	Pool      *rpc.Pool
	// Server is where Start registers the node's handlers.
	Server *rpc.Server
	// Executor runs the rounds, and must outlast the node. The default is one of its own.
	Executor *executor.Executor
	// Pacer tells whether the server has many busy clients. The default never does.
	Pacer  *executor.Pacer
	Logger *slog.Logger
	// WallClock supplies Entry.Time. The default is time.Now.
	WallClock func() time.Time
	// NewStateMachine is called once for each group.
	NewStateMachine func(group uint32) StateMachine
	// Layout describes the settings that the state machines depend on. A server does not rejoin
	// peers that have another layout or another number of groups.
	Layout string
	// MinFeatureLevel is the first argument of RequireFeatureLevel.
	MinFeatureLevel uint32
	// Ready, if set, delays the functions of RunAsLeader until it is closed. A node can lead as soon as it has started.
	Ready <-chan struct{}
	// OnClusterID, if set, is called once, before the node first exchanges a Raft message.
	OnClusterID func(clusterID uint64)
	// ReserveRecoveryNumber, if set, returns a number of at least minimum that it has never returned on any server, and
	// the names of the metadata servers that were recorded with it.
	ReserveRecoveryNumber func(ctx context.Context, minimum uint32, lostStorageServers []string) (*wire.RecoveryNumber, error)
	// QueryConfirmedMembers, if set, returns the reports of those callers that the storage servers have recorded as members.
	QueryConfirmedMembers func(ctx context.Context, firstGroup *Group, callers []Member) []*wire.MetaIdentityReport
	// Memory lets the server vouch for its peers, and prove after a crash that its disk is current. The default ends with the node.
	Memory *witness.Memory
	// ListWitnesses returns the addresses of the storage servers that are to vouch for this one. The default is none.
	ListWitnesses func(firstGroup *Group) ([]string, error)

	// Database configures the store of the state machines.
	Database kv.Options
	// LogSegmentBytes is the size of a log file; the default is 16 MiB. The log is truncated after
	// every second file, which bounds what a restart applies again.
	LogSegmentBytes int
	// LogRetentionBytes is how much applied log the groups together keep in memory for peers that
	// lag; the default is 256 MiB. See compactLog for the exceptions.
	LogRetentionBytes int
	// LogArchiveBytes limits the older entries that are kept on disk while a peer lacks them. The
	// default is 128 GiB, and a negative value keeps none.
	LogArchiveBytes int64
}

func (config Config) withDefaults() Config {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Database.Logger = cmp.Or(config.Database.Logger, config.Logger)
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	config.Pacer = cmp.Or(config.Pacer, &executor.Pacer{})
	config.Memory = cmp.Or(config.Memory, &witness.Memory{})
	if config.ListWitnesses == nil {
		config.ListWitnesses = func(*Group) ([]string, error) { return nil, nil }
	}
	config.LogSegmentBytes = cmp.Or(config.LogSegmentBytes, 16<<20)
	config.LogRetentionBytes = cmp.Or(config.LogRetentionBytes, 256<<20)
	config.LogArchiveBytes = cmp.Or(config.LogArchiveBytes, 128<<30)
	return config
}

// sortMembers validates members and returns them in the order of their Raft IDs.
func sortMembers(members []Member, replicaCount int) ([]Member, error) {
	if replicaCount == 0 && len(members)%2 == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "the number of metadata servers is %d, expected an odd number or a replica count", len(members))
	}
	sorted := slices.SortedFunc(slices.Values(members), func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	for index, member := range sorted {
		if member.Name == "" {
			return nil, errcode.New(errcode.InvalidArgument, "the metadata server at %q has no name", member.Address)
		}
		if index > 0 && member.Name == sorted[index-1].Name {
			return nil, errcode.New(errcode.InvalidArgument, "metadata server %q is listed twice", member.Name)
		}
	}
	return sorted, nil
}
