package mirror_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

var (
	historyCount     = flag.Uint64("histories", 4, "the number of seeds of TestRandomHistories")
	firstHistorySeed = flag.Uint64("first-history", 0, "the first seed of TestRandomHistories")
)

// historyStepCount is the number of random steps of one seed.
const historyStepCount = 50

// TestRandomHistories changes files, snapshots, holds and keys between interrupted mirrors, crashes, detachments, promotions and
// switches. Each new primary must have an allowed tree, and every snapshot and hold that its site has had and nobody has deleted.
func TestRandomHistories(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for offset := range *historyCount {
		seed := *firstHistorySeed + offset
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			options := mirror.Options{BackupDirectory: t.TempDir()}
			runSmallPair(t, simcluster.Options{Seed: seed}, func(_ *testing.T, p *pair) {
				p.isFailback = true
				h := &history{
					pair: p, workload: newWorkload(nil, seed), options: options, primary: p.east, standby: p.west,
					trees: map[uint64]map[string]string{}, required: map[*simcluster.Cluster]map[uint64]bool{p.east: {}, p.west: {}},
				}
				h.checkPrimary()
				h.mirrorAll()
				for range historyStepCount {
					h.runStep()
				}
				for range 2 {
					h.switchSites()
					p.checkBlocks(h.primary)
				}
			})
		})
	}
}

// history is a pair and its model.
type history struct {
	*pair
	*workload
	options          mirror.Options
	primary, standby *simcluster.Cluster
	administrator    *client.Client
	// allowed has the trees that a promotion may give: those since the standby was last known to be current.
	allowed []map[string]string
	// trees has that of each snapshot, by its ID.
	trees map[uint64]map[string]string
	// required has the snapshots that each site must have, and whether with a hold.
	required map[*simcluster.Cluster]map[uint64]bool
	// newSnapshotIDs are those that the primary has created since its promotion, all of which a mirror copies.
	newSnapshotIDs []uint64
	// deletedIDs are the snapshots whose deletion a mirror may copy, unless the standby has a hold.
	deletedIDs []uint64
}

func (h *history) runStep() {
	steps := []struct {
		name   string
		weight int
		run    func()
	}{
		{"change files", 6, h.changeFiles}, {"use the trash", 3, h.useTrash}, {"create a snapshot", 4, h.createSnapshot}, {"change a snapshot", 3, h.changeSnapshot},
		{"rotate the key", 1, h.rotateKey},
		{"mirror", 2, h.mirrorAll}, {"kill a mirror", 5, h.interruptMirror}, {"crash a site", 1, h.crashSite}, {"detach", 1, h.detachStandby},
		{"detach beside a mirror", 1, h.detachBesideMirror}, {"promote during a failback", 1, h.promoteDuringFailback}, {"promote", 3, h.promoteStandby}, {"switch", 2, h.switchSites},
	}
	for {
		if step := steps[h.random.IntN(len(steps))]; h.random.IntN(6) < step.weight {
			h.t.Log(step.name)
			step.run()
			return
		}
	}
}

func (h *history) recordTree() { h.allowed = append(h.allowed, readTree(h.t, h.volume)) }

func (h *history) rotateKey() {
	require.NoError(h.t, h.administrator.RotateKey(h.t.Context(), simcluster.VolumeName))
}

func (h *history) changeFiles() {
	for range 1 + h.random.IntN(8) {
		h.runChanges(h.t, 1)
	}
	h.recordTree()
}

func (h *history) useTrash() {
	entries, err := h.volume.ListTrash(h.t.Context())
	require.NoError(h.t, err)
	if len(entries) == 0 {
		return
	}
	if id := entries[h.random.IntN(len(entries))].ID; h.random.IntN(3) == 0 {
		require.NoError(h.t, h.volume.PurgeTrash(h.t.Context(), id))
	} else {
		_, err = h.volume.RestoreTrash(h.t.Context(), id, fmt.Sprint("/restored", h.random.Uint32()))
		require.NoError(h.t, err)
		h.recordTree()
	}
}

