package peer

import (
	"time"

	"github.com/blindfs/blindfs/internal/base/timing"
)

const (
	// MaxLANUploadAge is how long a client on a LAN waits for an Upload.
	MaxLANUploadAge = 4 * timing.ProbeInterval
	// maxWANUploadAge is how long the server of a client on a WAN may claim to be receiving, beyond what recent requests explain.
	maxWANUploadAge = timing.CallTimeout / 6
	// maxUploadSilence is how long, beyond a round trip, the server may send nothing at all.
	maxUploadSilence = 3 * timing.ProbeInterval
	// maxUploadHold is how long it may hold a request that has arrived, unless the upload took longer.
	maxUploadHold = 2 * timing.ProbeInterval
	// maxLinkSilence is how long the server may be silent while samples fail too. It outlasts the silence that ends its
	// connection, after which the caller sends one request again instead of copies.
	maxLinkSilence = (failureTicks+transitTicks+maxCongestionTicks)*timing.Tick + timing.TransferPause

	// SampleSize is two TLS records. A server reports progress once per record, so one that gets an equal share of
	// the link does so before a sample has arrived.
	SampleSize = 32 << 10
	// SampleTimeout is the timeout of a sample.
	SampleTimeout = maxWANUploadAge
)

// UploadAction is the result of Upload.RecordInterval.
type UploadAction int

const (
	// ContinueUpload asks for another interval.
	ContinueUpload UploadAction = iota
	// SendSample also asks for a request of SampleSize bytes to another server, and for Upload.RecordSample.
	SendSample
	// SendCopies ends the Upload: the server is late, and the link does not explain that.
	SendCopies
)

// Upload decides, sooner than Status.Unresponsive, when a request that went to one server is due to be copied to others.
// A fixed timeout cannot tell a hung server from a slow link, but a live server reports progress during the upload,
// and answers a later ping only when the request has arrived. Time is counted in intervals, so that the suspension of
// a client does not count against the server.
type Upload struct {
	sendTime time.Time
	// copySize is the total size of the copies, or 0 if they are too cheap to justify a sample.
	copySize      int
	receivedBytes int64
	hasArrived    bool

	age, silence, holdDuration time.Duration

	// A request cannot be canceled once it is queued, so copies that merely share a slow link with the original would
	// multiply its duration. No Rate is known during a first transfer, so a sample measures it.
	// isSampling lasts until the first use of the result.
	isSampling, hasNewSample, hasSampleFailed bool
	// sampleDuration is what the last sample took beyond a round trip. It is valid until age reaches sampleExpiryAge.
	sampleDuration, sampleExpiryAge time.Duration
}

// NewUpload takes the server's status when the request is sent. copySize is the total size of the copies, or 0 if they are cheap.
func NewUpload(now time.Time, status Status, copySize int) Upload {
	return Upload{sendTime: now, copySize: copySize, receivedBytes: status.ReceivedBytes}
}

// RecordInterval advances the Upload by timing.ProbeInterval. The caller pings the server after each. slowThreshold
// is that of the request's Latency.
func (u *Upload) RecordInterval(status Status, isWAN bool, slowThreshold time.Duration) UploadAction {
	u.age += timing.ProbeInterval
	if u.silence += timing.ProbeInterval; status.ReceivedBytes != u.receivedBytes {
		u.silence = 0
	}
	if u.hasArrived {
		u.holdDuration += timing.ProbeInterval
	}
	u.receivedBytes, u.hasArrived = status.ReceivedBytes, status.HasReceived(u.sendTime)
	maxAge := MaxLANUploadAge
	if isWAN {
		maxAge = maxWANUploadAge + slowThreshold
	}
	isLate := u.silence >= maxUploadSilence+status.RoundTrip || u.age >= maxAge
	if isLate && u.hasNewSample {
		u.isSampling, u.hasNewSample, u.sampleExpiryAge = false, false, max(2*u.age, maxWANUploadAge)
	}
	switch {
	case u.holdDuration >= max(maxUploadHold, u.age-u.holdDuration), isLate && u.copySize == 0:
		return SendCopies
	case u.copySize == 0 || u.isSampling:
	case (isLate || u.silence >= maxUploadSilence) && u.age >= u.sampleExpiryAge: // Its result is due together with the server's pong.
		u.isSampling = true
		return SendSample
	case isLate && !u.isExplainedBySample(u.silence-status.RoundTrip):
		return SendCopies
	}
	return ContinueUpload
}

// GetAge returns the sum of the recorded intervals.
func (u *Upload) GetAge() time.Duration { return u.age }

// RecordSample takes the time that a sample took beyond a round trip.
func (u *Upload) RecordSample(duration time.Duration, hasFailed bool) {
	u.hasNewSample, u.sampleDuration, u.hasSampleFailed = true, max(duration, 0), hasFailed
}

func (u *Upload) isExplainedBySample(silence time.Duration) bool {
	if u.hasSampleFailed && silence < maxLinkSilence { // The copies would probably fail too.
		return true
	}
	copyDuration := u.sampleDuration * time.Duration(u.copySize/SampleSize)
	maxSilence := maxUploadSilence + min(8*u.sampleDuration, timing.TransferPause+2*u.sampleDuration)
	return silence < maxSilence && u.age < max(maxWANUploadAge, copyDuration)
}
