// Package metrics exposes a server's counters to Prometheus.
//
// Every value is read at scrape time from counters that the servers keep anyway, so no request runs
// code of this package. No label names a volume, file or member.
package metrics

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// maxConcurrentScrapes bounds the work that unauthenticated requests can cause.
const maxConcurrentScrapes = 4

// NewHandler serves the metrics of the Go runtime, of the process and of serverCollectors.
func NewHandler(serverCollectors ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(serverCollectors...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
}

// collectorFunc is a collector that describes no metric in advance, so that its registration runs no scrape.
type collectorFunc func(writer)

func (collectorFunc) Describe(chan<- *prometheus.Desc) {}

func (collect collectorFunc) Collect(output chan<- prometheus.Metric) {
	collect(writer{output: output})
}

// writer emits the samples of one scrape, with constant labels.
type writer struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (w writer) withLabels(labels prometheus.Labels) writer { return writer{w.output, labels} }

func (w writer) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("blindfs_"+name, help, nil, w.labels)
}

func (w writer) writeGauge(name string, value float64, help string) {
	w.output <- prometheus.MustNewConstMetric(w.describe(name, help), prometheus.GaugeValue, value)
}

func (w writer) writeCounter(name string, value uint64, help string) {
	w.output <- prometheus.MustNewConstMetric(w.describe(name, help), prometheus.CounterValue, float64(value))
}

func (w writer) writeFlag(name string, isSet bool, help string) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, value, help)
}

func (w writer) writeRequests(server *rpc.Server) {
	w.writeGauge("connections", float64(server.GetConnectionCount()), "Accepted connections that are open.")
	for _, method := range server.GetStats() {
		w := w.withLabels(prometheus.Labels{"method": method.Name})
		var count uint64
		buckets := map[float64]uint64{}
		for bucket, bucketCount := range method.LatencyCounts {
			if count += bucketCount; bucket < rpc.LatencyBucketCount-1 {
				buckets[rpc.GetLatencyBound(bucket).Seconds()] = count
			}
		}
		description := w.describe("request_duration_seconds", "Time from the arrival of a request to its reply.")
		w.output <- prometheus.MustNewConstHistogram(description, count, method.LatencySum.Seconds(), buckets)
		w.writeCounter("request_bytes_total", method.RequestBytes, "Payload of requests.")
		w.writeCounter("response_bytes_total", method.ResponseBytes, "Payload of responses.")
		for code, errorCount := range method.ErrorCounts {
			w.withLabels(prometheus.Labels{"method": method.Name, "error": strings.ReplaceAll(code.Error(), " ", "_")}).
				writeCounter("request_errors_total", errorCount, "Requests that were answered with an error.")
		}
	}
}
