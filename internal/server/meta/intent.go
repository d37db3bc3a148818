package meta

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

// blockedTimeout bounds how long a request waits for intents. Its client then sends it again.
const blockedTimeout = 5 * time.Second

// admitIntent returns the storage servers of an intent, and the epoch of the local placement map. It returns no
// servers if one failure could leave the intent undecidable, or if it could starve a waiting request.
func (s *Server) admitIntent(target *shard, key content.FileKey, extent *wire.Extent) (servers []uint32, placementEpoch uint64) {
	placementMap := s.features.GetPlacement()
	if !target.blockedFiles.hasFile(key) {
		servers = placement.GetIntentServers(placementMap, key.File, extent.FirstBlock, extent.PlacementEpoch)
	}
	return servers, placementMap.GetEpoch()
}

func (s *Server) handleResolveIntents(ctx context.Context, _ rpc.Peer, request *wire.ResolveIntentsRequest) (*wire.Empty, error) {
	if len(request.Verdicts) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "verdicts is empty")
	}
	if err := content.ValidateVerdicts(request.Verdicts); err != nil {
		return nil, err
	}
	target, err := s.parseFileShard(request.Volume, request.Verdicts[0].File)
	if err != nil {
		return nil, err
	}
	if err := s.features.RequireLevel(ctx, format.FeatureLevel1); err != nil {
		return nil, err
	}
	_, err = proposeCommand[wire.Empty](ctx, target, kindResolveIntents, request)
	return &wire.Empty{}, err
}

func isBlocked(err error) bool {
	_, found := errors.AsType[*content.BlockedError](err)
	return found
}

// retryBlocked returns err, the result of a first attempt, unless it is a content.BlockedError. It then resolves
// the intents and repeats attempt. Only the leader does that, because only it can hold back new intents.
func (s *Server) retryBlocked(ctx context.Context, target *shard, err error, attempt func() error) error {
	blocked, found := errors.AsType[*content.BlockedError](err)
	if !found {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, blockedTimeout)
	defer cancel()
	resolveAndRepeat := func() {
		if err = s.resolveIntents(ctx, target, blocked.Key, blocked.Intents); err == nil {
			err = attempt()
		}
		blocked, found = errors.AsType[*content.BlockedError](err)
	}
	if resolveAndRepeat(); found { // New intents are overtaking the request.
		defer target.blockedFiles.addFile(blocked.Key)()
	}
	for found {
		resolveAndRepeat()
	}
	return err
}

// fileMultiset counts the requests that wait for the intents of each file.
type fileMultiset struct {
	mutex  sync.Mutex
	counts map[content.FileKey]int
}

func (m *fileMultiset) addFile(key content.FileKey) (remove func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.counts == nil {
		m.counts = map[content.FileKey]int{}
	}
	m.counts[key]++
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.counts[key]--; m.counts[key] == 0 {
			delete(m.counts, key)
		}
	}
}

func (m *fileMultiset) hasFile(key content.FileKey) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.counts[key] > 0
}
