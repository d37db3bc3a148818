package storage

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/blindfs/blindfs/internal/base/executor"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/disk"
	"github.com/blindfs/blindfs/internal/server/storage/drive"
	"github.com/blindfs/blindfs/internal/server/storage/fragment"
	"github.com/blindfs/blindfs/internal/server/witness"
)

// Config configures a storage server. Name, ListenAddress, MetaAddresses, Directories and Network are
// required. For every other field the zero value selects the default.
type Config struct {
	// Name is the server's permanent identity, and the name in its certificate.
	Name string
	// FailureDomain names the rack or machine that the server shares with others. The default is Name.
	FailureDomain string
	ListenAddress string
	// AdvertiseAddress is the address that other nodes dial. The default is the listener's address.
	AdvertiseAddress string
	MetaAddresses    []string
	FS               vfs.FS
	// Directories has one data directory on each drive.
	Directories []string
	Network     rpc.Network
	// Credentials is the source of Network. It is nil on a network without certificates.
	Credentials *pki.Store
	// Memory outlasts the process but not the boot. The default ends with the server.
	Memory *witness.Memory
	Logger *slog.Logger
	// WallClock supplies the times that are stored on disk. The default is time.Now.
	WallClock func() time.Time

	// CapacityBytes, CacheBytes, SegmentSize, MaxGarbageAge and ScrubInterval are passed to the
	// fragment stores; see fragment.Options. The drives share the first two equally.
	CapacityBytes int64
	CacheBytes    int64
	SegmentSize   int
	MaxGarbageAge time.Duration
	ScrubInterval time.Duration

	// HeartbeatInterval is the period of heartbeats, which also fetch the map. The default is 500 ms.
	HeartbeatInterval time.Duration
	// PollInterval is the period at which change feeds and work queues are read. The default is 500 ms.
	PollInterval time.Duration
	// CallTimeout limits each call to a metadata server or a peer. The default is 5 s.
	CallTimeout time.Duration
	// DiskTimeout is the age of an unfinished put at which its drive counts as failed. If no other drive
	// works, the cluster treats the server as down. The default is 5 s.
	DiskTimeout time.Duration
	// DeletionDelay is the time for which readers can still fetch a superseded block. The default is 5 s.
	// It is shorter while such blocks exceed fragment.GetSupersededLimit.
	DeletionDelay time.Duration
	// FetchDelay is the time allowed for a client's own third copy to arrive before a committed
	// fragment is fetched from a peer. The default is 1 s.
	FetchDelay time.Duration
	// OrphanAge is the age at which metadata is asked about a fragment that no commit has confirmed.
	// It causes a question, never a deletion. The default is 10 s.
	OrphanAge time.Duration
	// MaintenanceInterval is the period of the checks for orphans, damaged blocks and groups to drop.
	// The default is 2 s.
	MaintenanceInterval time.Duration
	// ReconcileInterval is the mean time between two full comparisons of a group with the maps. The
	// default is 24 h.
	ReconcileInterval time.Duration
	// RepairBytesPerSecond limits the data fetched from peers. The default is 256 MiB.
	RepairBytesPerSecond int
	// MaxMissingRanges bounds the queue of ranges to fetch. Beyond it, whole groups are reconciled
	// instead. The default is 131,072.
	MaxMissingRanges int
	// MaxDelayedDeletions bounds the deletions that wait for DeletionDelay. Beyond it, the oldest
	// are applied early. The default is 524,288.
	MaxDelayedDeletions int
}

func (config *Config) validate() error {
	switch {
	case config.Name == "":
		return errcode.New(errcode.InvalidArgument, "storage configuration has no Name")
	case len(config.Directories) == 0 || slices.Contains(config.Directories, ""):
		return errcode.New(errcode.InvalidArgument, "storage server %q has Directories %q, expected at least one and no empty path", config.Name, config.Directories)
	case len(config.MetaAddresses) == 0:
		return errcode.New(errcode.InvalidArgument, "storage server %q has no MetaAddresses", config.Name)
	case config.Network == nil:
		return errcode.New(errcode.InvalidArgument, "storage server %q has no Network", config.Name)
	}
	return nil
}

func (config *Config) setDefaults() {
	config.Memory = cmp.Or(config.Memory, &witness.Memory{})
	if config.FS == nil {
		config.FS = disk.NewInterruptRetryingFS(vfs.Default)
	}
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.CacheBytes = cmp.Or(config.CacheBytes, fragment.DefaultCacheBytes)
	config.HeartbeatInterval = cmp.Or(config.HeartbeatInterval, 500*time.Millisecond)
	config.PollInterval = cmp.Or(config.PollInterval, 500*time.Millisecond)
	config.CallTimeout = cmp.Or(config.CallTimeout, 5*time.Second)
	config.DiskTimeout = cmp.Or(config.DiskTimeout, 5*time.Second)
	config.DeletionDelay = cmp.Or(config.DeletionDelay, 5*time.Second)
	config.FetchDelay = cmp.Or(config.FetchDelay, time.Second)
	config.OrphanAge = cmp.Or(config.OrphanAge, 10*time.Second)
	config.MaintenanceInterval = cmp.Or(config.MaintenanceInterval, 2*time.Second)
	config.ReconcileInterval = cmp.Or(config.ReconcileInterval, 24*time.Hour)
	config.RepairBytesPerSecond = cmp.Or(config.RepairBytesPerSecond, 256<<20)
	config.MaxMissingRanges = cmp.Or(config.MaxMissingRanges, 1<<17)
	config.MaxDelayedDeletions = cmp.Or(config.MaxDelayedDeletions, 1<<19)
}

func (config *Config) getDriveOptions(executors []*executor.Executor, onChange func(groups ...uint32)) drive.Options {
	return drive.Options{ServerName: config.Name, Directories: config.Directories, OnChange: onChange, Executors: executors, Timeout: config.DiskTimeout, Store: fragment.Options{
		FS:            config.FS,
		Logger:        config.Logger,
		CapacityBytes: config.CapacityBytes,
		SegmentSize:   config.SegmentSize,
		WallClock:     config.WallClock,
		CacheBytes:    config.CacheBytes,
		MaxGarbageAge: config.MaxGarbageAge,
		ScrubInterval: config.ScrubInterval,
	}}
}