func (h *history) listSnapshots() []*wire.SnapshotInfo {
	stored, err := h.administrator.FetchVolume(h.t.Context(), simcluster.VolumeName)
	require.NoError(h.t, err)
	listed, err := session.CallCluster(h.t.Context(), h.administrator.Client, wire.ListSnapshots, &wire.ListSnapshotsRequest{Volume: stored.Id})
	require.NoError(h.t, err)
	return listed.Snapshots
}

// createSnapshot uses few names, so that the sites give one name to different snapshots.
func (h *history) createSnapshot() {
	name := fmt.Sprint("day", h.random.IntN(6))
	if slices.Contains(listSnapshotNames(h.t, h.volume), name) {
		return
	}
	require.NoError(h.t, h.volume.CreateSnapshot(h.t.Context(), name))
	infos := h.listSnapshots()
	id := infos[len(infos)-1].Id
	h.trees[id], h.required[h.primary][id], h.newSnapshotIDs = readTree(h.t, h.volume), false, append(h.newSnapshotIDs, id)
}

func (h *history) changeSnapshot() {
	infos := slices.DeleteFunc(h.listSnapshots(), func(info *wire.SnapshotInfo) bool { return info.Hold != nil })
	if len(infos) == 0 {
		return
	}
	info := infos[h.random.IntN(len(infos))]
	if h.random.IntN(3) == 0 {
		h.placeHold(h.administrator, info.Name)
		h.required[h.primary][info.Id] = true
		return
	}
	require.NoError(h.t, h.volume.DeleteSnapshot(h.t.Context(), info.Name))
	if delete(h.required[h.primary], info.Id); !info.IsLocal {
		h.deletedIDs = append(h.deletedIDs, info.Id)
	}
}

func (h *history) mirrorAll() { h.finishMirror(h.startMirror(h.primary, h.standby, h.options)) }

// finishMirror stops m once the standby reports that it is current.
func (h *history) finishMirror(m *runningMirror) {
	h.waitUntilMirrored(h.standby)
	require.NoError(h.t, m.stop())
	h.allowed = h.allowed[len(h.allowed)-1:]
	for _, id := range h.newSnapshotIDs {
		if isHeld, exists := h.required[h.primary][id]; exists {
			h.required[h.standby][id] = isHeld
		}
	}
}

// chooseDuration returns up to 8 s, evenly on a logarithmic scale.
func (h *history) chooseDuration() time.Duration {
	return time.Duration(1+h.random.IntN(2<<h.random.IntN(13))) * time.Millisecond
}

func (h *history) interruptMirror() {
	options := h.options
	options.BytesPerSecond = 10 << 10
	time.Sleep(20 * time.Second) // The session of the previous mirror ends.
	m := h.startMirror(h.primary, h.standby, options)
	time.Sleep(h.chooseDuration())
	h.killMirror(m)
	require.NoError(h.t, m.stop())
}

func (h *history) crashSite() {
	site := []*simcluster.Cluster{h.primary, h.standby}[h.random.IntN(2)]
	site.CrashAll()
	startAll(site)
	time.Sleep(20 * time.Second)
}

func (h *history) detachStandby() {
	require.NoError(h.t, mirror.Detach(h.t.Context(), h.administrator))
}

// detachBesideMirror changes the primary after a detachment that a second mirror has undone at once.
func (h *history) detachBesideMirror() {
	standby, m := h.getSite(h.standby), h.startMirror(h.primary, h.standby, h.options)
	time.Sleep(h.chooseDuration())
	h.detachAndAttach(h.administrator, standby)
	time.Sleep(h.chooseDuration())
	h.createSnapshot()
	h.changeFiles()
	if h.finishMirror(m); h.random.IntN(2) == 0 {
		h.promoteStandby()
	}
}

// promoteDuringFailback leaves the primary without a checkpoint, and perhaps with an unmirrored key, before both sites are promoted in turn.
func (h *history) promoteDuringFailback() {
	h.interruptMirror()
	if h.detachAndAttach(h.administrator, h.getSite(h.standby)); h.random.IntN(3) > 0 {
		h.rotateKey()
	}
	h.changeFiles()
	h.promoteStandby()
	require.NoError(h.t, h.volume.WriteFile(h.t.Context(), "/large", make([]byte, 2<<20), 0o644))
	h.recordTree()
	h.interruptMirror()
	h.promoteStandby()
}

