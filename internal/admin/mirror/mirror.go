package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// DefaultInterval is that of Options.
	DefaultInterval = 15 * time.Second
	// pollInterval is the period at which the catalog is copied, and the changed volumes are listed.
	pollInterval = time.Second
	// releaseInterval is the period of watchCheckpoints.
	releaseInterval = 20 * time.Second
	// retryDelay follows a failed round.
	retryDelay = 2 * time.Second
	// volumeConcurrency bounds the rounds. First copies, which can take days, have as many again.
	volumeConcurrency = 64
)

// ErrPromoted means that the mirror's primary is fenced.
var ErrPromoted error = errcode.New(errcode.InvalidArgument, "the standby was promoted, and this cluster is fenced; to fail back, run the mirror with the two configurations exchanged")

// Options configures a mirror. The zero value is valid.
type Options struct {
	// Volumes, unless it is empty, names the only volumes whose files are copied.
	Volumes []string
	// Interval is the least time between two rounds of a volume.
	Interval time.Duration
	// BytesPerSecond limits the blocks that are copied, unless it is 0.
	BytesPerSecond int64
	// BackupDirectory gets, at a failback, the unmirrored states that no snapshot can keep.
	BackupDirectory string
	// AllowsDifferences makes a switch log what the standby lacks, and go on.
	AllowsDifferences bool
	Logger            *slog.Logger
}

type mirror struct {
	primary, standby *client.Client
	options          Options
	limits           *limits
	// session owns the standby, whose site it was then. Both change only while no round runs.
	session uint64
	site    *wire.Site
	catalog catalog

	// roundSlots and firstCopySlots bound the running rounds.
	roundSlots, firstCopySlots *semaphore.Weighted
	rounds                     sync.WaitGroup

	// mutex guards the maps and their volumes.
	mutex   sync.Mutex
	volumes map[uint64]*volume
	// behind has the volumes that may differ from their checkpoints.
	behind map[uint64]*volume
	// hasNewPolicy has the volumes whose trash policies may differ.
	hasNewPolicy map[uint64]bool
}

type volume struct {
	id   uint64
	name string
	// checkpoint is the standby's, or an earlier one after a failure.
	checkpoint uint64
	// isResumed is set while the standby may have an unfinished round.
	isResumed bool
	isRunning bool
	dueTime   time.Time
	// lastBlockCount is the size of the last paced round.
	lastBlockCount int
	// lastError is that of the last round.
	lastError error
}

func newMirror(primary, standby *client.Client, options Options) *mirror {
	options.Interval, options.Logger = cmp.Or(options.Interval, DefaultInterval), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return &mirror{
		primary: primary, standby: standby, options: options, limits: newLimits(options.BytesPerSecond), catalog: catalog{lock: semaphore.NewWeighted(1)},
		roundSlots: semaphore.NewWeighted(volumeConcurrency), firstCopySlots: semaphore.NewWeighted(volumeConcurrency),
	}
}

// Run mirrors primary to standby until ctx ends, which is no error. It outlasts the failures of both, and waits while another mirror runs.
func Run(ctx context.Context, primary, standby *client.Client, options Options) error {
	m := newMirror(primary, standby, options)
	for range periodic.ImmediateTicks(ctx, retryDelay) {
		err := m.attach(ctx, false)
		if err == nil {
			_, err = m.findDifferences(ctx, m.compareSnapshots)
		}
		if isPermanent(err) {
			return err
		} else if err == nil {
			m.options.Logger.Info("mirroring", "site_epoch", m.site.Epoch)
			err = m.followPrimary(ctx)
		}
		if ctx.Err() == nil {
			m.options.Logger.Warn("the mirror starts again", "error", err)
		}
		if errors.Is(err, errcode.Unavailable) {
			m.learnAddresses(ctx)
		}
	}
	return nil
}

