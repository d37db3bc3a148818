package mount

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A write within the call's first request follows the call, so the call's second request must not overwrite a still later one.
func TestOrderedWritesDoNotFallBetweenRequestsOfOneCall(t *testing.T) {
	within, past, distant := byteRange{0, 1}, byteRange{256, 257}, byteRange{512, 513}
	for name, test := range map[string]struct {
		writes           []byteRange
		isBarrierGranted bool
		barrierCount     int
		expected         error
	}{
		"WithinThenPast":  {writes: []byteRange{within, within, past}, barrierCount: 1, expected: errOverwritten},
		"PastThenWithin":  {writes: []byteRange{past, within}, barrierCount: 1},
		"OnlyPast":        {writes: []byteRange{distant, past}},
		"OtherBytes":      {writes: []byteRange{within, distant}, barrierCount: 1},
		"CallHasReturned": {writes: []byteRange{within, past}, isBarrierGranted: true, barrierCount: 1},
		"TooManyRanges":   {writes: append([]byteRange{within}, slices.Repeat([]byteRange{distant}, maxLaterRanges+1)...), barrierCount: 1, expected: errOverwritten},
	} {
		t.Run(name, func(t *testing.T) {
			var order writeOrder
			var barrierCount int
			applyRequest := func(request writeSpan) error {
				span, err := order.beginWrite(t.Context(), request, request.mayContinue, func() { barrierCount++ })
				if err == nil {
					order.endWrite(span, true)
				}
				return err
			}
			call, other := writerKey{1, 1}, writerKey{2, 2}
			require.NoError(t, applyRequest(writeSpan{writer: call, byteRange: byteRange{0, 256}, mayContinue: true}))
			for _, write := range test.writes {
				require.NoError(t, applyRequest(writeSpan{writer: other, byteRange: write}))
			}
			if test.isBarrierGranted {
				order.removeIdleSpans(allHandles)
			}
			require.ErrorIs(t, applyRequest(writeSpan{writer: call, byteRange: byteRange{256, 512}, mayContinue: true}), test.expected)
			require.Equal(t, test.barrierCount, barrierCount)
		})
	}
}
