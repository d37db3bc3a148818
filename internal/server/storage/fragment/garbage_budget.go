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
	// targetDiskRatio must hold while the puts of the last reclaimInterval are below a third of the plaintext. Extra garbage
	// starts above heavyPutRatio and ends below boundedPutRatio, which leaves room for headers.
	heavyPutRatio   = 0.39
	boundedPutRatio = 0.36
	// extraDecayTime is the time constant with which the extra garbage follows a falling rate. Otherwise a stall would
	// start copies and deletions of files, which prolong the stall. See journal/storage-feedback.md.
	extraDecayTime = time.Minute
	// compactionRetryDelay is long because each attempt on a damaged segment can scan the whole index.
	compactionRetryDelay = 10 * time.Minute
)

// reclaimer is the state that reclaimLock guards.
type reclaimer struct {
	putBytes    int64 // space.putBytes at the previous round
	recentBytes int64 // put per reclaimInterval
	roundTime   time.Time
	interval    time.Duration // from the start of the previous round to that of the next
	// samples has the rounds of the last reclaimInterval, after the one before them.
	samples []putSample
	// extraBytes is the garbage that is tolerated beyond targetDiskRatio.
	extraBytes int64
	// activeSegment has been the active segment since the round at activeTime.
	activeSegment uint64
	activeTime    time.Time
	// retryTimes has the next compaction time of the segments that damaged blocks kept from being emptied.
	retryTimes map[uint64]time.Time
}

type putSample struct {
	time     time.Time
	putBytes int64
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
	r.samples = append(r.samples, putSample{r.roundTime, putBytes})
	for len(r.samples) > 1 && r.roundTime.Sub(r.samples[1].time) >= reclaimInterval {
		r.samples = r.samples[1:]
	}
	r.extraBytes = int64(float64(r.extraBytes) * max(1-elapsed.Seconds()/extraDecayTime.Seconds(), 0))
}

// getIntervalBytes returns the bytes that were put in the last reclaimInterval.
func (r *reclaimer) getIntervalBytes() int64 {
	first, start := r.samples[0], r.roundTime.Add(-reclaimInterval)
	if first.time.Before(start) {
		second := r.samples[1]
		first.putBytes += int64(float64(second.putBytes-first.putBytes) * start.Sub(first.time).Seconds() / second.time.Sub(first.time).Seconds())
	}
	return r.putBytes - first.putBytes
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
	// The extra garbage is the puts of one reclaimInterval. Recent blocks are the likeliest to be superseded, so it saves much copying.
	switch putBytes := r.getIntervalBytes(); {
	case float64(putBytes) <= boundedPutRatio*float64(plaintextBytes):
		r.extraBytes = 0
	case r.extraBytes > 0 || float64(putBytes) > heavyPutRatio*float64(plaintextBytes):
		r.extraBytes = max(r.extraBytes, putBytes)
	}
	r.interval = reclaimInterval
	// Extra garbage keeps the rounds short, so that they notice the end of the load.
	if roundBytes, putBytes := usedBytes/roundDivisor+r.extraBytes/4, max(r.recentBytes, r.extraBytes); putBytes > roundBytes {
		r.interval = max(time.Duration(float64(reclaimInterval)*float64(roundBytes)/float64(putBytes)), minReclaimInterval)
	}
	requiredBytes := usedBytes + otherBytes + usedBytes/copyDivisor + r.estimatePutBytes(r.interval) - r.extraBytes/4
	return max(int64(targetDiskRatio*float64(plaintextBytes))-requiredBytes, usedBytes/minGarbageDivisor) + r.extraBytes
}

// GetSupersededLimit returns how many of a store's liveBytes may wait longer than MinDeletionDelay for their deletion. They
// take their space from the tolerated garbage, and compaction copies them.
func GetSupersededLimit(liveBytes int64) int64 { return max(liveBytes/64, 16<<20) }
