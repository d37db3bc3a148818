package chaos

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/verify/history"
)

// maxRaceOffset spreads racing calls over a few round trips, so that one lands between the steps of another.
const maxRaceOffset = 10 * time.Millisecond

// entryNames are the entries of each group.
var entryNames = []string{"a", "b", "c"}

// frontEndClient makes the calls of one client of a mount, a WebDAV server or an SMB server.
type frontEndClient interface {
	// callEntries records an operation on a group of entries, unless the protocol lacks it.
	callEntries(operation history.Operation)
	// callFiles records one burst of calls on contents.
	callFiles(now time.Time)
	// callExtended records one burst of the calls that LoadOptions.IsExtended adds.
	callExtended(now time.Time)
	closeFiles()
}

// runFrontEndClient runs bursts until ctx ends. Mutations through a front end return nothing that orders
// them, so only the first client of each process mutates; see package history. The others observe.
func (w *worker) runFrontEndClient(ctx context.Context, client frontEndClient) error {
	defer client.closeFiles()
	for waitForBurst(ctx) == nil && w.recorder.Err() == nil {
		now := time.Now()
		if burst := now.UnixNano() / int64(burstInterval); burst%2 == 0 {
			client.callFiles(now)
		} else if w.isMutator() {
			w.raceOnEntries(client, w.getRoundName("entries", now, edgeFileLifetime), uint64(burst))
		}
		if w.options.IsExtended && w.isMutator() {
			client.callExtended(now)
		}
	}
	return w.recorder.Err()
}

func (w *worker) isMutator() bool { return w.index%w.options.ClientCount == 0 }

// raceOnEntries makes the same rename or exchange as every other process does in this burst, and then a
// mutation of its own. A lookup follows each.
func (w *worker) raceOnEntries(client frontEndClient, group string, burst uint64) {
	mutateEntries := func(random *rand.Rand, kinds ...history.Kind) {
		order := random.Perm(len(entryNames))
		operation := history.Operation{File: group, Kind: kinds[random.IntN(len(kinds))], Entry: entryNames[order[0]]}
		if operation.Kind == history.Publish {
			operation.Data = w.newUniquePayload(1) // The history identifies the file of an SMB handle by its contents.
		} else if operation.Kind != history.Remove {
			operation.Target = entryNames[order[1]]
		}
		w.sleepRaceOffset()
		client.callEntries(operation)
		client.callEntries(history.Operation{File: group, Kind: history.Lookup, Entry: operation.Entry})
	}
	mutateEntries(rand.New(rand.NewPCG(burst, 0)), history.Rename, history.Exchange)
	mutateEntries(w.random, history.Publish, history.Publish, history.Publish, history.Publish, history.Rename, history.Remove)
}

func (w *worker) sleepRaceOffset() { time.Sleep(time.Duration(w.random.Int64N(int64(maxRaceOffset)))) }

// getEntryName returns the name in the root directory of an entry of group.
func getEntryName(group, entry string) string { return group + "-" + entry }

// getTemporaryName returns the source of a publishing rename. No later call reuses it, because a rename with an unknown
// outcome could then publish that call's contents.
func getTemporaryName(publish *history.Operation) string {
	return getEntryName(publish.File, hex.EncodeToString(publish.Data))
}

// recordFrontEndCall records call. An error number or an HTTP status does not tell whether a mutation may
// still take effect, so every error but a refusal has an unknown outcome.
func (w *worker) recordFrontEndCall(operation history.Operation, call func(*history.Operation) error) error {
	operation.Client = w.name
	return w.recorder.Record(operation, func(operation *history.Operation) error {
		switch err := call(operation); {
		case operation.Kind.IsOnEntries() && errors.Is(err, fs.ErrNotExist):
			operation.IsMissing = true
			return nil
		case err == nil || errors.Is(err, history.ErrRefused):
			return err
		default:
			return fmt.Errorf("%w: %w", errcode.OutcomeUnknown, err)
		}
	})
}
