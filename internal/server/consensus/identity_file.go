package consensus

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// identityFileName holds a wire.MetaIdentity. It is written before the first Raft record.
const identityFileName = "identity"

// ClusterIDReader is the StateMachine of a group 0 that stores the cluster ID. Its methods return 0 if they find none.
type ClusterIDReader interface {
	ReadClusterID(reader kv.Reader) uint64
	DecodeClusterID(command []byte) uint64
}

func (n *Node) newIdentity() *wire.MetaIdentity {
	return &wire.MetaIdentity{Name: n.self.name, Founders: n.membership.founders, Layout: n.config.Layout, Nonce: max(rand.Uint64(), 1)}
}

// loadIdentity compares the identity file, if the directory has one, with the configuration.
func (n *Node) loadIdentity() (hasFile bool, err error) {
	configured, stored, directory := n.newIdentity(), &wire.MetaIdentity{}, n.config.Directory
	n.identity.current.Store(configured)
	hasFile, hasChecksum, err := readChecksummedFile(n.config.FS, directory, identityFileName, stored)
	switch {
	case err != nil || !hasFile:
		return false, err
	case !hasChecksum:
		return false, newDamagedFileError(n.config.FS.PathJoin(directory, identityFileName))
	case stored.Name != configured.Name:
		return false, errcode.New(errcode.InvalidArgument, "directory %s belongs to metadata server %s, not to %s", directory, stored.Name, configured.Name)
	case !slices.Equal(stored.Founders, configured.Founders):
		return false, newOtherFoundersError(configured.Founders, directory, stored.Founders)
	case stored.Layout != configured.Layout:
		return false, errcode.New(errcode.InvalidArgument, "directory %s was created with %s, but the configuration has %s", directory, stored.Layout, configured.Layout)
	}
	n.identity.current.Store(stored)
	return true, nil
}

func newOtherFoundersError(configured []string, directory string, stored []string) error {
	return errcode.New(errcode.InvalidArgument, "the configured metadata servers are %v, but directory %s belongs to %v", configured, directory, stored)
}

// openIdentity follows openGroups. It binds a directory that an older release wrote to the cluster of its data.
func (n *Node) openIdentity(hasFile bool) error {
	identity := n.identity.current.Load()
	storedID, err := n.findStoredClusterID()
	hasEntries := slices.ContainsFunc(n.getGroups(), func(g *Group) bool { return g.log.getLastIndex() > 0 })
	switch {
	case err != nil:
		return err
	case identity.ClusterId != 0 && storedID != 0 && storedID != identity.ClusterId:
		return errcode.New(errcode.InvalidArgument, "its file %q names cluster %d, but its data belongs to cluster %d", identityFileName, identity.ClusterId, storedID)
	case identity.ClusterId != 0:
		n.publishIdentity(identity)
	case storedID != 0:
		return n.bindDirectory(storedID, nil)
	case hasEntries:
		return errcode.New(errcode.InvalidArgument, "it has Raft entries but no cluster ID, so they may be another cluster's; give this server an empty directory")
	case n.membership.isInitialized.Load() && len(n.membership.founders) == 1:
		return n.bindDirectory(max(rand.Uint64(), 1), nil)
	case n.membership.isInitialized.Load() && !hasFile: // The nonce must outlast a restart.
		return n.writeIdentity(identity)
	}
	return nil
}

// findStoredClusterID returns the ID in the store of group 0, or else the first in its unapplied entries, or 0.
func (n *Node) findStoredClusterID() (clusterID uint64, err error) {
	g := n.Group(0)
	machine, isReader := g.applier.stateMachine.(ClusterIDReader)
	if !isReader {
		return 0, nil
	}
	err = g.store.View(func(reader kv.Reader) error {
		clusterID = machine.ReadClusterID(reader)
		return nil
	})
	for index := g.appliedIndex + 1; clusterID == 0 && err == nil && index <= g.log.getLastIndex(); index++ {
		var batch wire.CommandBatch
		err = batch.UnmarshalVTUnsafe(g.log.getSlot(index).entry.Data)
		for _, command := range batch.Commands {
			clusterID = cmp.Or(clusterID, machine.DecodeClusterID(command))
		}
	}
	return clusterID, err
}

func (n *Node) bindDirectory(clusterID uint64, founderNonces []uint64) error {
	identity := proto.CloneOf(n.identity.current.Load())
	identity.ClusterId, identity.FounderNonces = clusterID, founderNonces
	if err := n.writeIdentity(identity); err != nil {
		return err
	}
	n.publishIdentity(identity)
	n.logger.Info("bound the directory to a cluster", "cluster_id", clusterID)
	return nil
}

func (n *Node) writeIdentity(identity *wire.MetaIdentity) error {
	n.directoryLock <- struct{}{}
	defer func() { <-n.directoryLock }()
	if err := writeChecksummedFile(n.config.FS, n.config.Directory, identityFileName, identity); err != nil {
		return fmt.Errorf("write the identity file: %w", err)
	}
	return nil
}

// publishIdentity admits peers last, so that every message that the server sends has the ID.
func (n *Node) publishIdentity(identity *wire.MetaIdentity) {
	n.sender.ClusterId, n.sender.SettingsDigest = identity.ClusterId, getSettingsDigest(identity)
	if n.config.OnClusterID != nil {
		n.config.OnClusterID(identity.ClusterId)
	}
	n.identity.current.Store(identity)
}
