package statuspage

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The size of a plot's area, in the units of the viewBox in page.html.
const plotWidth, plotHeight = 300, 80

// view is the input of the template.
type view struct {
	Status                   *wire.ClusterStatus
	Failure                  error
	Meta, Storage            []*wire.NodeStatus
	DiskBytes, CapacityBytes uint64
	Plots                    []plot
	RefreshSeconds           float64
	HistoryMinutes           float64
}

type plot struct {
	Title, Maximum string
	Lines          []line
}

// line is a series with its last value and its SVG path.
type line struct{ Name, Value, Path string }

type series struct {
	name     string
	getValue func(sample) float64
}

func newView(status *wire.ClusterStatus, failure error, samples []sample) view {
	v := view{Status: status, Failure: failure, RefreshSeconds: sampleInterval.Seconds(), HistoryMinutes: historyDuration.Minutes()}
	for _, node := range status.GetNodes() {
		if node.Role == "meta" {
			v.Meta = append(v.Meta, node)
			continue
		}
		v.Storage = append(v.Storage, node)
		if node.Up && !node.Draining {
			v.DiskBytes, v.CapacityBytes = v.DiskBytes+node.Usage.GetDiskBytes(), v.CapacityBytes+node.Usage.GetCapacityBytes()
		}
	}
	newRequestSeries := func(name, method string) series {
		return series{name, func(s sample) float64 { return s.meta[method].getRequestRate() }}
	}
	newByteSeries := func(name, method string) series {
		return series{name, func(s sample) float64 { return s.storage[method].getByteRate() }}
	}
	newLatencyPlot := func(title string, getRates func(sample) *rates) plot {
		return newPlot(title, samples, formatSeconds,
			series{"p50", func(s sample) float64 { return getRates(s).getLatency(0.5) }},
			series{"p99", func(s sample) float64 { return getRates(s).getLatency(0.99) }})
	}
	newStatusSeries := func(name string, getValue func(*wire.ClusterStatus) uint64) series {
		return series{name, func(s sample) float64 {
			if s.status == nil {
				return math.NaN()
			}
			return float64(getValue(s.status))
		}}
	}
	v.Plots = []plot{
		newPlot("Metadata requests per second", samples, formatCount,
			newRequestSeries("commit", wire.Commit.Name()), newRequestSeries("lookup", wire.Lookup.Name()), newRequestSeries("queued", wire.Submit.Name())),
		newLatencyPlot("Commit latency", func(s sample) *rates { return s.meta[wire.Commit.Name()] }),
		newPlot("Repair backlog", samples, formatCount, newStatusSeries("under-replicated fragments", (*wire.ClusterStatus).GetUnderReplicatedFragments)),
		newPlot("Storage bytes per second", samples, formatBytes, newByteSeries("written", wire.Put.Name()), newByteSeries("read", wire.Get.Name())),
		newLatencyPlot("Durable put latency", func(s sample) *rates { return s.storage[wire.Put.Name()] }),
		newPlot("Garbage backlog", samples, formatBytes, newStatusSeries("awaiting reclamation", (*wire.ClusterStatus).GetGarbageBytes)),
	}
	return v
}

// newPlot scales the series from 0 to their highest value, with the last sample at the right edge.
func newPlot(title string, samples []sample, formatValue func(float64) string, allSeries ...series) plot {
	maximum := 0.0
	for _, s := range allSeries {
		for _, point := range samples {
			if value := s.getValue(point); value > maximum {
				maximum = value
			}
		}
	}
	result := plot{Title: title, Maximum: formatValue(maximum)}
	for _, s := range allSeries {
		var path strings.Builder
		command, last := 'M', "–"
		for _, point := range samples {
			value := s.getValue(point)
			if math.IsNaN(value) {
				command, last = 'M', "–"
				continue
			}
			age := samples[len(samples)-1].time.Sub(point.time)
			x, y := plotWidth*(1-age.Seconds()/historyDuration.Seconds()), plotHeight*(1-value/max(maximum, math.SmallestNonzeroFloat64))
			fmt.Fprintf(&path, "%c%.1f %.1f", command, x, y)
			command, last = 'L', formatValue(value)
		}
		result.Lines = append(result.Lines, line{s.name, last, path.String()})
	}
	return result
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(10 * time.Microsecond).String()
}

func formatCount(value float64) string { return formatScaled(value, 1000, "", " k", " M", " G") }

func formatBytes(value float64) string {
	return formatScaled(value, 1024, " B", " KiB", " MiB", " GiB", " TiB", " PiB")
}

func formatScaled(value, base float64, suffixes ...string) string {
	if value < base {
		return fmt.Sprintf("%.0f%s", value, suffixes[0])
	}
	for ; value >= base && len(suffixes) > 1; suffixes = suffixes[1:] {
		value /= base
	}
	return fmt.Sprintf("%.1f%s", value, suffixes[0])
}
