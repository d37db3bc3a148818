package mirror_test

// Switches that are interrupted after their fence, and what operators do meanwhile.

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// startSwitch returns while a switch from east waits for the read leases, after its last copy.
func (p *pair) startSwitch(ctx context.Context) <-chan error {
	primary, standby, result := p.dialOperator(p.east), p.dial(p.west), make(chan error, 1)
	go func() {
		_, err := mirror.Switch(ctx, primary, standby, mirror.Options{})
		result <- err
	}()
	p.waitUntil("the primary is fenced", func() bool { return p.getSite(p.east).Role == wire.Site_FENCED })
	time.Sleep(wire.ReadLeaseDuration / 2)
	return result
}

// promoteFenced also confirms every volume.
func (p *pair) promoteFenced(c *simcluster.Cluster) {
	require.NoError(p.t, mirror.PromoteFenced(p.t.Context(), p.dialOperator(c)))
	p.confirm(c, "")
}

func TestWaitingSwitchLeavesReturnedPrimaryInService(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		result := p.startSwitch(t.Context())
		p.west.CrashAll()
		p.promoteFenced(p.east)
		startAll(p.west)
		require.ErrorContains(t, <-result, "has returned to service")
		require.Equal(t, wire.Site_STANDBY, p.getSite(p.west).Role)
		require.NoError(t, p.openDefault(p.east).WriteFile(t.Context(), "/brief", []byte("new"), 0o644))
		expected := readTree(t, p.openDefault(p.east))
		p.switchSites(p.east, p.west)
		require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
	})
}

func TestWaitingSwitchPromotesNoStandbyOfLostPrimary(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		_, bob := p.east.AddMember(p.dial(p.east), simcluster.VolumeName, "bob", wire.Role_WRITER)
		result := p.startSwitch(t.Context())
		p.west.CrashAll()
		p.promoteFenced(p.east)
		require.NoError(t, p.dial(p.east).Revoke(t.Context(), simcluster.VolumeName, "bob", ""))
		p.east.CrashAll()
		startAll(p.west)
		require.ErrorIs(t, <-result, errcode.Unavailable)
		_, err := mirror.Promote(t.Context(), p.dialOperator(p.west))
		require.NoError(t, err)
		require.ErrorContains(t, p.openAs(p.west, bob), "mirror confirm")
	})
}

func TestSwitchFailsIfPrimaryReturnsDuringPromotion(t *testing.T) {
	for name, expectedRole := range map[string]wire.Site_Role{"at its beginning": wire.Site_PROMOTING, "at its end": wire.Site_FENCED} {
		t.Run(name, func(t *testing.T) {
			var returnPrimary atomic.Pointer[func()]
			observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
				command, _ := request.(*wire.SiteCommand)
				if command.GetBeginPromotion() && expectedRole == wire.Site_PROMOTING || command.GetFinishPromotion() != 0 {
					if run := returnPrimary.Swap(nil); run != nil {
						(*run)()
					}
				}
			}
			runSmallPair(t, simcluster.Options{Observe: observe}, func(t *testing.T, p *pair) {
				operator := p.dialOperator(p.east)
				returnPrimary.Store(new(func() { assert.NoError(t, mirror.PromoteFenced(t.Context(), operator)) }))
				require.ErrorContains(t, p.trySwitch(p.east, p.west, mirror.Options{}), "has returned to service")
				time.Sleep(5 * time.Second)
				require.Equal(t, expectedRole, p.getSite(p.west).Role)
			})
		})
	}
}

func TestSwitchFencesNoPrimaryThatReturnsDuringLastCopy(t *testing.T) {
	t.Run("attached", func(t *testing.T) { testReturnDuringLastCopy(t, false) })
	t.Run("detached", func(t *testing.T) { testReturnDuringLastCopy(t, true) })
}

func testReturnDuringLastCopy(t *testing.T, detachesStandby bool) {
	var isFenced atomic.Bool
	var returnPrimary atomic.Pointer[func()]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		command, _ := request.(*wire.SiteCommand)
		if _, isFence := command.GetCommand().(*wire.SiteCommand_Fence); isFence {
			isFenced.Store(true)
		} else if _, isCopy := request.(*wire.ReadCatalogRequest); isCopy && isFenced.Load() {
			if run := returnPrimary.Swap(nil); run != nil {
				(*run)()
			}
		}
	}
	runSmallPair(t, simcluster.Options{Observe: observe}, func(t *testing.T, p *pair) {
		operator := p.dialOperator(p.east)
		returnPrimary.Store(new(func() {
			if assert.NoError(t, mirror.PromoteFenced(t.Context(), operator)) && detachesStandby {
				assert.NoError(t, mirror.Detach(t.Context(), operator))
			}
		}))
		require.ErrorContains(t, p.trySwitch(p.east, p.west, mirror.Options{}), "has returned to service")
		site := p.getSite(p.east)
		require.Equal(t, wire.Site_PRIMARY, site.Role)
		if detachesStandby {
			knownbug.ExpectFailure(t, "switch6", func(t require.TestingT) { require.Zero(t, site.PeerId) })
		}
		p.switchSites(p.east, p.west)
	})
}

