package deployment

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
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/meta/cluster"
	"github.com/blindfs/blindfs/internal/server/storage"
)

// The values of Server.Role, which are also the names of the commands that run the servers.
const (
	RoleMeta    = "meta"
	RoleStorage = "storage"
)

// dedicatedRelayRate is the default relay_rate of a metadata server that other machines dial. Its
// network traffic limits the cluster, and the relay multiplies that traffic (journal/scale.md).
const dedicatedRelayRate = 200

// Server is the content of server.toml. A zero value selects the default of an optional key.
type Server struct {
	Version        int        `toml:"version"`
	Role           string     `toml:"role"`
	Name           string     `toml:"name" comment:"The name in the server's certificate."`
	Address        string     `toml:"address" comment:"The host:port that other nodes dial."`
	ListenAddress  string     `toml:"listen_address,omitempty"`
	ProfileAddress string     `toml:"pprof_address,omitempty" comment:"Serves Go profiles, on loopback only."`
	MetricsAddress string     `toml:"metrics_address,omitempty" comment:"Serves /metrics to Prometheus, without authentication."`
	DataDirectory  string     `toml:"data_directory" comment:"Paths are relative to this file."`
	FailureDomain  string     `toml:"failure_domain,omitempty" comment:"The copies of a block go to different failure domains."`
	CapacityBytes  int64      `toml:"capacity_bytes,omitempty"`
	CacheBytes     int64      `toml:"cache_bytes,omitempty"`
	TLS            config.TLS `toml:"tls"`
	Cluster        *Cluster   `toml:"cluster,omitempty" comment:"The same on every metadata server."`
	MetaServers    []Member   `toml:"meta_servers"`
}

// Member is a metadata server.
type Member struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
}

// Cluster holds the settings that only metadata servers have.
type Cluster struct {
	ShardCount          uint32          `toml:"shard_count" comment:"Never changes."`
	PlacementGroupCount uint32          `toml:"placement_group_count" comment:"Never changes."`
	StorageServerCount  int             `toml:"storage_server_count" comment:"A new cluster accepts writes once this many storage servers have registered."`
	RelayRate           int             `toml:"relay_rate,omitempty" comment:"Requests per second whose blocks a server moves for nearby clients; -1 turns the relay off."`
	SessionTimeout      config.Duration `toml:"session_timeout,omitempty"`
	EvictionDelay       config.Duration `toml:"eviction_delay,omitempty" comment:"How long a storage server may be down before its data is copied elsewhere."`
}

// LoadServer reads a server.toml. The result has absolute paths.
func LoadServer(path string) (*Server, error) {
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	server := &Server{Version: format.Version}
	if err := config.ReadTOML(path, server); err != nil {
		return nil, err
	}
	if err := server.validate(); err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "configuration %s: %v", path, err)
	}
	for _, field := range []*string{&server.DataDirectory, &server.TLS.Authority, &server.TLS.Certificate, &server.TLS.Key} {
		if !filepath.IsAbs(*field) {
			*field = filepath.Join(directory, *field)
		}
	}
	return server, nil
}

func (s *Server) write(path string) error {
	text, err := toml.Marshal(s)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, text, 0o644)
}

func (s *Server) validate() error {
	switch {
	case s.Version != format.Version:
		return fmt.Errorf("version is %d, expected %d", s.Version, format.Version)
	case s.Role != RoleMeta && s.Role != RoleStorage:
		return fmt.Errorf("role is %q, expected %q or %q", s.Role, RoleMeta, RoleStorage)
	case len(s.MetaServers) == 0:
		return errors.New("meta_servers is missing or empty")
	case s.CapacityBytes < 0 || s.CacheBytes < 0:
		return fmt.Errorf("capacity_bytes is %d and cache_bytes is %d, expected at least 0", s.CapacityBytes, s.CacheBytes)
	case (s.Role == RoleMeta) != (s.Cluster != nil):
		return fmt.Errorf("role is %q, but the cluster table belongs to every metadata server and to no other", s.Role)
	case s.Cluster != nil && (s.Cluster.SessionTimeout.Duration < 0 || s.Cluster.EvictionDelay.Duration < 0):
		return fmt.Errorf("session_timeout is %v and eviction_delay is %v, expected at least 0", s.Cluster.SessionTimeout, s.Cluster.EvictionDelay)
	}
	for _, field := range []struct{ key, value string }{
		{"name", s.Name},
		{"data_directory", s.DataDirectory},
		{"tls.authority", s.TLS.Authority},
		{"tls.certificate", s.TLS.Certificate},
		{"tls.key", s.TLS.Key},
	} {
		if field.value == "" {
			return fmt.Errorf("%s is missing or empty", field.key)
		}
	}
	for _, member := range s.MetaServers {
		if err := ValidateAddress(member.Address); err != nil {
			return err
		}
	}
	return errors.Join(ValidateAddress(s.Address), ValidateProfileAddress(s.ProfileAddress))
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

func (s *Server) getStorageConfig(network rpc.Network, logger *slog.Logger) storage.Config {
	storageConfig := storage.Config{
		Name: s.Name, FailureDomain: s.FailureDomain, ListenAddress: cmp.Or(s.ListenAddress, s.Address), AdvertiseAddress: s.Address,
		Directory: s.DataDirectory, Network: network, Logger: logger, CapacityBytes: s.CapacityBytes, CacheBytes: s.CacheBytes,
	}
	for _, member := range s.MetaServers {
		storageConfig.MetaAddresses = append(storageConfig.MetaAddresses, member.Address)
	}
	return storageConfig
}

// InitializeMeta prepares the data directory of a metadata server of a new cluster.
func (s *Server) InitializeMeta() error {
	credentials, err := s.openCredentials()
	if err != nil {
		return err
	}
	return meta.Initialize(s.getMetaConfig(credentials.GetNetwork(), nil))
}

func (s *Server) getPeer() rpc.Peer {
	if s.Role == RoleMeta {
		return rpc.Peer{Role: rpc.RoleMeta, Name: s.Name}
	}
	return rpc.Peer{Role: rpc.RoleStorage, Name: s.Name}
}

func (s *Server) getMetaConfig(network rpc.Network, logger *slog.Logger) meta.Config {
	metaConfig := meta.Config{
		Name: s.Name, ListenAddress: cmp.Or(s.ListenAddress, s.Address), Directory: s.DataDirectory, Network: network, Logger: logger,
		ShardCount: s.Cluster.ShardCount, PlacementGroupCount: s.Cluster.PlacementGroupCount, MemoryBytes: s.CacheBytes, RelayRate: s.Cluster.RelayRate,
		Cluster: cluster.Options{
			StorageServerCount: s.Cluster.StorageServerCount,
			SessionTimeout:     s.Cluster.SessionTimeout.Duration,
			EvictionDelay:      s.Cluster.EvictionDelay.Duration,
		},
	}
	if !httpserver.IsLoopback(s.Address) {
		metaConfig.RelayRate = cmp.Or(metaConfig.RelayRate, dedicatedRelayRate)
	}
	for _, member := range s.MetaServers {
		if member.Name == s.Name {
			member.Address = s.Address // It differs on a replacement.
		}
		metaConfig.Members = append(metaConfig.Members, consensus.Member(member))
	}
	return metaConfig
}
