package meta

import (
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

const (
	// maxCachedChanges is the total capacity of the shards' feed caches: about 32 MB, or six polls of the
	// storage servers at 40,000 overwrites per second.
	maxCachedChanges = 1 << 18
	// typicalReplicaCount is the number of shards on one server of a large cluster, which share that capacity.
	typicalReplicaCount = 10
	// maxResolveFragments limits a ResolveFragments request.
	maxResolveFragments = 4096
	// resolveChunkSize is the number of fragments that are resolved while commits wait.
	resolveChunkSize = 16
	// A GetGroupDigest request gets no further group's digest after maxDigestDuration, or beyond maxFurtherDigests.
	maxDigestDuration = 250 * time.Millisecond
	maxFurtherDigests = 128
)

func (s *Server) handleReadChanges(ctx context.Context, _ rpc.Peer, request *wire.ReadChangesRequest) (*wire.ReadChangesResponse, error) {
	target, err := s.getCurrentShard(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	return target.feedCache.ReadChanges(target.group.ReadLocal, request)
}

// getCurrentShard returns a shard after waitForCommits.
func (s *Server) getCurrentShard(ctx context.Context, index uint32) (*shard, error) {
	target, err := s.parseShard(ctx, index)
	if err != nil {
		return nil, err
	}
	return target, target.waitForCommits(ctx)
}

// waitForCommits returns once every local read includes the commands acknowledged before the call.
func (s *shard) waitForCommits(ctx context.Context) error {
	return s.group.Read(ctx, func(kv.Reader) error { return nil })
}

func (s *Server) handleListGroup(ctx context.Context, _ rpc.Peer, request *wire.ListGroupRequest) (*wire.ListGroupResponse, error) {
	target, err := s.getCurrentShard(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	return target.ListGroup(target.group.ReadLocal, request)
}

func (s *Server) handleGetGroupDigest(ctx context.Context, _ rpc.Peer, request *wire.GetGroupDigestRequest) (*wire.GetGroupDigestResponse, error) {
	target, err := s.getCurrentShard(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(maxDigestDuration)
	response, err := target.feedCache.GetGroupDigest(target.group.ReadLocal, request)
	if err != nil {
		return nil, err
	}
	for _, group := range request.FurtherGroups[:min(len(request.FurtherGroups), maxFurtherDigests)] {
		if time.Now().After(deadline) {
			break
		}
		further, err := target.feedCache.GetGroupDigest(target.group.ReadLocal, &wire.GetGroupDigestRequest{Group: group, Cursor: request.Cursor})
		if err != nil {
			return nil, err
		}
		response.Further = append(response.Further, further)
	}
	return response, nil
}

func (s *Server) handleResolveFragments(ctx context.Context, _ rpc.Peer, request *wire.ResolveFragmentsRequest) (*wire.ResolveFragmentsResponse, error) {
	target, err := s.parseShard(ctx, request.Shard)
	if err != nil {
		return nil, err
	}
	if count := len(request.Fragments); count > maxResolveFragments {
		return nil, errcode.New(errcode.TooLarge, "request has %d fragments, expected at most %d", count, maxResolveFragments)
	}
	if err := target.waitForCommits(ctx); err != nil {
		return nil, err
	}
	response := new(wire.ResolveFragmentsResponse)
	for fragments := range slices.Chunk(request.Fragments, resolveChunkSize) {
		target.group.Prefetch(func(reader kv.Reader) {
			for _, fragment := range fragments {
				_, _ = target.ResolveFragment(reader, fragment)
			}
		})
		err := target.group.ReadLocal(func(reader kv.Reader) error {
			for _, fragment := range fragments {
				resolution, err := target.ResolveFragment(reader, fragment)
				if err != nil {
					return err
				}
				response.Resolutions = append(response.Resolutions, resolution)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return response, nil
}

// feedSample records that the feed had reached a sequence at some time.
type feedSample struct {
	time     time.Time
	sequence uint64
}

// trimFeed bounds the change feed. Ages come from this leader's monotonic clock, so a clock jump
// cannot trim early, and a new leader keeps the existing records for a full retention period.
func (l *shardLeader) trimFeed(ctx context.Context) (bool, error) {
	const samplesPerRetention = 1024
	retention := l.server.config.FeedRetention
	command, err := readLocal(l.group, func(reader kv.Reader) *wire.TrimFeedCommand {
		if count := len(l.feedSamples); count == 0 || time.Since(l.feedSamples[count-1].time) > retention/samplesPerRetention {
			l.feedSamples = append(l.feedSamples, feedSample{time.Now(), content.GetFeedSequence(reader)})
		}
		for len(l.feedSamples) > 1 && time.Since(l.feedSamples[1].time) >= retention {
			l.feedSamples = l.feedSamples[1:]
		}
		var expiredSequence uint64
		if oldest := l.feedSamples[0]; time.Since(oldest.time) >= retention {
			expiredSequence = oldest.sequence
		}
		return content.PlanTrim(reader, expiredSequence, l.server.config.MaxFeedBytes)
	})
	if err != nil || command == nil {
		return false, err
	}
	// Only a backlog continues at once. Otherwise a full feed would be trimmed after every commit.
	return command.RecordCount == content.MaxTrimRecords, l.proposeStep(ctx, kindTrimFeed, command)
}
