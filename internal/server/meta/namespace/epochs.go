package namespace

import (
	"cmp"
	"context"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// checkKeyEpoch fails if the shard has retired epoch.
func (t treeReader) checkKeyEpoch(epoch uint32) error {
	return checkLowestKeyEpoch(epoch, content.GetKeyEpochFence(t.reader, t.volume))
}

func checkLowestKeyEpoch(epoch uint32, lowest uint64) error {
	if uint64(epoch) < lowest {
		return errcode.New(errcode.StaleKeyEpoch, "request has key epoch %d, expected at least %d", epoch, lowest)
	}
	return nil
}

func (s *service) listNameEpochs(ctx context.Context, _ rpc.Peer, request *wire.ListNameEpochsRequest) (*wire.ListNameEpochsResponse, error) {
	if err := cmp.Or(validateVolume(request.Volume), validateID(request.Directory)); err != nil {
		return nil, err
	}
	response, version := &wire.ListNameEpochsResponse{}, treeVersion{request.Volume, request.Snapshot}
	return response, s.node.Group(s.getVolumeShard(request.Volume)).Read(ctx, version.bindReader(func(t treeReader) (err error) {
		response.Epochs, err = t.scanNameEpochs(format.FileID(request.Directory), request.KeyEpoch)
		return err
	}))
}

// scanNameEpochs returns the epochs below keyEpoch under which directory has entries, with one seek for each.
func (t treeReader) scanNameEpochs(directory format.FileID, keyEpoch uint32) (epochs []uint32, err error) {
	if err := t.checkKeyEpoch(keyEpoch); err != nil {
		return nil, err
	}
	// Until the fence is raised, a client of the previous epoch could add a name a second time.
	if fence := content.GetKeyEpochFence(t.reader, t.volume); uint64(keyEpoch) > fence {
		return nil, errcode.New(errcode.Unavailable, "request has key epoch %d, but the shard has only reached epoch %d", keyEpoch, fence)
	}
	prefix := slices.Clip(t.encodeKey(prefixEntry, directory))
	for next, found := keyEpoch-1, keyEpoch > 1; found; next-- {
		found = false
		t.reader.Scan(format.AppendNameEpoch(prefix, next), format.AppendNameEpoch(prefix, 0), func(key, _ []byte) bool {
			next = format.GetNameEpoch(key[len(prefix):])
			epochs, found = append(epochs, next), next > 1
			return false
		})
	}
	slices.Reverse(epochs)
	return epochs, nil
}
