package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPanicOfRequestIsNotRecovered(t *testing.T) {
	require.PanicsWithValue(t, "defect", func() { buildMountOptions(Options{}).PanicHandler("defect") })
}