func isPermanent(err error) bool {
	return slices.Contains([]errcode.Code{errcode.InvalidArgument, errcode.Exists, errcode.NotFound, errcode.PermissionDenied, errcode.UnsupportedVersion}, errcode.GetCode(err))
}

// followPrimary returns, with no round running, once the mirror must attach again.
func (m *mirror) followPrimary(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer m.rounds.Wait()
	defer cancel()
	m.rounds.Go(func() { m.watchIncompleteGroups(ctx) })
	m.rounds.Go(func() { m.watchCheckpoints(ctx) })
	m.rounds.Go(func() { m.watchTrashPolicies(ctx) })
	for range periodic.ImmediateTicks(ctx, min(pollInterval, m.options.Interval)) {
		if err := m.pollPrimary(ctx); errors.Is(err, errcode.Unavailable) && ctx.Err() == nil {
			m.options.Logger.Warn("a cluster is unavailable", "error", err)
			m.learnAddresses(ctx)
		} else if err != nil {
			return err
		} else {
			m.startRounds(ctx, false)
		}
	}
	return nil
}

// watchCheckpoints runs until ctx ends.
func (m *mirror) watchCheckpoints(ctx context.Context) {
	for range periodic.Ticks(ctx, releaseInterval) {
		m.markStaleCheckpoints(ctx)
	}
}

// markStaleCheckpoints gives another round to each volume that has changed in the standby. That deletes an unlinked file some
// time after its round, whose checkpoint then retains the blocks.
func (m *mirror) markStaleCheckpoints(ctx context.Context) {
	changed, _ := listChangedVolumes(ctx, m.standby) // After an error it lacks some, which the next call finds.
	m.markBehind(changed)
}

// markBehind returns the volumes that it has marked, given the result of listChangedVolumes in either cluster.
func (m *mirror) markBehind(changed map[uint64]uint64) map[uint64]*volume {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	marked := map[uint64]*volume{}
	for id, snapshot := range changed {
		if v := m.volumes[id]; v != nil && snapshot >= v.checkpoint {
			m.behind[id], marked[id] = v, v
		}
	}
	return marked
}

func (m *mirror) isSelected(name string) bool {
	return !chain.IsGroupName(name) && (len(m.options.Volumes) == 0 || slices.Contains(m.options.Volumes, name))
}

// loadVolumes compares the records of both clusters. It is the only step that visits idle volumes.
func (m *mirror) loadVolumes(ctx context.Context) error {
	sources, err := ListVolumes(ctx, m.primary)
	copies, copiesErr := indexVolumes(ctx, m.standby)
	if err := cmp.Or(err, copiesErr); err != nil {
		return err
	}
	for _, name := range m.options.Volumes {
		if !slices.ContainsFunc(sources, func(source *wire.MirroredVolume) bool { return source.Name == name }) {
			return errcode.New(errcode.NotFound, "volume %q", name)
		}
	}
	m.volumes, m.behind, m.hasNewPolicy = map[uint64]*volume{}, map[uint64]*volume{}, map[uint64]bool{}
	for _, source := range sources {
		copied := copies[source.Id]
		v := &volume{id: source.Id, name: source.Name, checkpoint: copied.GetCheckpoint().GetId(), isResumed: len(copied.GetPending()) > 0}
		if v.checkpoint == 0 && !m.isSelected(v.name) {
			continue
		}
		m.hasNewPolicy[v.id] = true
		// Shards index the changes only of a hidden snapshot that they have.
		isIndexed := format.IsHiddenSnapshot(v.checkpoint) && source.Checkpoint.GetId() == v.checkpoint
		if m.volumes[v.id] = v; !isIndexed || len(source.Pending) > 0 || v.isResumed || copied.IsDiverged {
			m.behind[v.id] = v
		}
	}
	return nil
}