// runAfterInterruptedSwitch calls test with the tree of east, which is fenced, while west has standbyRole.
func runAfterInterruptedSwitch(t *testing.T, standbyRole wire.Site_Role, test func(t *testing.T, p *pair, expected map[string]string)) {
	var interrupt atomic.Pointer[context.CancelFunc]
	observe := func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
		if command, _ := request.(*wire.SiteCommand); command.GetBeginPromotion() && standbyRole == wire.Site_STANDBY || command.GetFinishPromotion() != 0 {
			if cancel := interrupt.Swap(nil); cancel != nil {
				command.Command = nil
				(*cancel)()
			}
		}
	}
	runSmallPair(t, simcluster.Options{Observe: observe}, func(t *testing.T, p *pair) {
		volume := p.openDefault(p.east)
		require.NoError(t, volume.WriteFile(t.Context(), "/brief", []byte("old"), 0o644))
		expected := readTree(t, volume)
		ctx, cancel := context.WithCancel(t.Context())
		interrupt.Store(&cancel)
		_, err := mirror.Switch(ctx, p.dialOperator(p.east), p.dial(p.west), mirror.Options{})
		require.Error(t, err)
		require.Equal(t, standbyRole, p.getSite(p.west).Role)
		test(t, p, expected)
	})
}

func TestRepeatedSwitchCopiesLostBlocksAgain(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runAfterInterruptedSwitch(t, wire.Site_STANDBY, func(t *testing.T, p *pair, expected map[string]string) {
		eraseStorage(p.west)
		p.switchSites(p.east, p.west)
		require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
		p.checkBlocks(p.west)
	})
}

func TestRepeatedSwitchRefusesStandbyThatLacksBlocks(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, role := range []wire.Site_Role{wire.Site_STANDBY, wire.Site_PROMOTING} {
		t.Run(role.String(), func(t *testing.T) {
			runAfterInterruptedSwitch(t, role, func(t *testing.T, p *pair, _ map[string]string) {
				eraseStorage(p.east)
				eraseStorage(p.west)
				require.ErrorContains(t, p.trySwitch(p.east, p.west, mirror.Options{}), "is known to have every block")
				require.Equal(t, role, p.getSite(p.west).Role)
				require.NoError(t, p.trySwitch(p.east, p.west, mirror.Options{AllowsDifferences: true}))
			})
		})
	}
}

func TestRefusalOfHalfPromotedStandbyNamesWorkingSteps(t *testing.T) {
	runAfterInterruptedSwitch(t, wire.Site_PROMOTING, func(t *testing.T, p *pair, _ map[string]string) {
		ctx := t.Context()
		p.promoteFenced(p.east)
		require.ErrorContains(t, mirror.Run(ctx, p.dialOperator(p.east), p.dial(p.west), mirror.Options{}), "has begun a promotion")
		refusal := p.trySwitch(p.east, p.west, mirror.Options{})
		knownbug.ExpectFailure(t, "switch3", func(t require.TestingT) { require.NoError(t, refusal) })
		require.ErrorContains(t, refusal, "has begun a promotion")
		volume := p.openDefault(p.east)
		require.NoError(t, volume.WriteFile(ctx, "/brief", []byte("new"), 0o644))
		expected := readTree(t, volume)

		_, err := mirror.Promote(ctx, p.dialOperator(p.west))
		require.NoError(t, err)
		p.waitUntil("the primary is fenced", func() bool { return p.getSite(p.east).Role == wire.Site_FENCED })
		p.promoteFenced(p.east)
		p.switchSites(p.east, p.west)
		require.Equal(t, expected, readTree(t, p.openDefault(p.west)))
	})
}

// runWithFencedRivals calls test once both sites were promoted, and are fenced in one epoch.
func runWithFencedRivals(t *testing.T, test func(t *testing.T, p *pair)) {
	runAfterInterruptedSwitch(t, wire.Site_STANDBY, func(t *testing.T, p *pair, _ map[string]string) {
		p.promoteFenced(p.east)
		_, err := mirror.Promote(t.Context(), p.dialOperator(p.west))
		require.NoError(t, err)
		p.waitUntilBothFenced()
		test(t, p)
	})
}

func (p *pair) waitUntilBothFenced() {
	p.waitUntil("both sites are fenced", func() bool {
		return p.getSite(p.east).Role == wire.Site_FENCED && p.getSite(p.west).Role == wire.Site_FENCED
	})
}

func TestLaterPromotionOfFencedRivalFencesEarlierOne(t *testing.T) {
	runWithFencedRivals(t, func(t *testing.T, p *pair) {
		p.promoteFenced(p.east)
		time.Sleep(5 * time.Second)
		p.east.CrashAll()
		p.promoteFenced(p.west)
		startAll(p.east)
		p.requireRefusal(p.dial(p.east))
		time.Sleep(5 * time.Second)
		require.NoError(t, p.openDefault(p.west).WriteFile(t.Context(), "/brief", []byte("west"), 0o644))
	})
}

func TestPrimariesOfOneEpochAreFencedUntilOperatorChooses(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runWithFencedRivals(t, func(t *testing.T, p *pair) {
		ctx := t.Context()
		p.east.Net.Partition(listHosts(p.east), listHosts(p.west))
		trees := map[*simcluster.Cluster]map[string]string{}
		for index, c := range []*simcluster.Cluster{p.east, p.west} {
			p.promoteFenced(c)
			volume := p.openDefault(c)
			require.NoError(t, volume.WriteFile(ctx, "/brief", []byte{byte(index)}, 0o644))
			trees[c] = readTree(t, volume)
		}
		require.Equal(t, p.getSite(p.east).Epoch, p.getSite(p.west).Epoch)
		p.east.Net.Heal()
		p.waitUntilBothFenced()

		p.promoteFenced(p.west)
		require.Equal(t, trees[p.west], readTree(t, p.openDefault(p.west)))
		options := mirror.Options{BackupDirectory: t.TempDir()}
		require.NoError(t, p.trySwitch(p.west, p.east, options))
		require.Equal(t, trees[p.west], readTree(t, p.openDefault(p.east)))
		backups, err := os.ReadDir(options.BackupDirectory)
		require.NoError(t, err)
		require.Len(t, backups, 1, "west lacks the key of east's confirmation")
	})
}