// promoteStandby does nothing after a detachment, because the primary would never be fenced.
func (h *history) promoteStandby() {
	if h.getSite(h.primary).PeerId == 0 {
		return
	}
	operator := h.dialOperator(h.standby)
	defer operator.Close()
	if h.getSite(h.standby).Role == wire.Site_FENCED {
		require.NoError(h.t, mirror.PromoteFenced(h.t.Context(), operator))
	} else {
		_, err := mirror.Promote(h.t.Context(), operator)
		require.NoError(h.t, err)
	}
	h.confirm(h.standby, "")
	time.Sleep(10 * time.Second)
	h.primary, h.standby = h.standby, h.primary
	h.checkPrimary()
}

// switchSites interrupts its first attempt. Only a snapshot may keep the next from succeeding, and it must name that.
func (h *history) switchSites() {
	h.allowed = h.allowed[len(h.allowed)-1:]
	infos := h.listSnapshots()
	ctx, cancel := context.WithTimeout(h.t.Context(), h.chooseDuration())
	defer cancel()
	source, target := h.dialOperator(h.primary), h.dial(h.standby)
	_, _ = mirror.Switch(ctx, source, target, h.options)
	_, _ = source.Close(), target.Close()
	refusal := h.trySwitch(h.primary, h.standby, h.options)
	if refusal != nil {
		require.ErrorContains(h.t, refusal, "only the primary has snapshot")
		require.NotRegexp(h.t, "copy differs|placement groups", refusal.Error())
		options := h.options
		options.AllowsDifferences = true
		require.NoError(h.t, h.trySwitch(h.primary, h.standby, options))
	}
	for _, info := range infos {
		if !info.IsLocal && (refusal == nil || slices.Contains(h.newSnapshotIDs, info.Id)) {
			h.required[h.standby][info.Id] = h.required[h.standby][info.Id] || info.Hold != nil
		}
	}
	h.primary, h.standby = h.standby, h.primary
	h.checkPrimary()
}

// checkPrimary connects to the primary, and reads every file and snapshot.
func (h *history) checkPrimary() {
	if h.administrator != nil {
		require.NoError(h.t, h.administrator.Close())
	}
	h.administrator, h.newSnapshotIDs = h.dial(h.primary), nil
	h.volume = h.openVolume(h.administrator, simcluster.VolumeName)
	if tree := readTree(h.t, h.volume); h.allowed != nil && !slices.ContainsFunc(h.allowed, func(allowed map[string]string) bool { return maps.Equal(allowed, tree) }) {
		require.Equal(h.t, h.allowed[len(h.allowed)-1], tree, "the tree is none of %d allowed ones", len(h.allowed))
	}
	h.recordTree()
	actual := map[uint64]bool{}
	for _, info := range h.listSnapshots() {
		require.NotContains(h.t, actual, info.Id, "a second name of %s", info.Name)
		actual[info.Id] = info.Hold != nil
		h.checkSnapshot(h.volume, info)
	}
	for _, id := range slices.Sorted(maps.Keys(h.required[h.primary])) {
		backups, err := filepath.Glob(filepath.Join(h.options.BackupDirectory, fmt.Sprintf("*-%d.backup", id)))
		require.NoError(h.t, err)
		if isHeld := h.required[h.primary][id]; isHeld {
			require.True(h.t, actual[id], "the hold of snapshot %d", id)
		} else if len(backups) == 0 && !slices.Contains(h.deletedIDs, id) {
			require.Contains(h.t, actual, id)
		}
	}
	h.required[h.primary] = actual
}

func (h *history) checkSnapshot(volume *vfs.Volume, info *wire.SnapshotInfo) {
	tree := readSnapshot(h.t, volume, info.Name)
	if h.trees[info.Id] == nil {
		require.True(h.t, strings.HasPrefix(info.Name, "unmirrored-"), info.Name)
		h.trees[info.Id] = tree
	}
	require.Equal(h.t, h.trees[info.Id], tree, info.Name)
}
