package mirror

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// maxAttempts bounds the attempts of a step of a promotion.
const maxAttempts = 5

// errPrimaryReturned means that the primary was promoted during a switch. Its epoch then exceeds the one that the switch starts.
var errPrimaryReturned error = errcode.New(errcode.InvalidArgument, "the switch has failed, because the primary has returned to service after its fence")

// retryStep repeats step after a transient failure.
func retryStep(ctx context.Context, step func() error) (err error) {
	for attempt := 1; ; attempt++ {
		if err = step(); err == nil || isPermanent(err) || attempt == maxAttempts || periodic.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

// Promote makes a standby the primary, and returns its volumes as they were before. It removes those without a checkpoint.
// After a failure, another call continues.
func Promote(ctx context.Context, standby *client.Client) (volumes []*wire.MirroredVolume, err error) {
	site, err := GetSite(ctx, standby)
	switch {
	case err != nil:
		return nil, err
	case site.Role == wire.Site_PRIMARY:
		return nil, errcode.New(errcode.InvalidArgument, "the cluster is a primary already")
	case site.Role == wire.Site_FENCED:
		return nil, errcode.New(errcode.InvalidArgument, "the cluster is a fenced former primary; if its successor is lost, add --fenced")
	}
	return promoteStandby(ctx, standby, site, nil)
}

// promoteStandby is planned if fenced, the primary, is not nil. Any call can outlast an outage of the standby, during which an operator
// may return the primary to service. So each change of the standby's role directly follows a check of the primary.
func promoteStandby(ctx context.Context, standby *client.Client, site *wire.Site, fenced *client.Client) (volumes []*wire.MirroredVolume, err error) {
	epoch, isPlanned := site.GetNextEpoch(), fenced != nil
	changeRole := func(command *wire.SiteCommand) (*wire.SiteResponse, error) {
		if isPlanned {
			primary, err := GetSite(ctx, fenced)
			if err != nil {
				return nil, fmt.Errorf("primary: %w; if it is lost, run 'blindfs mirror promote' in the standby", err)
			}
			if primary.Epoch > epoch {
				return nil, errPrimaryReturned
			}
		}
		return changeSite(ctx, standby, command)
	}
	err = retryStep(ctx, func() error {
		if site, err := GetSite(ctx, standby); err != nil || site.Role == wire.Site_PRIMARY && site.Epoch == epoch {
			return err
		}
		sessionID, err := standby.GetSessionID(ctx)
		var begun *wire.SiteResponse
		if err == nil {
			begun, err = changeRole(&wire.SiteCommand{Session: sessionID, Command: &wire.SiteCommand_BeginPromotion{BeginPromotion: isPlanned}})
		}
		if err == nil {
			volumes, err = ListVolumes(ctx, standby)
		}
		if err == nil && !begun.Site.HasOwnCatalog { // Otherwise no round has begun, and the files are whole.
			err = rollBackRounds(ctx, standby, sessionID, volumes)
		}
		if err == nil {
			_, err = changeRole(&wire.SiteCommand{Session: sessionID, Command: &wire.SiteCommand_FinishPromotion{FinishPromotion: epoch}})
			standby.DiscardSession(sessionID)
		}
		return err
	})
	return volumes, err
}

func rollBackRounds(ctx context.Context, standby *client.Client, sessionID uint64, volumes []*wire.MirroredVolume) error {
	limits := newLimits(0)
	return session.RunWithConcurrency(ctx, volumeConcurrency, volumes, func(ctx context.Context, volume *wire.MirroredVolume) error {
		checkpoint := volume.Checkpoint.GetId()
		if checkpoint == 0 || len(volume.Pending) == 0 && !volume.IsDiverged {
			return nil
		}
		r := &round{
			source: standby, standby: standby, limits: limits, logger: slog.New(slog.DiscardHandler), base: checkpoint, snapshot: checkpoint,
			target: &wire.ImportTarget{Volume: volume.Id, Session: sessionID}, mayRepeatWrites: true,
		}
		if err := r.replaceOwnChanges(ctx, volume.IsForked); err != nil {
			return fmt.Errorf("roll volume %q back to its checkpoint: %w", volume.Name, err)
		}
		return nil
	})
}

// PromoteFenced makes a fenced cluster the primary again, with all that it had. Its successor is fenced if it learns of that.
func PromoteFenced(ctx context.Context, fenced *client.Client) error {
	site, err := GetSite(ctx, fenced)
	if err != nil {
		return err
	}
	if site.Role != wire.Site_FENCED {
		return errcode.New(errcode.InvalidArgument, "the cluster is not fenced")
	}
	_, err = changeSite(ctx, fenced, &wire.SiteCommand{Command: &wire.SiteCommand_FinishPromotion{FinishPromotion: site.GetNextEpoch()}})
	return err
}

// Switch compares the clusters, fences primary, copies all that standby lacks of every volume, and promotes that. It takes over from a running mirror.
// It returns the time for which neither cluster took changes. After a failure, another call continues.
func Switch(ctx context.Context, primary, standby *client.Client, options Options) (downtime time.Duration, err error) {
	options.Volumes = nil
	m := newMirror(primary, standby, options)
	var fenceTime time.Time
	var firstSite *wire.Site // The switch fences the primary only in this epoch.
	err = retryStep(ctx, func() error {
		if firstSite == nil {
			site, err := GetSite(ctx, primary)
			if err != nil {
				return fmt.Errorf("primary: %w", err)
			}
			firstSite = site
		}
		primarySite, standbySite, err := m.getSites(ctx)
		if err != nil {
			return err
		}
		if hasBegunPromotion(primarySite, standbySite) {
			m.site, fenceTime = standbySite, cmp.Or(fenceTime, time.Now())
			if standbySite.Role == wire.Site_PROMOTING {
				return m.verifyBlocksAfterFence(ctx)
			}
			return nil
		}
		if err := m.attach(ctx, true); err != nil {
			return err
		}
		if m.site.Epoch != firstSite.Epoch {
			return errPrimaryReturned
		}
		if _, err := m.catchUp(ctx); err != nil {
			return err
		}
		verify := m.verifyStandby
		if primarySite.Role == wire.Site_FENCED {
			verify = m.verifyBlocksAfterFence
		}
		if err := verify(ctx); err != nil {
			return err
		}
		// The second pass copies only what has changed during the first.
		for range 2 {
			if _, err := m.catchUp(ctx); err != nil {
				return err
			}
		}
		if fenceTime.IsZero() {
			fenceTime = time.Now()
		}
		_, err = m.changePrimary(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_Fence{Fence: m.site.Epoch}})
		leaseEnd := time.Now().Add(wire.ReadLeaseDuration) // Until then a client can answer from its cache.
		for behindCount := 1; err == nil && behindCount > 0; {
			behindCount, err = m.catchUp(ctx)
		}
		if err == nil && m.hasFeatureLevel4() {
			err = m.copyTrashPolicies(ctx, slices.Collect(maps.Keys(m.volumes)))
		}
		if err != nil {
			return err
		}
		return periodic.Sleep(ctx, time.Until(leaseEnd))
	})
	if err != nil {
		return 0, err
	}
	epoch := m.site.Epoch
	if m.site.Role != wire.Site_PRIMARY {
		epoch = m.site.GetNextEpoch()
		if _, err := promoteStandby(ctx, standby, m.site, primary); err != nil {
			return 0, err
		}
	}
	downtime = time.Since(fenceTime)
	// It is fenced already, and the next mirror repeats this.
	learned, err := changeSite(ctx, primary, &wire.SiteCommand{PeerId: m.site.ClusterId, Command: &wire.SiteCommand_LearnEpoch{LearnEpoch: epoch}})
	if err == nil && learned.Site.Epoch > epoch {
		return 0, fmt.Errorf("%w, but the standby is promoted too; if both clusters are fenced, run 'blindfs mirror promote --fenced' in the one with the newer changes", errPrimaryReturned)
	}
	return downtime, nil
}

// hasBegunPromotion reports whether an earlier switch from primary has begun or finished the promotion of standby.
func hasBegunPromotion(primary, standby *wire.Site) bool {
	epoch := primary.Epoch
	if primary.IsPlanned { // It has not learned of the promotion.
		epoch++
	}
	isPromoted := standby.Role == wire.Site_PROMOTING || standby.Role == wire.Site_PRIMARY
	return primary.Role == wire.Site_FENCED && isPromoted && standby.IsPlanned && standby.PeerId == primary.ClusterId && standby.Epoch == epoch
}
