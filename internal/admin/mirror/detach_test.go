package mirror_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// detachAndAttach changes primary as 'mirror detach' does, and then a second mirror that waits for standby.
func (p *pair) detachAndAttach(primary *client.Client, standby *wire.Site) {
	assert.NoError(p.t, mirror.Detach(p.t.Context(), primary))
	peer := &wire.SiteCommand_Peer{Id: standby.ClusterId, Addresses: standby.Addresses}
	_, err := session.CallCluster(p.t.Context(), primary.Client, wire.ChangeSite, &wire.SiteCommand{Command: &wire.SiteCommand_AttachStandby{AttachStandby: peer}})
	assert.NoError(p.t, err)
}

func (p *pair) getSite(c *simcluster.Cluster) *wire.Site {
	operator := p.dialOperator(c)
	defer operator.Close()
	site, err := mirror.GetSite(p.t.Context(), operator)
	require.NoError(p.t, err)
	return site
}

func TestMirrorCopiesChangesAfterDetachAndSecondMirror(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.startMirror(p.east, p.west, mirror.Options{})
		p.waitUntilMirrored(p.west)
		p.detachAndAttach(p.dialOperator(p.east), p.getSite(p.west))
		time.Sleep(5 * time.Second)
		evidence := p.createEvidence(p.east, "monday")
		p.placeHold(p.dial(p.east), "monday")
		expected := readTree(t, p.openDefault(p.east))
		p.waitUntilMirrored(p.west)
		p.east.CrashAll()
		p.promote(p.west)
		require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
		p.requireHeld(p.west, "monday", evidence)
	})
}

// Each iteration delays another request of a new mirror, until the primary has been detached and attached again.
func TestDetachBetweenAnyTwoStepsOfMirror(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const requestCount = 40
	var remainingCount atomic.Int64
	var interrupt func()
	observe := func(_ *simcluster.Node, caller rpc.Peer, request rpc.Message) {
		switch request.(type) {
		case *wire.SiteCommand, *wire.GetSiteRequest, *wire.ReadCatalogRequest, *wire.ListMirroredVolumesRequest, *wire.ListChangedVolumesRequest:
			if caller.Role == rpc.RoleClient && remainingCount.Add(-1) == 0 {
				interrupt()
			}
		}
	}
	runSmallPair(t, simcluster.Options{Observe: observe}, func(t *testing.T, p *pair) {
		p.mirrorOnce(p.east, p.west)
		operator, standby, volume, interrupted := p.dialOperator(p.east), p.getSite(p.west), p.openDefault(p.east), make(chan struct{}, 1)
		interrupt = func() {
			p.detachAndAttach(operator, standby)
			interrupted <- struct{}{}
		}
		expected, standbyOperator := map[string]map[string]string{}, p.dialOperator(p.west)
		for index := range int64(requestCount) {
			name := fmt.Sprint("day", index)
			expected[name] = p.createEvidence(p.east, name)
			remainingCount.Store(index + 1)
			m := p.startMirror(p.east, p.west, mirror.Options{})
			<-interrupted
			p.waitUntilMirrored(p.west)
			writeTime := time.Now()
			require.NoError(t, volume.WriteFile(t.Context(), "/brief", []byte(name), 0o644))
			p.waitUntilMirrored(p.west)
			copies, err := mirror.ListVolumes(t.Context(), standbyOperator)
			require.NoError(t, err)
			require.Greater(t, copies[0].Checkpoint.TimeNs, writeTime.UnixNano(), "request %d", index)
			require.NoError(t, m.stop())
		}
		p.promote(p.west)
		promoted := p.openDefault(p.west)
		for name, tree := range expected {
			require.Equal(t, tree, readSnapshot(t, promoted, name))
		}
	})
}
