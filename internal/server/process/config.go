package process

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/base/httpserver"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/storage"
)

// The values of Config.Role, which are also the names of the commands that run the servers.
const (
	RoleMeta    = "meta"
	RoleStorage = "storage"
)

// Config is the content of server.toml. A zero value selects the default of an optional key.
type Config struct {
	Version        int                 `toml:"version"`
	Role           string              `toml:"role"`
	Name           string              `toml:"name" comment:"The name in the server's certificate."`
	Address        string              `toml:"address" comment:"The host:port that other nodes dial."`
	ListenAddress  string              `toml:"listen_address,omitempty"`
	ProfileAddress string              `toml:"pprof_address,omitempty" comment:"Serves Go profiles, on loopback only."`
	MetricsAddress string              `toml:"metrics_address,omitempty" comment:"Serves /metrics to Prometheus, without authentication."`
	DataDirectory  string              `toml:"data_directory" comment:"Paths are relative to this file."`
	ExtraDrives    []string            `toml:"extra_drives,omitempty" comment:"A data directory on each further drive of a storage server."`
	FailureDomain  string              `toml:"failure_domain,omitempty" comment:"The copies of a block or shard go to different failure domains."`
	CapacityBytes  int64               `toml:"capacity_bytes,omitempty"`
	MaxGarbageAge  configfile.Duration `toml:"max_garbage_age,omitempty"`
	CacheBytes     int64               `toml:"cache_bytes,omitempty"`
	TLS            configfile.TLS      `toml:"tls"`
	Cluster        *Cluster            `toml:"cluster,omitempty" comment:"The same on every metadata server."`
	MetaServers    []Member            `toml:"meta_servers"`
}

// Member is a metadata server.
type Member struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
	// PreviousAddress is where the server was before the cluster moved.
	PreviousAddress string `toml:"previous_address,omitempty"`
	// IsAdded marks a server that the cluster was not created with.
	IsAdded bool `toml:"added,omitempty"`
}

// Cluster holds the settings that only metadata servers have.
type Cluster struct {
	ShardCount          uint32              `toml:"shard_count" comment:"As when the cluster was created. Never edit it."`
	ReplicaCount        uint32              `toml:"replica_count,omitempty" comment:"As when the cluster was created. Never edit it."`
	PlacementGroupCount uint32              `toml:"placement_group_count" comment:"Never changes."`
	StorageServerCount  int                 `toml:"storage_server_count" comment:"A new cluster accepts writes once this many storage servers have registered."`
	RelayRate           int                 `toml:"relay_rate,omitempty" comment:"-1 turns the relay off. Other values have no effect."`
	SessionTimeout      configfile.Duration `toml:"session_timeout,omitempty"`
	EvictionDelay       configfile.Duration `toml:"eviction_delay,omitempty" comment:"How long a storage server may be down before its data is copied elsewhere."`
}

// LoadConfig reads a server.toml. The result has absolute paths.
func LoadConfig(path string) (*Config, error) {
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	config := &Config{Version: format.Version}
	if err := configfile.ReadTOML(path, config); err != nil {
		return nil, err
	}
	if err := config.Validate(); err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "configuration %s: %v", path, err)
	}
	paths := []*string{&config.DataDirectory, &config.TLS.Authority, &config.TLS.Certificate, &config.TLS.Key}
	for index := range config.ExtraDrives {
		paths = append(paths, &config.ExtraDrives[index])
	}
	for _, field := range paths {
		if !filepath.IsAbs(*field) {
			*field = filepath.Join(directory, *field)
		}
	}
	return config, nil
}

// Write stores the configuration at path atomically.
func (c *Config) Write(path string) error {
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, text, 0o644)
}

// Validate checks the values without reading any file.
func (c *Config) Validate() error {
	switch {
	case c.Version != format.Version:
		return fmt.Errorf("version is %d, expected %d", c.Version, format.Version)
	case c.Role != RoleMeta && c.Role != RoleStorage:
		return fmt.Errorf("role is %q, expected %q or %q", c.Role, RoleMeta, RoleStorage)
	case len(c.MetaServers) == 0:
		return errors.New("meta_servers is missing or empty")
	case c.MaxGarbageAge.Duration < 0:
		return fmt.Errorf("max_garbage_age is %v, expected a positive duration", c.MaxGarbageAge.Duration)
	case c.CapacityBytes < 0 || c.CacheBytes < 0:
		return fmt.Errorf("capacity_bytes is %d and cache_bytes is %d, expected at least 0", c.CapacityBytes, c.CacheBytes)
	case (c.Role == RoleMeta) != (c.Cluster != nil):
		return fmt.Errorf("role is %q, but the cluster table belongs to every metadata server and to no other", c.Role)
	case c.Cluster != nil && (c.Cluster.SessionTimeout.Duration < 0 || c.Cluster.EvictionDelay.Duration < 0):
		return fmt.Errorf("session_timeout is %v and eviction_delay is %v, expected at least 0", c.Cluster.SessionTimeout, c.Cluster.EvictionDelay)
	}
	for _, field := range []struct{ key, value string }{
		{"name", c.Name},
		{"data_directory", c.DataDirectory},
		{"tls.authority", c.TLS.Authority},
		{"tls.certificate", c.TLS.Certificate},
		{"tls.key", c.TLS.Key},
	} {
		if field.value == "" {
			return fmt.Errorf("%s is missing or empty", field.key)
		}
	}
	for _, member := range c.MetaServers {
		if err := ValidateAddress(member.Address); err != nil {
			return err
		}
	}
	return errors.Join(ValidateAddress(c.Address), ValidateProfileAddress(c.ProfileAddress), c.validateDrives())
}

