package consensus

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// replacementsKey holds a wire.Replacements in group 0.
	replacementsKey = "\x00replacements"
	maxAddressBytes = 255
	// livenessTimeout is how long ReplaceMember waits for an answer from the old address.
	livenessTimeout = 500 * time.Millisecond
)

// membership holds the newest replacements that this server has heard of. They are all committed,
// so they are adopted from any source: group 0, the membership file or a survey.
type membership struct {
	// isInitialized is true if the membership file existed at the start.
	isInitialized bool
	changed       signal

	mutex        sync.Mutex
	replacements *wire.Replacements // immutable
}

func (n *Node) loadMembership() error {
	members, err := sortMembers(n.config.Members)
	if err != nil {
		return err
	}
	for index, member := range members {
		p := &peer{id: uint64(index + 1), name: member.Name, configuredAddress: member.Address}
		p.address.Store(&member.Address)
		n.members = append(n.members, p)
		if member.Name != n.config.Name {
			n.peers = append(n.peers, p)
		}
	}
	if n.self = n.findMember(n.config.Name); n.self == nil {
		return newUnknownMemberError(n.config.Name)
	}
	n.membership.changed = newSignal()
	file, err := readMembershipFile(n.config.FS, n.config.Directory)
	if err != nil {
		return err
	}
	if file == nil && len(members) == 1 {
		return errcode.New(errcode.NotFound, "directory %s is not initialized, and there is no other metadata server to copy from", n.config.Directory)
	}
	if file == nil {
		return nil
	}
	if names := listNames(members); !slices.Equal(names, file.Names) {
		return errcode.New(errcode.InvalidArgument, "the configured metadata servers are %v, but directory %s belongs to %v", names, n.config.Directory, file.Names)
	}
	n.membership.isInitialized = true
	n.adoptReplacements(file.Replacements)
	return nil
}

func listNames(members []Member) (names []string) {
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}

func newUnknownMemberError(name string) error {
	return errcode.New(errcode.NotFound, "%q is not one of the metadata servers", name)
}

// GetMembers returns the members with their current addresses, in order of name.
func (n *Node) GetMembers() []Member {
	members := make([]Member, len(n.members))
	for index, member := range n.members {
		members[index] = Member{Name: member.name, Address: member.getAddress()}
	}
	return members
}

// ReplaceMember moves a member to a new address, where a server with the same name then starts,
// usually on an empty disk. Only the leader of group 0 accepts it.
//
// The old server must never run again. This is refused while it answers, and servers that have
// learned of the replacement ignore it.
func (n *Node) ReplaceMember(ctx context.Context, replacement Member) error {
	g := n.groups[0]
	if err := g.CheckLeader(); err != nil {
		return err
	}
	member := n.findMember(replacement.Name)
	if member == nil {
		return newUnknownMemberError(replacement.Name)
	}
	if size := len(replacement.Address); size == 0 || size > maxAddressBytes {
		return errcode.New(errcode.InvalidArgument, "the address has %d bytes, expected 1 to %d", size, maxAddressBytes)
	}
	for _, other := range n.members {
		if other != member && other.getAddress() == replacement.Address {
			return errcode.New(errcode.Exists, "address %s belongs to metadata server %s", replacement.Address, other.name)
		}
	}
	if address := member.getAddress(); address != replacement.Address && n.isAnswering(ctx, member) {
		return errcode.New(errcode.Conflict, "metadata server %s still runs at %s: stop it first", member.name, address)
	}
	_, err := g.commitControlEntry(ctx, &wire.CommandBatch{Replacement: &wire.MetaMember{Name: member.name, Address: replacement.Address}})
	return err
}

func (n *Node) isAnswering(ctx context.Context, member *peer) bool {
	if member == n.self {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	status, err := wire.GetConsensusStatus.Call(ctx, n.config.Pool, member.getAddress(), &wire.Empty{})
	return err == nil && status.Name == member.name
}

func (n *Node) handleReplaceMember(ctx context.Context, _ rpc.Peer, request *wire.MetaMember) (*wire.Empty, error) {
	return &wire.Empty{}, n.ReplaceMember(ctx, Member{Name: request.Name, Address: request.Address})
}

func loadReplacements(reader kv.Reader) (*wire.Replacements, error) {
	replacements := &wire.Replacements{}
	if err := replacements.UnmarshalVTUnsafe(reader.Get([]byte(replacementsKey))); err != nil {
		return nil, errcode.New(errcode.Corrupt, "decode the replacements of metadata servers: %v", err)
	}
	return replacements, nil
}

func storeReplacement(tx kv.Writer, index uint64, replacement *wire.MetaMember) error {
	replacements, err := loadReplacements(tx)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(replacements.Members, func(member *wire.MetaMember) bool { return member.Name == replacement.Name })
	tx.Set([]byte(replacementsKey), wire.MustMarshal(&wire.Replacements{Version: index, Members: append(others, replacement)}))
	return nil
}

func (n *Node) adoptStoredReplacements() error {
	return n.groups[0].store.View(func(reader kv.Reader) error {
		replacements, err := loadReplacements(reader)
		n.adoptReplacements(replacements)
		return err
	})
}

func (n *Node) adoptReplacements(replacements *wire.Replacements) {
	n.membership.mutex.Lock()
	defer n.membership.mutex.Unlock()
	if replacements.GetVersion() <= n.membership.replacements.GetVersion() {
		return
	}
	n.membership.replacements = replacements
	n.membership.changed.notify()
	for _, replacement := range replacements.Members {
		if member := n.findMember(replacement.Name); member != nil && member.getAddress() != replacement.Address {
			member.address.Store(&replacement.Address)
			n.logger.Info("a metadata server has a new address", "member", member.name, "address", replacement.Address)
		}
	}
}

func (n *Node) getReplacements() *wire.Replacements {
	n.membership.mutex.Lock()
	defer n.membership.mutex.Unlock()
	return n.membership.replacements
}

// runMembershipWriter keeps the membership file current. It starts when every group has rejoined,
// because the file also states that the disk no longer counts as empty.
func (n *Node) runMembershipWriter() {
	if !n.membership.isInitialized {
		n.membership.changed.notify()
	}
	for {
		select {
		case <-n.membership.changed:
		case <-n.ctx.Done():
			return
		}
		err := n.log.Sync()
		if err == nil {
			err = writeMembershipFile(n.config.FS, n.config.Directory, listNames(n.GetMembers()), n.getReplacements())
		}
		if err != nil {
			n.fail(fmt.Errorf("write the membership file: %w", err))
			return
		}
	}
}
