// Package deployment generates the files that a cluster is set up from. A deployment is this directory:
//
//	client.toml, admin/   the administrator's configuration, identity and certificate
//	authority/            the certificate authority, needed only to issue certificates
//	nodes/NAME/           one server's server.toml and certificate, and by default its data/
//
// A node's directory is self-contained and holds no key to file contents, so it can be copied to
// the node's machine. Its configuration lies outside data/, which may therefore be lost or replaced.
package deployment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/process"
	"github.com/blindfs/blindfs/internal/server/topology"
)

// Names within a node's directory.
const (
	ServerConfigName  = "server.toml"
	DataDirectoryName = "data"
)

const (
	replicaCount      = 3
	administratorName = "admin"
)

// Plan describes a new cluster. Its servers are named meta-1, meta-2, ... and storage-1, storage-2, ..., in a standby
// with a random suffix.
type Plan struct {
	Meta, Storage []NodePlan
	Layout        Layout
	// PrimaryDirectory, unless it is empty, is a deployment whose authority and administrator the new one shares, as its standby.
	PrimaryDirectory string
}

// NodePlan describes one server.
type NodePlan struct {
	Address, ProfileAddress, FailureDomain string
}

// Layout holds the optional settings of a new cluster. A zero value selects the default.
type Layout struct {
	ShardCount, PlacementGroupCount uint32
	// ReplicaCount is the number of metadata servers that hold each shard.
	ReplicaCount uint32
	// CapacityBytes limits the disk use of each storage server.
	CapacityBytes int64
	// DriveCount is the number of drives of each storage server. Subdirectories of the first stand for the others.
	DriveCount uint8
	// CacheBytes is the cache memory of each server.
	CacheBytes                    int64
	SessionTimeout, EvictionDelay time.Duration
}

// GetClientConfigPath returns the path of the administrator's client.toml.
func GetClientConfigPath(directory string) string { return filepath.Join(directory, "client.toml") }

// GetNodeDirectory returns the directory of the named server.
func GetNodeDirectory(directory, name string) string { return filepath.Join(directory, "nodes", name) }

func getAuthorityPaths(directory string) (certificatePath, keyPath string) {
	return getAuthorityCertificatePath(directory), filepath.Join(directory, "authority", "key.pem")
}

func getAuthorityCertificatePath(directory string) string {
	return filepath.Join(directory, "authority", "certificate.pem")
}

func getTLSPaths(directory string) configfile.TLS {
	return configfile.TLS{
		Authority:   filepath.Join(directory, "authority.pem"),
		Certificate: filepath.Join(directory, "certificate.pem"),
		Key:         filepath.Join(directory, "key.pem"),
	}
}

// UseHostsAsFailureDomains puts the storage servers on one host in one failure domain, provided
// that there are enough hosts for all copies of a block.
func (plan *Plan) UseHostsAsFailureDomains() {
	hosts, nodes := map[string]bool{}, slices.Clone(plan.Storage)
	for index, node := range nodes {
		nodes[index].FailureDomain, _, _ = net.SplitHostPort(node.Address)
		hosts[nodes[index].FailureDomain] = true
	}
	if len(hosts) >= replicaCount {
		plan.Storage = nodes
	}
}

func (plan *Plan) validate() error {
	switch layout := plan.Layout; {
	case len(plan.Meta) == 0 || len(plan.Meta) == 2 || len(plan.Meta) > topology.MaxMemberCount:
		return errcode.New(errcode.InvalidArgument, "the cluster has %d metadata servers, expected 1, or 3 to %d", len(plan.Meta), topology.MaxMemberCount)
	case layout.ReplicaCount != 0 && topology.CheckReplicaCount(layout.ReplicaCount, len(plan.Meta)) != nil:
		return topology.CheckReplicaCount(layout.ReplicaCount, len(plan.Meta))
	case len(plan.Storage) < replicaCount:
		return errcode.New(errcode.InvalidArgument, "the cluster has %d storage servers, expected at least %d", len(plan.Storage), replicaCount)
	case layout.ShardCount > meta.MaxShardCount:
		return errcode.New(errcode.TooLarge, "shard count is %d, expected at most %d", layout.ShardCount, meta.MaxShardCount)
	case layout.PlacementGroupCount > meta.MaxPlacementGroupCount:
		return errcode.New(errcode.TooLarge, "placement group count is %d, expected at most %d", layout.PlacementGroupCount, meta.MaxPlacementGroupCount)
	case layout.SessionTimeout < 0 || layout.EvictionDelay < 0:
		return errcode.New(errcode.InvalidArgument, "session timeout is %v and eviction delay is %v, expected at least 0", layout.SessionTimeout, layout.EvictionDelay)
	}
	isUsed := map[string]bool{}
	for _, node := range slices.Concat(plan.Meta, plan.Storage) {
		if err := process.ValidateAddress(node.Address); err != nil {
			return err
		}
		if isUsed[node.Address] {
			return errcode.New(errcode.InvalidArgument, "address %s is given to two servers", node.Address)
		}
		isUsed[node.Address] = true
	}
	return nil
}

