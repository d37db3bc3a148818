package simulation

import (
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// The nonce's position in a sealed block; see docs/format.md.
const nonceOffset, nonceSize = 4, 24

// observer checks the invariants that show in the requests that servers receive.
type observer struct {
	t        *testing.T
	hashSeed maphash.Seed

	mutex       sync.Mutex
	hasReported bool
	blocks      map[blockVersion]*storedBlock
	nonces      map[[nonceSize]byte]blockVersion
	leaders     map[raftPosition]string // The index is 0.
	entryHashes map[raftPosition]uint64
	// queuedRemainders holds the sizes of queued operations modulo the block size.
	queuedRemainders map[int]bool
}

type blockVersion struct {
	writeID format.WriteID
	index   uint64
}

type storedBlock struct {
	hash    uint64
	servers []string
}

type raftPosition struct {
	group       uint32
	term, index uint64
}

func newObserver(t *testing.T) *observer {
	return &observer{
		t: t, hashSeed: maphash.MakeSeed(), blocks: map[blockVersion]*storedBlock{}, nonces: map[[nonceSize]byte]blockVersion{},
		leaders: map[raftPosition]string{}, entryHashes: map[raftPosition]uint64{}, queuedRemainders: map[int]bool{},
	}
}

func (o *observer) observeRequest(server *simcluster.Node, caller rpc.Peer, request rpc.Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var err error
	switch request := request.(type) {
	case *wire.PutRequest:
		err = o.checkPut(server.Name, request)
	case *wire.SubmitRequest:
		err = o.checkSubmit(request)
	case *wire.RaftBatch:
		err = o.checkRaftBatch(caller.Name, request)
	}
	if err != nil && !o.hasReported {
		o.hasReported = true
		o.t.Errorf("request from %s to %s: %v", caller.Name, server.Name, err)
	}
}

func (o *observer) checkPut(server string, request *wire.PutRequest) error {
	version := blockVersion{format.WriteID(request.Range.WriteId), request.Range.FirstBlock}
	for sealed := range slices.Chunk(request.SealedBlocks, format.SealedBlockSize) {
		hash, nonce := maphash.Bytes(o.hashSeed, sealed), [nonceSize]byte(sealed[nonceOffset:])
		block := getOrInsert(o.blocks, version, &storedBlock{hash: hash})
		if block.hash != hash {
			return fmt.Errorf("I1: block version %v has two ciphertexts", version)
		}
		if owner := getOrInsert(o.nonces, nonce, version); owner != version {
			return fmt.Errorf("I6: block versions %v and %v share a nonce", owner, version)
		}
		if !slices.Contains(block.servers, server) {
			block.servers = append(block.servers, server)
		}
		version.index++
	}
	return nil
}

func (o *observer) checkSubmit(request *wire.SubmitRequest) error {
	if size := len(request.Queued.SealedOperation); size > 0 {
		o.queuedRemainders[size%format.BlockSize] = true
	}
	if len(o.queuedRemainders) > 1 {
		return fmt.Errorf("I4: the sizes of queued operations have the remainders %v, expected one", o.queuedRemainders)
	}
	return nil
}

func (o *observer) checkRaftBatch(sender string, batch *wire.RaftBatch) error {
	for _, message := range batch.Messages {
		if kind := raftpb.MessageType(message.Type); kind != raftpb.MsgApp && kind != raftpb.MsgHeartbeat {
			continue
		}
		if leader := getOrInsert(o.leaders, raftPosition{group: message.Group, term: message.Term}, sender); leader != sender {
			return fmt.Errorf("I8: %s and %s both lead group %d in term %d", leader, sender, message.Group, message.Term)
		}
		for _, entry := range message.Entries {
			position, hash := raftPosition{message.Group, entry.Term, entry.Index}, maphash.Bytes(o.hashSeed, entry.Data)
			if getOrInsert(o.entryHashes, position, hash) != hash {
				return fmt.Errorf("I8: two different entries have the position %+v", position)
			}
			if err := o.checkCommits(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkCommits checks the commands of entry that consist of a kind byte and a valid commit.
func (o *observer) checkCommits(entry *wire.RaftEntry) error {
	var batch wire.CommandBatch
	if err := batch.UnmarshalVTUnsafe(entry.Data); err != nil {
		return err
	}
	for _, command := range batch.Commands {
		commit := parseCommit(command)
		if edge := commit.GetEdge(); edge != nil && len(edge.SealedLength) != seal.SealedLengthSize {
			return fmt.Errorf("I4: a sealed length has %d bytes, expected %d", len(edge.SealedLength), seal.SealedLengthSize)
		}
		for _, extent := range commit.GetExtents() {
			for offset := range uint64(extent.BlockCount) {
				version := blockVersion{format.WriteID(extent.WriteId), extent.FirstBlock + offset}
				if block := o.blocks[version]; block == nil || len(block.servers) < 2 {
					return fmt.Errorf("I7: block version %v is proposed before two servers have received it", version)
				}
			}
		}
	}
	return nil
}

// parseCommit returns nil if command is not a commit.
func parseCommit(command []byte) *wire.CommitRequest {
	commit := &wire.CommitRequest{}
	if commit.UnmarshalVTUnsafe(command[1:]) != nil {
		return nil
	}
	if _, err := content.ValidateCommit(commit); err != nil {
		return nil
	}
	return commit
}

// getOrInsert returns the value of key, which it sets to value if it has none.
func getOrInsert[Key comparable, Value any](values map[Key]Value, key Key, value Value) Value {
	if existing, found := values[key]; found {
		return existing
	}
	values[key] = value
	return value
}