// addVolumes takes wire.CatalogPage.Volumes, of which it may know some.
func (m *mirror) addVolumes(volumes []*wire.MirroredVolume) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, added := range volumes {
		if !m.isSelected(added.Name) {
			continue
		}
		if m.hasNewPolicy[added.Id] = true; m.volumes[added.Id] == nil {
			v := &volume{id: added.Id, name: added.Name}
			m.volumes[v.id], m.behind[v.id] = v, v
		}
	}
}

// pollPrimary finds the volumes that are behind, and tells the standby that the others are current.
func (m *mirror) pollPrimary(ctx context.Context) error {
	if sessionID, err := m.standby.GetSessionID(ctx); err != nil {
		return err
	} else if sessionID != m.session { // The standby still takes its reports, but no import.
		return errcode.New(errcode.SessionExpired, "session %d, which owned the standby, is over", m.session)
	}
	primary, err := GetSite(ctx, m.primary)
	if err != nil {
		return err
	}
	// The end of a round removes its volume, and the primary then drops the record of the changes since the old checkpoint.
	m.mutex.Lock()
	exceptions := maps.Clone(m.behind)
	m.mutex.Unlock()
	changed, err := listChangedVolumes(ctx, m.primary)
	if err != nil {
		return err
	}
	maps.Copy(exceptions, m.markBehind(changed))
	if err := m.copyCatalog(ctx); err != nil { // Its success also proves that changed lacks no volume.
		return err
	}
	progress := &wire.MirrorProgress{TimeNs: primary.TimeNs}
	for _, id := range slices.Sorted(maps.Keys(exceptions)) {
		if m.getCheckpoint(exceptions[id]) != 0 {
			progress.Exceptions = append(progress.Exceptions, &wire.MirrorProgress_Exception{Volume: id})
		}
	}
	_, err = m.changeStandby(ctx, &wire.SiteCommand{Command: &wire.SiteCommand_ReportProgress{ReportProgress: progress}})
	return err
}

// getCheckpoint returns 0 only if the standby has none.
func (m *mirror) getCheckpoint(v *volume) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if v.isResumed {
		return max(v.checkpoint, 1)
	}
	return v.checkpoint
}

// startRounds starts a task for each volume that is behind and, unless ignoresInterval is set, due. Only a due one is paced.
func (m *mirror) startRounds(ctx context.Context, ignoresInterval bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, v := range m.behind {
		if v.isRunning || !m.isSelected(v.name) || !ignoresInterval && time.Now().Before(v.dueTime) {
			continue
		}
		slots := m.roundSlots
		if v.isRunning = true; v.checkpoint == 0 {
			slots = m.firstCopySlots
		}
		m.rounds.Go(func() {
			err := slots.Acquire(ctx, 1)
			startTime := time.Now()
			if err == nil {
				err = m.mirrorVolume(ctx, v, !ignoresInterval && v.checkpoint != 0)
				slots.Release(1)
			}
			m.finishRounds(ctx, v, startTime, err)
		})
	}
}

func (m *mirror) finishRounds(ctx context.Context, v *volume, startTime time.Time, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	v.isRunning, v.lastError, v.dueTime = false, err, startTime.Add(m.options.Interval)
	switch {
	case err == nil:
		delete(m.behind, v.id)
	case errors.Is(err, errPurged):
		delete(m.behind, v.id)
		delete(m.volumes, v.id)
	case ctx.Err() == nil:
		v.dueTime = time.Now().Add(retryDelay)
		m.options.Logger.Warn("the round of a volume failed", "volume", v.name, "error", err)
	}
}

// catchUp copies each volume that is behind once, and returns their number.
func (m *mirror) catchUp(ctx context.Context) (behindCount int, err error) {
	if err := m.pollPrimary(ctx); err != nil {
		return 0, err
	}
	behindCount = len(m.behind)
	m.startRounds(ctx, true)
	m.rounds.Wait()
	for _, v := range m.behind {
		if v.lastError != nil {
			return behindCount, fmt.Errorf("volume %q: %w", v.name, v.lastError)
		}
	}
	return behindCount, nil
}
