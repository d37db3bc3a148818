package metrics

import (
	"maps"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/meta"
)

// writeMirror reports from the standby, so the lag grows when the mirror or the primary is down.
func (w writer) writeMirror(server *meta.Server) {
	site, lags, uncopiedCount := server.GetMirrorLags()
	w.writeFlag("cluster_fenced", site.GetRole() == wire.Site_FENCED, "Whether the cluster is a former primary that serves no member.")
	w.writeGauge("cluster_mirror_lag_seconds", slices.Max(append(slices.Collect(maps.Values(lags)), 0)).Seconds(), "In a standby: the highest lag of a volume.")
	w.writeGauge("cluster_mirror_uncopied_volumes", float64(uncopiedCount), "In a standby: the volumes that a promotion would remove, because they have no whole copy.")
	for _, volume := range listFirstVolumes(lags, -1) {
		labelVolume(w, volume).writeGauge("volume_mirror_lag_seconds", lags[volume].Seconds(), "The age of the instant that the standby has, for the 20 highest.")
	}
}