// Create writes a new deployment to directory and returns its servers, the metadata servers first.
// It overwrites nothing, and initializes no data directory.
func Create(directory string, plan Plan) (servers []*process.Config, err error) {
	if err := plan.validate(); err != nil {
		return nil, err
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	for _, name := range []string{"client.toml", administratorName, "authority", "nodes"} {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return nil, errcode.New(errcode.Exists, "%s; a new cluster needs a directory without it", filepath.Join(directory, name))
		}
	}
	authority, keys, err := loadOrganization(plan.PrimaryDirectory)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(directory, "authority"), 0o700); err != nil {
		return nil, err
	}
	if err := authority.Save(getAuthorityPaths(directory)); err != nil {
		return nil, err
	}

	siteSuffix := ""
	if plan.PrimaryDirectory != "" {
		siteSuffix = newSiteSuffix()
	}
	var members []process.Member
	for index, node := range plan.Meta {
		members = append(members, process.Member{Name: serverName{process.RoleMeta, index + 1, siteSuffix}.String(), Address: node.Address})
	}
	layout := plan.Layout
	metaTemplate := process.Config{Role: process.RoleMeta, MetaServers: members, CacheBytes: layout.CacheBytes, Cluster: &process.Cluster{
		ShardCount:          cmp.Or(layout.ShardCount, getDefaultShardCount(len(plan.Meta))),
		PlacementGroupCount: cmp.Or(layout.PlacementGroupCount, getDefaultGroupCount(len(plan.Storage))),
		ReplicaCount:        cmp.Or(layout.ReplicaCount, getDefaultReplicaCount(len(plan.Meta))),
		StorageServerCount:  len(plan.Storage),
		SessionTimeout:      configfile.Duration{Duration: layout.SessionTimeout},
		EvictionDelay:       configfile.Duration{Duration: layout.EvictionDelay},
	}}
	storageTemplate := process.Config{Role: process.RoleStorage, MetaServers: members, CapacityBytes: layout.CapacityBytes, CacheBytes: layout.CacheBytes}
	for number := 2; number <= int(layout.DriveCount); number++ {
		storageTemplate.ExtraDrives = append(storageTemplate.ExtraDrives, fmt.Sprintf("%s/drive-%d", DataDirectoryName, number))
	}
	for index, node := range slices.Concat(plan.Meta, plan.Storage) {
		template := metaTemplate
		if index >= len(plan.Meta) {
			template, index = storageTemplate, index-len(plan.Meta)
		}
		server, err := createNode(directory, authority, template, serverName{template.Role, index + 1, siteSuffix}, node)
		if err != nil {
			return nil, err
		}
		servers = append(servers, server)
	}
	return servers, createAdministrator(directory, authority, keys, members)
}

// AddStorage writes the directory of another storage server, modelled on the last one.
func AddStorage(directory string, node NodePlan) (*process.Config, error) {
	last, name, err := loadLastNode(directory, process.RoleStorage)
	if err != nil {
		return nil, err
	}
	lastMeta, _, err := loadLastNode(directory, process.RoleMeta)
	if err != nil {
		return nil, err
	}
	if host, _, _ := net.SplitHostPort(node.Address); last.FailureDomain != "" {
		node.FailureDomain = cmp.Or(node.FailureDomain, host)
	}
	template := process.Config{Role: process.RoleStorage, MetaServers: lastMeta.MetaServers, CapacityBytes: last.CapacityBytes, CacheBytes: last.CacheBytes}
	for _, path := range last.ExtraDrives {
		if relativePath, err := filepath.Rel(last.DataDirectory, path); err == nil && filepath.IsLocal(relativePath) {
			path = filepath.Join(DataDirectoryName, relativePath)
		}
		template.ExtraDrives = append(template.ExtraDrives, path)
	}
	return addNode(directory, template, name, node)
}

// AddMeta admits another metadata server to the running cluster, and writes its directory, modelled on the last one.
// credentials are those that cluster uses. It can be repeated after a failure.
func AddMeta(ctx context.Context, cluster *metaclient.Client, credentials *pki.Store, directory string, node NodePlan) (*process.Config, error) {
	last, name, err := loadLastNode(directory, process.RoleMeta)
	if err != nil {
		return nil, err
	}
	if err := process.ValidateAddress(node.Address); err != nil {
		return nil, err
	}
	if _, err := loadAuthorityOf(directory, credentials); err != nil {
		return nil, err
	}
	if name, err = admitMeta(ctx, cluster, name, node.Address); err != nil {
		return nil, err
	}
	members := append(slices.Clone(last.MetaServers), process.Member{Name: name.String(), Address: node.Address, IsAdded: true})
	return addNode(directory, process.Config{Role: process.RoleMeta, MetaServers: members, CacheBytes: last.CacheBytes, Cluster: last.Cluster}, name, node)
}

