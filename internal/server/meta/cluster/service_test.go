package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The tests of the purge shorten the period.
func TestDefaultUndeletePeriodIsSevenDays(t *testing.T) {
	var config Config
	config.setDefaults()
	require.Equal(t, 7*24*time.Hour, config.UndeletePeriod)
}
