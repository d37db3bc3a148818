package mount

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/verify/knownbug"
)

// The first of two ordered writes follows the call, so the call's second request must not overwrite the second.
func TestOrderedWritesDoNotFallBetweenRequestsOfOneCall(t *testing.T) {
	runRequests := func(t *testing.T, isLarge bool) (lastErr error) {
		synctest.Test(t, func(t *testing.T) {
			var order writeOrder
			applyRequest := func(request writeSpan) error {
				span, err := order.beginWrite(t.Context(), request, request.mayContinue, func() {})
				if err == nil {
					order.endWrite(span, true)
				}
				return err
			}
			call, other := writerKey{1, 1}, writerKey{2, 2}
			require.NoError(t, errors.Join(
				applyRequest(writeSpan{writer: call, start: 0, end: 256, mayContinue: true, isLarge: isLarge}),
				applyRequest(writeSpan{writer: other, start: 0, end: 1}),
				applyRequest(writeSpan{writer: other, start: 256, end: 257}),
			))
			lastErr = applyRequest(writeSpan{writer: call, start: 256, end: 512, mayContinue: true})
		})
		return lastErr
	}
	require.ErrorIs(t, runRequests(t, true), errOverwritten)
	err := runRequests(t, false)
	knownbug.ExpectFailure(t, "known3", func(t require.TestingT) { require.ErrorIs(t, err, errOverwritten) })
}
