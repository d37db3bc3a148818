// Package statuspage serves a web page with a cluster's nodes, capacity, backlogs and recent traffic.
//
// The page is rendered on the server, plots included, and reloads itself. It has no script, and its
// content security policy forbids any. One goroutine samples the cluster, so the number of viewers
// does not affect the cluster's load.
package statuspage

import (
	"bytes"
	"context"
	_ "embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const (
	sampleInterval = 2 * time.Second
	// historyDuration is the width of the plots.
	historyDuration = 3 * time.Minute
	statusTimeout   = 5 * time.Second
	statsTimeout    = time.Second
)

//go:embed page.html
var pageText string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"formatBytes": func(value uint64) string { return formatBytes(float64(value)) },
	"formatCount": func(value uint64) string { return formatCount(float64(value)) },
}).Parse(pageText))

// Page is the status page of one cluster.
type Page struct {
	pool *rpc.Pool
	meta *metaclient.Client
	// readings holds each node's last counters. Run owns it.
	readings map[string]reading

	mutex   sync.Mutex
	samples []sample
	// status is the last answer of the cluster, and failure the reason why there is no newer one.
	status  *wire.ClusterStatus
	failure error
}

// New returns a page that is empty until Run is called.
func New(pool *rpc.Pool, meta *metaclient.Client) *Page { return &Page{pool: pool, meta: meta} }

// Run samples the cluster until ctx ends.
func (p *Page) Run(ctx context.Context) {
	for range periodic.ImmediateTicks(ctx, sampleInterval) {
		p.sampleCluster(ctx)
	}
}

func (p *Page) sampleCluster(ctx context.Context) {
	statusContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := metaclient.Call(statusContext, p.meta, format.ClusterGroup, wire.GetStatus, &wire.Empty{})
	next := sample{status: status}
	if err == nil {
		next.meta, next.storage = p.measureTraffic(ctx, status.Nodes)
	}
	next.time = time.Now()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failure = err; err == nil {
		p.status = status
	}
	p.samples = append(p.samples, next)
	for time.Since(p.samples[0].time) > historyDuration {
		p.samples = p.samples[1:]
	}
}

// ServeHTTP renders the page.
func (p *Page) ServeHTTP(response http.ResponseWriter, _ *http.Request) {
	p.mutex.Lock()
	content := newView(p.status, p.failure, p.samples)
	p.mutex.Unlock()
	var body bytes.Buffer
	if err := pageTemplate.Execute(&body, content); err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	header := response.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	header.Set("Cache-Control", "no-store")
	_, _ = body.WriteTo(response) // The browser has gone.
}