// ListDataDirectories returns the data directory on each drive.
func (c *Config) ListDataDirectories() []string {
	return append([]string{c.DataDirectory}, c.ExtraDrives...)
}

func (c *Config) validateDrives() error {
	if c.Role != RoleStorage && len(c.ExtraDrives) > 0 {
		return errcode.New(errcode.InvalidArgument, "role is %q, but only a storage server can have extra_drives", c.Role)
	}
	isUsed := map[string]bool{}
	for _, directory := range c.ListDataDirectories() {
		if directory == "" || isUsed[filepath.Clean(directory)] {
			return errcode.New(errcode.InvalidArgument, "data directory %q is empty or listed twice", directory)
		}
		isUsed[filepath.Clean(directory)] = true
	}
	return nil
}

// ValidateAddress accepts host:port.
func ValidateAddress(address string) error {
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return errcode.New(errcode.InvalidArgument, "address is %q, expected host:port", address)
	}
	return nil
}

// ValidateProfileAddress accepts a loopback address or none, because profiles are served without authentication.
func ValidateProfileAddress(address string) error {
	if address != "" && !httpserver.IsLoopback(address) {
		return errcode.New(errcode.InvalidArgument, "pprof address is %q, expected a loopback address such as 127.0.0.1:6060", address)
	}
	return nil
}

func (c *Config) getStorageConfig(network rpc.Network, logger *slog.Logger) storage.Config {
	storageConfig := storage.Config{
		Name: c.Name, FailureDomain: c.FailureDomain, ListenAddress: cmp.Or(c.ListenAddress, c.Address), AdvertiseAddress: c.Address,
		Directories: c.ListDataDirectories(), Network: network, Logger: logger, CapacityBytes: c.CapacityBytes, CacheBytes: c.CacheBytes,
		MaxGarbageAge: c.MaxGarbageAge.Duration,
	}
	for _, member := range c.MetaServers {
		storageConfig.MetaAddresses = append(storageConfig.MetaAddresses, member.Address)
	}
	return storageConfig
}

// InitializeMeta prepares the data directory of a metadata server of a new cluster.
func (c *Config) InitializeMeta() error {
	credentials, err := c.OpenCredentials()
	if err != nil {
		return err
	}
	return meta.Initialize(c.getMetaConfig(credentials.GetNetwork(), nil))
}

// GetPeer returns the role and name that the server's certificate must have.
func (c *Config) GetPeer() rpc.Peer {
	if c.Role == RoleMeta {
		return rpc.Peer{Role: rpc.RoleMeta, Name: c.Name}
	}
	return rpc.Peer{Role: rpc.RoleStorage, Name: c.Name}
}

func (c *Config) getMetaConfig(network rpc.Network, logger *slog.Logger) meta.Config {
	metaConfig := meta.Config{
		Name: c.Name, ListenAddress: cmp.Or(c.ListenAddress, c.Address), Directory: c.DataDirectory, Network: network, Logger: logger,
		ShardCount: c.Cluster.ShardCount, PlacementGroupCount: c.Cluster.PlacementGroupCount, MemoryBytes: c.CacheBytes, DisableRelay: c.Cluster.RelayRate < 0,
		ReplicaCount: c.Cluster.ReplicaCount, FailureDomain: c.FailureDomain,
		Cluster: cluster.Options{
			StorageServerCount: c.Cluster.StorageServerCount,
			SessionTimeout:     c.Cluster.SessionTimeout.Duration,
			EvictionDelay:      c.Cluster.EvictionDelay.Duration,
		},
	}
	for _, member := range c.MetaServers {
		if member.Name == c.Name {
			member.Address = c.Address // It differs on a replacement.
		}
		list := &metaConfig.Members
		if member.IsAdded {
			list = &metaConfig.AddedMembers
		}
		*list = append(*list, consensus.Member{Name: member.Name, Address: member.Address, PreviousAddress: member.PreviousAddress})
	}
	return metaConfig
}

// Override replaces the settings that can differ between machines by those of overrides that are set.
func (c *Config) Override(overrides Config) error {
	c.DataDirectory = cmp.Or(overrides.DataDirectory, c.DataDirectory)
	if len(overrides.ExtraDrives) > 0 {
		c.ExtraDrives = overrides.ExtraDrives
	}
	c.Address = cmp.Or(overrides.Address, c.Address)
	c.ListenAddress = cmp.Or(overrides.ListenAddress, c.ListenAddress)
	c.ProfileAddress = cmp.Or(overrides.ProfileAddress, c.ProfileAddress)
	c.MetricsAddress = cmp.Or(overrides.MetricsAddress, c.MetricsAddress)
	c.FailureDomain = cmp.Or(overrides.FailureDomain, c.FailureDomain)
	c.CacheBytes = cmp.Or(overrides.CacheBytes, c.CacheBytes)
	c.CapacityBytes = cmp.Or(overrides.CapacityBytes, c.CapacityBytes)
	return errors.Join(ValidateAddress(c.Address), ValidateProfileAddress(c.ProfileAddress), c.validateDrives())
}