// admitMeta adds the server at address under the first name, counting from name, that the cluster has never used, or
// finds the name under which an earlier call has added it.
func admitMeta(ctx context.Context, cluster *metaclient.Client, name serverName, address string) (serverName, error) {
	info, err := cluster.RefreshCluster(ctx)
	if err != nil {
		return name, err
	}
	addressIndex := slices.Index(info.MetaAddresses, address)
	isAddressUsed := addressIndex >= 0 && addressIndex < len(info.MetaNames)
	if isAddressUsed {
		name.number = max(name.number, parseServerName(info.MetaNames[addressIndex]).number)
	}
	for ; ; name.number++ {
		_, err := metaclient.Call(ctx, cluster, format.ClusterGroup, wire.AddMetaServer, &wire.MetaMember{Name: name.String(), Address: address})
		if !errors.Is(err, errcode.Exists) || isAddressUsed || name.number > topology.MaxMemberCount {
			return name, err
		}
	}
}

// loadAuthorityOf loads the authority of a deployment, which must be the one that has issued credentials.
func loadAuthorityOf(directory string, credentials *pki.Store) (*pki.Authority, error) {
	authority, err := pki.LoadAuthority(getAuthorityPaths(directory))
	if err == nil && !authority.HasIssued(credentials.GetCredentials().GetCertificate()) {
		return nil, errcode.New(errcode.InvalidArgument, "the configuration's certificate was not issued by the authority in %s, expected an administrator of that cluster", directory)
	}
	return authority, err
}

// loadLastNode returns the server of the role that has the highest number, and the name of the next one.
func loadLastNode(directory, role string) (last *process.Config, next serverName, err error) {
	entries, err := os.ReadDir(GetNodeDirectory(directory, ""))
	if err != nil {
		return nil, next, err
	}
	lastName := serverName{role: role, number: 1}
	for _, entry := range entries {
		if _, err := os.Stat(filepath.Join(GetNodeDirectory(directory, entry.Name()), ServerConfigName)); !errors.Is(err, fs.ErrNotExist) {
			if name := parseServerName(entry.Name()); name.role == role && name.number >= lastName.number {
				lastName = name
			}
		}
	}
	last, err = process.LoadConfig(filepath.Join(GetNodeDirectory(directory, lastName.String()), ServerConfigName))
	lastName.number++
	return last, lastName, err
}

func addNode(directory string, template process.Config, name serverName, node NodePlan) (*process.Config, error) {
	if err := process.ValidateAddress(node.Address); err != nil {
		return nil, err
	}
	authority, err := pki.LoadAuthority(getAuthorityPaths(directory))
	if err != nil {
		return nil, err
	}
	return createNode(directory, authority, template, name, node)
}

func createNode(directory string, authority *pki.Authority, server process.Config, name serverName, node NodePlan) (*process.Config, error) {
	server.Version, server.Name = format.Version, name.String()
	server.Address, server.ProfileAddress, server.FailureDomain = node.Address, node.ProfileAddress, node.FailureDomain
	server.DataDirectory, server.TLS = DataDirectoryName, getTLSPaths("")
	nodeDirectory := GetNodeDirectory(directory, server.Name)
	if err := issueCredentials(authority, server.GetPeer(), nodeDirectory); err != nil {
		return nil, err
	}
	path := filepath.Join(nodeDirectory, ServerConfigName)
	if err := server.Write(path); err != nil {
		return nil, err
	}
	return process.LoadConfig(path)
}

// createAdministrator creates the keys of a new organization if keys is nil.
func createAdministrator(directory string, authority *pki.Authority, keys *config.Keys, members []process.Member) (err error) {
	keyDirectory := filepath.Join(directory, administratorName)
	if err := issueCredentials(authority, rpc.Peer{Role: rpc.RoleClient, Name: administratorName}, keyDirectory); err != nil {
		return err
	}
	file := config.File{Volume: config.DefaultVolume, TLS: getTLSPaths(keyDirectory)}
	if file.Keys, err = createOrCopyKeys(keyDirectory, keys); err != nil {
		return err
	}
	file.Keys.HeadDirectory = filepath.Join(keyDirectory, "keyring-heads")
	for _, member := range members {
		file.MetaAddresses = append(file.MetaAddresses, member.Address)
	}
	return file.Write(GetClientConfigPath(directory))
}

func issueCredentials(authority *pki.Authority, peer rpc.Peer, directory string) error {
	credentials, err := authority.Issue(peer)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	paths := getTLSPaths(directory)
	return credentials.Save(paths.Authority, paths.Certificate, paths.Key)
}
