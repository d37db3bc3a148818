package fragment

import (
	"maps"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/format"
)

// Every byte of garbage that may stay saves copying, so the budget takes all the disk use that is allowed.
// See journal/steady-garbage.md and journal/write-amplification.md.
const (
	// targetDiskRatio is the peak size of all files over the plaintext of the referenced blocks. The limit is 1.5.
	targetDiskRatio = 1.47
	// minGarbageDivisor sets the garbage that is tolerated under any load. Less would multiply the copying.
	minGarbageDivisor = 10
	// The puts between two rounds are about 1/roundDivisor of the used bytes, within the limits of the interval.
	roundDivisor       = 64
	minReclaimInterval = 500 * time.Millisecond
	// copyDivisor sets the copying of one round, as a fraction of the used bytes.
	copyDivisor = 32
	// ratePeriod is the least time over which the rate of puts is averaged.
	ratePeriod = 2 * time.Second
	// supersededLifetime is how long a server takes to delete a superseded block, which is live until then.
	supersededLifetime = 5500 * time.Millisecond
	// MinDeletionDelay replaces the server's delay beyond GetSupersededLimit. The feeds and their polling add deletionLag.
	MinDeletionDelay = 500 * time.Millisecond
	deletionLag      = 750 * time.Millisecond
	// targetDiskRatio holds while the puts of one reclaimInterval are below maxBoundedPutRatio of the plaintext: a third, with
	// room for headers and noise. Each further byte allows overloadFactor bytes of garbage, so the copying falls as the load rises.
	maxBoundedPutRatio = 0.38
	overloadFactor     = 4
	// compactionRetryDelay is long because each attempt on a damaged segment can scan the whole index.
	compactionRetryDelay = 10 * time.Minute
)

// reclaimer is the state that reclaimLock guards.
type reclaimer struct {
	putBytes    int64 // space.putBytes at the previous round
	recentBytes int64 // put per reclaimInterval
	roundTime   time.Time
	interval    time.Duration // from the start of the previous round to that of the next
	// extraBytes is the garbage that is tolerated beyond targetDiskRatio.
	extraBytes int64
	// activeSegment has been the active segment since the round at activeTime.
	activeSegment uint64
	activeTime    time.Time
	// retryTimes has the next compaction time of the segments that damaged blocks kept from being emptied.
	retryTimes map[uint64]time.Time
}

func (r *reclaimer) postponeCompaction(segment uint64) {
	if r.retryTimes == nil {
		r.retryTimes = map[uint64]time.Time{}
	}
	maps.DeleteFunc(r.retryTimes, func(segment uint64, _ time.Time) bool { return !r.isPostponed(segment) })
	r.retryTimes[segment] = time.Now().Add(compactionRetryDelay)
}

func (r *reclaimer) isPostponed(segment uint64) bool { return time.Now().Before(r.retryTimes[segment]) }

// measureActiveAge returns the time since the first round in which segment was the active one.
func (r *reclaimer) measureActiveAge(segment uint64) time.Duration {
	if segment != r.activeSegment {
		r.activeSegment, r.activeTime = segment, time.Now()
	}
	return time.Since(r.activeTime)
}

func (r *reclaimer) updatePutRate(putBytes int64) {
	elapsed := time.Since(r.roundTime)
	period := max(elapsed, ratePeriod)
	r.recentBytes = int64(float64(r.recentBytes)*max(1-elapsed.Seconds()/period.Seconds(), 0) +
		float64(putBytes-r.putBytes)*max(reclaimInterval.Seconds()/period.Seconds(), 1))
	r.putBytes, r.roundTime = putBytes, time.Now()
}

// estimatePutBytes returns the bytes that are put during period at the recent rate.
func (r *reclaimer) estimatePutBytes(period time.Duration) int64 {
	return int64(float64(r.recentBytes) * period.Seconds() / reclaimInterval.Seconds())
}

// planRound sets the interval until the next round, and returns the garbage that this one may leave.
// usedBytes is the log space of the liveBytes of sealed blocks, and otherBytes is the size of the files outside the log.
func (r *reclaimer) planRound(liveBytes, usedBytes, otherBytes int64) (toleratedBytes int64) {
	supersededBytes := min(r.estimatePutBytes(supersededLifetime), max(GetSupersededLimit(liveBytes), r.estimatePutBytes(MinDeletionDelay))+r.estimatePutBytes(deletionLag))
	plaintextBytes := max(liveBytes-supersededBytes, 0) / format.SealedBlockSize * format.BlockSize
	// The extra garbage is at most the puts of one reclaimInterval. Recent blocks are the likeliest to be superseded, so it saves much copying.
	r.extraBytes = min(max(r.recentBytes-int64(maxBoundedPutRatio*float64(plaintextBytes)), 0)*overloadFactor, r.recentBytes)
	r.interval = reclaimInterval
	if roundBytes := usedBytes/roundDivisor + r.extraBytes/4; r.recentBytes > roundBytes {
		r.interval = max(time.Duration(float64(reclaimInterval)*float64(roundBytes)/float64(r.recentBytes)), minReclaimInterval)
	}
	requiredBytes := usedBytes + otherBytes + usedBytes/copyDivisor + r.estimatePutBytes(r.interval) - r.extraBytes/4
	return max(int64(targetDiskRatio*float64(plaintextBytes))-requiredBytes, usedBytes/minGarbageDivisor) + r.extraBytes
}

// GetSupersededLimit returns how many of a store's liveBytes may wait longer than MinDeletionDelay for their deletion. They
// take their space from the tolerated garbage, and compaction copies them.
func GetSupersededLimit(liveBytes int64) int64 { return max(liveBytes/64, 16<<20) }
