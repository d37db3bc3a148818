package content

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/replica"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// UploadWindowBlocks is the number of blocks that one commit has in flight on a LAN.
const UploadWindowBlocks = session.TransferConcurrency * format.FragmentBlocks

// wanUploadConcurrency fragments fill a link of 8 Gbit/s at 30 ms.
const wanUploadConcurrency = 32

// sealChunkBlocks take about 0.25 ms to seal.
const sealChunkBlocks = 64

// uploadDraft sets a commit's extents. It makes the draft's blocks durable, or leaves that to
// the relay. The blocks strictly inside a write that is too large to be combined are uploaded
// once, however often its boundary blocks conflict.
func (t *transaction) uploadDraft(ctx context.Context, keys *session.FileKeys, d *draft, request *wire.CommitRequest) error {
	transfer := upload{file: t.file, keys: keys, blocks: d.blocks, commit: request, lease: t.lease}
	if t.interior != nil {
		return transfer.putBoundary(ctx, t.interior)
	}
	transfer.assignExtents()
	if t.shouldRelay(request, len(d.blocks)) {
		transfer.attachBlocks()
		return nil
	}
	if t.mayRequireRelay(len(d.blocks)) {
		return t.putOrRequireRelay(ctx, &transfer)
	}
	if err := transfer.putBlocks(ctx); err != nil {
		return err
	}
	if len(t.mutations) == 1 && t.mutations[0].kind == kindWrite && !t.mutations[0].isQueueable() {
		first, last := t.mutations[0].getBoundaryBlocks()
		t.interior = proto.CloneOf(request.Extents[0])
		t.interior.FirstBlock, t.interior.BlockCount = first+1, uint32(last-first-1)
	}
	return nil
}

// upload seals the blocks of a draft for a commit.
type upload struct {
	file   *file
	keys   *session.FileKeys
	blocks blockList
	commit *wire.CommitRequest
	// lease, if not nil, is told of each stored fragment.
	lease *lease
}

// assignExtents gives each run of consecutive blocks a fresh write ID.
func (u *upload) assignExtents() {
	for position, written := range u.blocks {
		if position == 0 || u.blocks[position-1].index+1 != written.index {
			writeID := format.NewWriteID()
			u.commit.Extents = append(u.commit.Extents, &wire.Extent{FirstBlock: written.index, WriteId: writeID[:], KeyEpoch: u.keys.Epoch})
		}
		u.commit.Extents[len(u.commit.Extents)-1].BlockCount++
	}
}

// attachBlocks adds the sealed blocks to the commit itself.
func (u *upload) attachBlocks() {
	sealed := make([]byte, 0, len(u.blocks)*format.SealedBlockSize)
	for _, whole := range u.commit.Extents {
		sealed = u.appendSealed(sealed, extent{first: whole.FirstBlock, end: whole.FirstBlock + uint64(whole.BlockCount), writeID: format.WriteID(whole.WriteId)})
	}
	u.commit.Relay, u.commit.SealedBlocks = wire.RelayMode_RELAY_BLOCKS, sealed
}

// putBlocks returns once a storage quorum holds every fragment of the commit's extents.
func (u *upload) putBlocks(ctx context.Context) error {
	fragments := replica.NewUpload(u.commit)
	concurrency := session.TransferConcurrency
	if len(fragments.Puts) > concurrency && u.file.Volume.Client.Pool().NeedsConcurrency(rpc.Upload) {
		concurrency = wanUploadConcurrency
	}
	if err := session.RunWithConcurrency(ctx, concurrency, fragments.Puts, u.putFragment); err != nil {
		return err
	}
	fragments.RecordPlacement()
	return nil
}

// putBoundary puts only the blocks outside interior, which an earlier attempt has stored.
func (u *upload) putBoundary(ctx context.Context, interior *wire.Extent) error {
	u.blocks = slices.Concat(u.blocks[:u.blocks.countBelow(interior.FirstBlock)], u.blocks[u.blocks.countBelow(interior.FirstBlock+uint64(interior.BlockCount)):])
	u.assignExtents()
	if err := u.putBlocks(ctx); err != nil {
		return err
	}
	u.commit.Extents = append(u.commit.Extents, interior)
	slices.SortFunc(u.commit.Extents, func(a, b *wire.Extent) int { return cmp.Compare(a.FirstBlock, b.FirstBlock) })
	return nil
}

// putFragment seals and stores the blocks of put.Range. Only fragments in flight take memory for ciphertext.
func (u *upload) putFragment(ctx context.Context, put *wire.PutRequest) error {
	client := u.file.Volume.Client
	first, count := put.Range.FirstBlock, uint64(put.Range.BlockCount)
	blocks := extent{first: first, end: first + count, writeID: format.WriteID(put.Range.WriteId)}
	err := client.RunTransfer(ctx, rpc.Transfer{Direction: rpc.Upload, BlockCount: int(count), IsUrgent: u.lease != nil}, func(ctx context.Context) error {
		buffer := rpc.AcquireBuffer(int(count) * format.SealedBlockSize)
		defer buffer.Release()
		put.SealedBlocks = u.sealConcurrently(buffer.GetBytes(), blocks)
		_, err := client.Storage().Put(ctx, put)
		put.SealedBlocks = nil
		return err
	})
	if err != nil {
		return fmt.Errorf("store blocks [%d, %d) of file %v: %w", blocks.first, blocks.end, u.file.ID, err)
	}
	u.lease.noteProgress()
	return nil
}

// sealConcurrently is appendSealed for an empty slice, with a goroutine per sealChunkBlocks.
func (u *upload) sealConcurrently(sealed []byte, blocks extent) []byte {
	if blocks.end-blocks.first <= sealChunkBlocks {
		return u.appendSealed(sealed, blocks)
	}
	var chunks sync.WaitGroup
	for first, count := range format.SplitRange(blocks.first, blocks.end-blocks.first, sealChunkBlocks) {
		start := (first - blocks.first) * format.SealedBlockSize
		chunks.Go(func() {
			u.appendSealed(sealed[start:start], extent{first: first, end: first + count, writeID: blocks.writeID})
		})
	}
	chunks.Wait()
	return sealed[:(blocks.end-blocks.first)*format.SealedBlockSize]
}

// appendSealed seals blocks into the spare capacity of sealed.
func (u *upload) appendSealed(sealed []byte, blocks extent) []byte {
	for _, written := range u.blocks.getRange(blocks.first, blocks.end) {
		start := len(sealed)
		sealed = sealed[:start+format.SealedBlockSize]
		u.keys.SealBlock(sealed[start:], written.plaintext, written.index, blocks.writeID)
	}
	return sealed
}
