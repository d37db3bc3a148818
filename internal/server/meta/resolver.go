package meta

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
	"github.com/blindfs/blindfs/internal/server/meta/content"
)

const (
	// abortDelay is how long a resolver waits for a put that has reached no server. So long a client that crashed
	// in between delays the others.
	abortDelay = 250 * time.Millisecond
	// minDecisionTimeout bounds one round of probes, unless the storage servers are congested.
	minDecisionTimeout = 500 * time.Millisecond
	// intentScanInterval is the age from which an intent counts as abandoned. Clients confirm theirs sooner.
	intentScanInterval = 2 * time.Second
	// maxConcurrentResolutions bounds the intents of one request, and the files of one scan, that are resolved at once.
	maxConcurrentResolutions = 64
)

// resolveIntents returns once none of intents is pending. Requests that wait for the same intent share the work.
func (s *Server) resolveIntents(ctx context.Context, target *shard, key content.FileKey, intents []*wire.Intent) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentResolutions)
	for _, intent := range intents {
		group.Go(func() error {
			_, err, _ := target.resolutions.Do(string(append(key.Encode(), intent.Extent.WriteId...)), func() (any, error) {
				err := s.resolveIntent(ctx, target, key, intent)
				if err != nil && ctx.Err() != nil {
					err = retry.NewTimeoutError(ctx, "resolve an unconfirmed write to file "+key.File.String(), err)
				}
				return nil, err
			})
			return err
		})
	}
	return group.Wait()
}

func (s *Server) resolveIntent(ctx context.Context, target *shard, key content.FileKey, intent *wire.Intent) error {
	backoff := retry.Backoff{Initial: 2 * time.Millisecond, Max: 100 * time.Millisecond}
	for start, failureCount := time.Now(), 0; ; {
		if err := target.group.CheckLeader(); err != nil {
			return err
		}
		if isPending, err := target.isIntentPending(key, intent); !isPending {
			return err
		}
		request := &wire.DecideIntentRequest{Volume: uint64(key.Volume), File: key.File[:], Intent: intent, MayAbort: time.Since(start) >= abortDelay}
		verdict, err := s.requestVerdict(ctx, request, failureCount)
		if err == nil {
			_, err = proposeCommand[wire.Empty](ctx, target, kindResolveIntents, &wire.ResolveIntentsRequest{Volume: request.Volume, Verdicts: []*wire.Verdict{verdict}})
			return err
		}
		if request.MayAbort {
			failureCount++
		}
		if !backoff.Wait(ctx) {
			return err
		}
	}
}

func (s *shard) isIntentPending(key content.FileKey, intent *wire.Intent) (bool, error) {
	err := s.group.ReadLocal(func(reader kv.Reader) error {
		return s.CheckRange(reader, key, &wire.BlockRange{FirstBlock: intent.Extent.FirstBlock, BlockCount: 1})
	})
	if blocked, found := errors.AsType[*content.BlockedError](err); found {
		return blocked.Intents[0].Generation == intent.Generation, nil
	}
	return false, err
}

// requestVerdict asks this server first, and after each failure the next member, because a leader need not have
// a route to the storage servers. Each failure also extends the timeout, in case they are only slow.
func (s *Server) requestVerdict(ctx context.Context, request *wire.DecideIntentRequest, failureCount int) (*wire.Verdict, error) {
	ctx, cancel := context.WithTimeout(ctx, minDecisionTimeout*time.Duration(1+failureCount))
	defer cancel()
	var peers []string
	for _, member := range s.node.GetMembers() {
		if member.Name != s.config.Name {
			peers = append(peers, member.Address)
		}
	}
	if index := failureCount % (1 + len(peers)); index > 0 {
		return wire.DecideIntent.Call(ctx, s.proxyPool, peers[index-1], request)
	}
	return s.relay.DecideIntent(ctx, request)
}

func (s *Server) handleDecideIntent(ctx context.Context, _ rpc.Peer, request *wire.DecideIntentRequest) (*wire.Verdict, error) {
	ctx, cancel := context.WithTimeout(ctx, blockedTimeout)
	defer cancel()
	return s.relay.DecideIntent(ctx, request)
}

// resolveAbandonedIntents resolves the intents that the previous scan saw too, and drops the intent tables of the
// files that have not changed since.
func (l *shardLeader) resolveAbandonedIntents(ctx context.Context) (bool, error) {
	if err := periodic.Sleep(ctx, intentScanInterval); err != nil {
		return false, err
	}
	abandoned, idleKeys, err := l.scanIntentTables()
	if err != nil {
		return false, err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentResolutions)
	for keys := range slices.Chunk(idleKeys, maxStepFiles) {
		group.Go(func() error { return l.proposeStep(ctx, kindDropIntentTables, &wire.SweepCommand{FileKeys: keys}) })
	}
	for key, intents := range abandoned {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, blockedTimeout)
			defer cancel()
			return l.server.resolveIntents(ctx, l.shard, key, intents)
		})
	}
	return true, group.Wait()
}

// scanIntentTables compares the files' generations with l.scannedGenerations, which it then replaces.
func (l *shardLeader) scanIntentTables() (abandoned map[content.FileKey][]*wire.Intent, idleKeys [][]byte, err error) {
	abandoned, generations := map[content.FileKey][]*wire.Intent{}, map[content.FileKey]uint64{}
	for key, more := (content.FileKey{}), true; more && err == nil; {
		more, err = readLocal(l.group, func(reader kv.Reader) bool {
			keys := content.ListIntentTables(reader, key, maxStepFiles)
			for _, key = range keys {
				generation, intents := l.ListIntents(reader, key, l.scannedGenerations[key])
				if generations[key] = generation; len(intents) > 0 {
					abandoned[key] = intents
				} else if generation == l.scannedGenerations[key] {
					idleKeys = append(idleKeys, key.Encode())
				}
			}
			return len(keys) == maxStepFiles
		})
	}
	l.scannedGenerations = generations
	return abandoned, idleKeys, err
}
