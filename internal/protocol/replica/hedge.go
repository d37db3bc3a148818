package replica

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// readAttempt is the request to one replica.
type readAttempt struct {
	server   *wire.StorageServer
	rank     int
	sendTime time.Time
	// priorBytes is the server's ReceivedBytes at the start of the read.
	priorBytes int64
	// err is nil while the request is unsent or in flight.
	err error
	// rejected is set if the replica returned data and err is the reason that it was not accepted.
	rejected bool
}

// readHedged asks each replica at most once: the next one when the last has failed or is late. After a
// failure, isIncomplete reports whether some replica answered that it lacks a block.
func (r *reader) readHedged(ctx context.Context, request *wire.GetRequest, verify func([]byte) error) (isIncomplete bool, err error) {
	type result struct {
		index    int
		response *wire.GetResponse
		err      error
	}
	c, blockCount := r.client, countBlocks(request.Ranges)
	attempts := c.rankReplicas(r.location, r.rotation)
	results := make(chan result, len(attempts))
	hedgeDelay := c.getHedgeDelay(blockCount)
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	isLarge, missingCount := blockCount >= largePutBlocks, 0
	for sentCount := 0; ctx.Err() == nil; {
		isWaiting := isLarge && sentCount < len(attempts) && c.isHedgeRedundant(attempts, sentCount)
		if index := sentCount; index < len(attempts) && !isWaiting {
			sentCount++
			attempts[index].sendTime = time.Now()
			wire.Get.StartTimed(c.pool, attempts[index].server.Address, request, retry.GetAttemptTimeout(ctx), func(response *wire.GetResponse, err error) {
				results <- result{index, response, err}
			})
		} else if !isWaiting && len(results) == 0 && r.abandonAttempts(attempts) {
			break
		}
		select {
		case result := <-results:
			attempt := &attempts[result.index]
			latency := time.Since(attempt.sendTime)
			if attempt.err = result.err; result.err == nil {
				attempt.err = checkBlocks(result.response.SealedBlocks, blockCount, verify)
				if attempt.rejected = attempt.err != nil; !attempt.rejected {
					c.latency.Record(latency)
					c.recordRead(blockCount, latency, attempts[:result.index])
					if isLarge && result.index+1 < sentCount && attempts[result.index+1].err == nil {
						c.recordRedundantCopy(latency)
					}
					c.reportDamage(attempts, request)
					return false, nil
				}
			}
			if errcode.GetCode(attempt.err) == errcode.DataMissing {
				if missingCount++; r.isPrediction && missingCount == quorumSize {
					return true, attempt.err
				}
			}
		case <-timer.C:
		case <-ctx.Done():
		}
		switch {
		case isWaiting:
			timer.Reset(min(hedgeDelay, pollInterval))
		case sentCount < len(attempts):
			timer.Reset(hedgeDelay)
		default:
			timer.Reset(pollInterval)
		}
	}
	return summarizeFailures(attempts)
}

func checkBlocks(sealedBlocks []byte, blockCount int, verify func([]byte) error) error {
	if expected := blockCount * format.SealedBlockSize; len(sealedBlocks) != expected {
		return errcode.New(errcode.Corrupt, "response has %d bytes, expected %d", len(sealedBlocks), expected)
	}
	return verify(sealedBlocks)
}

// abandonAttempts reports whether every request in flight is to a silent or stalled server. The read
// then starts again, since the map may have changed, or another replica may have been repaired. It marks
// the requests to silent servers as failed.
func (r *reader) abandonAttempts(attempts []readAttempt) bool {
	var silent []*readAttempt
	hasStalledRequest := false
	for index := range attempts {
		attempt := &attempts[index]
		if attempt.err != nil {
			continue
		}
		switch status := r.client.getStatus(attempt.server.Address); {
		case status.Unresponsive && time.Since(attempt.sendTime) >= pollInterval:
			silent = append(silent, attempt)
		case status.AcknowledgedTime.Sub(attempt.sendTime) >= max(r.restartDelay, r.client.GetSlowThreshold()):
			hasStalledRequest = true
		default:
			return false
		}
	}
	for _, attempt := range silent {
		attempt.err = errcode.New(errcode.Unavailable, "server is silent")
	}
	if hasStalledRequest {
		r.restartDelay *= 2
	}
	return true
}

// summarizeFailures returns a transient error if a replica that has not answered may have the blocks.
func summarizeFailures(attempts []readAttempt) (isIncomplete bool, err error) {
	var missingCount, unreachableCount, undecidedCount int
	var verifyErr, refusal error
	states := make([]string, len(attempts))
	for index, attempt := range attempts {
		states[index] = fmt.Sprintf("%s: %v", attempt.server.Name, attempt.err)
		switch code := errcode.GetCode(attempt.err); {
		case attempt.rejected && code != errcode.Corrupt:
			verifyErr = attempt.err
		case attempt.rejected:
			refusal = errcode.Corrupt
		case code == errcode.Closed:
			return false, attempt.err
		case code == errcode.Corrupt:
			isIncomplete, refusal = true, errcode.Corrupt
		case code == errcode.DataMissing:
			isIncomplete = true
			missingCount++
		case isUnreachable(attempt.err):
			unreachableCount++
		case attempt.err == nil:
			states[index] = attempt.server.Name + ": no answer"
			if attempt.server.Down { // With a hung disk, it still answers pings.
				unreachableCount++
			} else {
				undecidedCount++
			}
		case retry.IsTransient(attempt.err) || code == errcode.StalePlacement:
			undecidedCount++
		case refusal == nil:
			refusal = code
		}
	}
	summary := strings.Join(states, "; ")
	switch {
	case verifyErr != nil: // Such as StaleKeyEpoch, which the caller can fix without the other replicas.
		return isIncomplete, verifyErr
	case missingCount == len(attempts):
		return true, errcode.New(errcode.DataMissing, "%s", summary)
	case missingCount == len(attempts)-1 && unreachableCount == 1:
		return true, fmt.Errorf("%w (%w)", errcode.New(errcode.DataMissing, "%s", summary), ErrReplicaUnreachable)
	case unreachableCount+undecidedCount > 0:
		return isIncomplete, errcode.New(errcode.Unavailable, "%s", summary)
	}
	return isIncomplete, errcode.New(errcode.GetCode(refusal), "%s", summary)
}

// reportDamage is best effort: the next reader of an unrepaired copy reports it again.
func (c *Client) reportDamage(attempts []readAttempt, request *wire.GetRequest) {
	for _, attempt := range attempts {
		if !attempt.rejected {
			continue
		}
		for _, blocks := range request.Ranges {
			_ = wire.ReportDamage.Send(c.pool, attempt.server.Address, &wire.ReportDamageRequest{Range: blocks})
		}
	}
}
