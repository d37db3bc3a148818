package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDuplicatePongIsNoRoundTripSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClientConn(NewPool(nil), endpoint{}, nil)
		timestamp := c.getTimestamp()
		c.recordPong(timestamp)
		time.Sleep(4 * time.Second)
		c.recordPong(timestamp)
		require.Zero(t, c.getStatus().RoundTrip)
	})
}
