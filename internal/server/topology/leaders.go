package topology

import (
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	// idleRequestRate is added to each group's requests per second, so that an idle cluster spreads leaders by number.
	idleRequestRate = 100
	// loadInterval is the period over which load is measured.
	loadInterval = 30 * time.Second
	// maxLoadRatio is the most that a server's load may be after it takes a group, relative to that of the server that
	// had it. Without this margin, noise would move leaders back and forth.
	maxLoadRatio = 0.8
	// minLoadShare is the part of its server's mean group load below which a group is not worth an election.
	minLoadShare = 0.25
)

// BalanceLeaders reorders the groups' servers so that the preferred leaders have similar loads. requestRates has
// each group's requests per second. It moves no data, and only picks a server that has caught up.
func BalanceLeaders(topology *wire.Topology, reports Reports, requestRates map[int]float64) {
	for moveLeader(topology, reports, requestRates) {
	}
}

// moveLeader makes the change that lowers the sum of the squared loads most, and reports whether there was one.
func moveLeader(topology *wire.Topology, reports Reports, requestRates map[int]float64) bool {
	loads, counts := map[string]float64{}, map[string]float64{}
	for group, assignment := range topology.Groups {
		loads[assignment.Servers[0]] += requestRates[group] + idleRequestRate
		counts[assignment.Servers[0]]++
	}
	var bestServers []string
	var bestRank int
	var bestGain float64
	for group, assignment := range topology.Groups {
		leader, load := assignment.Servers[0], requestRates[group]+idleRequestRate
		if assignment.Moving || load < minLoadShare*loads[leader]/counts[leader] {
			continue
		}
		for rank, name := range assignment.Servers {
			gain := load * (loads[leader] - loads[name] - load)
			if gain > bestGain && loads[name]+load <= maxLoadRatio*loads[leader] && reports[name].GetCaughtUp() {
				bestServers, bestRank, bestGain = assignment.Servers, rank, gain
			}
		}
	}
	if bestServers != nil {
		bestServers[0], bestServers[bestRank] = bestServers[bestRank], bestServers[0]
	}
	return bestServers != nil
}

// LoadMeter measures the groups' lasting loads. The zero value has no samples.
type LoadMeter struct {
	reports    Reports
	reportTime time.Time
	// rates is that of the interval that ended at reportTime, or nil.
	rates map[int]float64
}

// RecordReports returns nil, except at the end of each loadInterval after the first. The result is then each group's
// requests per second in the lower of the last two intervals, so that a burst moves no leader.
func (m *LoadMeter) RecordReports(reports Reports, now time.Time) (lastingRates map[int]float64) {
	if now.Sub(m.reportTime) < loadInterval {
		return nil
	}
	previousRates := m.rates
	if m.reports != nil {
		m.rates = measureRequestRates(m.reports, reports, now.Sub(m.reportTime))
	}
	if m.reports, m.reportTime = reports, now; previousRates == nil {
		return nil
	}
	for group, rate := range previousRates {
		previousRates[group] = min(rate, m.rates[group])
	}
	return previousRates
}

// measureRequestRates returns each group's requests per second between two sets of reports.
func measureRequestRates(earlier, later Reports, elapsed time.Duration) map[int]float64 {
	rates := map[int]float64{}
	for name, report := range later {
		for group, status := range report.Groups {
			// A count that has fallen belongs to a server that has restarted.
			if previous := earlier.getGroup(name, group); previous != nil && !previous.Absent && status.RequestCount > previous.RequestCount {
				rates[group] += float64(status.RequestCount-previous.RequestCount) / elapsed.Seconds()
			}
		}
	}
	return rates
}
