package fragment

import "time"

// A superseded block stays readable for some seconds, which under overwrites is most of a fragment's life. So the
// periodic checkpoint omits a fragment that Pebble has never held, if all of its blocks are about to be deleted. It
// saves the counters without that fragment too, so a crash has the effect of an early deletion.
const (
	// maxSupersededBlocks is the width of slot.supersededMask.
	maxSupersededBlocks = 16
	// maxOmissionTime ends the omission of a fragment whose deletion has been canceled.
	maxOmissionTime = 2 * supersededLifetime
)

// canBeOmitted reports whether the slot is small, confirmed and unknown to Pebble.
func (s *slot) canBeOmitted() bool {
	return s.form == formPacked && s.flags == isPresent && s.committedFlags == 0 && s.stored.last-s.stored.first < maxSupersededBlocks
}

func (s *slot) getMask(blocks Bitmap) (mask uint16) {
	for index := range blocks.And(s.stored.getBitmap()).iterateIndices() {
		mask |= 1 << (index - int(s.stored.first))
	}
	return mask
}

func (s *slot) markSuperseded(blocks Bitmap, now time.Time) {
	if s.canBeOmitted() {
		s.supersededMask, s.putTime = s.supersededMask|s.getMask(blocks), now.UnixNano()
	}
}

func (s *slot) isSuperseded(now time.Time) bool {
	return s.supersededMask != 0 && s.canBeOmitted() && s.getMask(s.live.getBitmap())&^s.supersededMask == 0 &&
		time.Duration(now.UnixNano()-s.putTime).Abs() < maxOmissionTime
}
