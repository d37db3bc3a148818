// Package process runs a metadata or storage server from its server.toml, with its metrics, profiles
// and certificate reloading. It is the root of everything that a server runs, so a test of its
// imports shows that servers have no code that handles keys to file contents.
package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/blindfs/blindfs/internal/base/httpserver"
	"github.com/blindfs/blindfs/internal/server/meta"
	"github.com/blindfs/blindfs/internal/server/metrics"
	"github.com/blindfs/blindfs/internal/server/storage"
	"github.com/blindfs/blindfs/internal/server/witness"
)

// RuntimeDirectoryVariable names the directory of the server's witness.Memory. systemd sets it too.
const RuntimeDirectoryVariable = "RUNTIME_DIRECTORY"

const defaultRuntimeDirectory = "/run/blindfs"

// Process is a running server with its HTTP endpoints.
type Process struct {
	node interface {
		Failed() <-chan error
		GetMetaAddresses() []string
		DrainFileAudit()
		Close() error
	}
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

// Start runs the server in this process. version is reported in its metrics.
func (c *Config) Start(logger *slog.Logger, version string) (*Process, error) {
	credentials, err := c.OpenCredentials()
	if err != nil {
		return nil, err
	}
	memory, err := witness.OpenMemory(cmp.Or(os.Getenv(RuntimeDirectoryVariable), defaultRuntimeDirectory), c.Role+" "+c.Name)
	if err != nil {
		logger.Warn("without a runtime directory, a restart while a metadata server is down can need 'blindfs cluster resume'", "error", err)
		memory = &witness.Memory{}
	}
	process := &Process{}
	var collector prometheus.Collector
	if c.Role == RoleMeta {
		metaConfig := c.getMetaConfig(credentials.GetNetwork(), logger)
		metaConfig.Credentials, metaConfig.Memory = credentials, memory
		server, err := meta.Start(metaConfig)
		if err != nil {
			return nil, err
		}
		process.node, collector = server, metrics.NewMetaCollector(server)
	} else {
		storageConfig := c.getStorageConfig(credentials.GetNetwork(), logger)
		storageConfig.Credentials, storageConfig.Memory = credentials, memory
		server, err := storage.Start(storageConfig)
		if err != nil {
			return nil, err
		}
		process.node, collector = server, metrics.NewStorageCollector(server)
	}
	var ctx context.Context
	ctx, process.cancel = context.WithCancel(context.Background())
	process.tasks.Go(func() { reloadCredentials(ctx, credentials, logger) })
	process.tasks.Go(func() { spreadRevocations(ctx, process.node.GetMetaAddresses, credentials, logger) })

	getExpiry := func() time.Time { return credentials.GetCredentials().GetExpiry() }
	metricsMux := http.NewServeMux()
	metricsMux.Handle("GET /metrics", metrics.NewHandler(collector, metrics.NewProcessCollector(version, getExpiry)))
	if err := process.serveHTTP(ctx, c.MetricsAddress, metricsMux, logger); err != nil {
		return nil, errors.Join(fmt.Errorf("serve metrics: %w", err), process.Close())
	}
	profileMux := httpserver.NewProfileMux()
	profileMux.Handle("/metrics", metricsMux)
	if err := process.serveHTTP(ctx, c.ProfileAddress, profileMux, logger); err != nil {
		logger.Warn("profiles are not served", "error", err)
	}
	return process, nil
}

// serveHTTP serves handler until ctx ends, unless address is empty.
func (p *Process) serveHTTP(ctx context.Context, address string, handler http.Handler, logger *slog.Logger) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	p.tasks.Go(func() {
		if err := httpserver.Serve(ctx, listener, handler); err != nil {
			logger.Error("HTTP server failed", "address", address, "error", err)
		}
	})
	return nil
}

// Failed delivers the error that made the server stop working.
func (p *Process) Failed() <-chan error { return p.node.Failed() }

// Close stops the server.
func (p *Process) Close() error {
	p.cancel()
	p.tasks.Wait()
	p.node.DrainFileAudit()
	return p.node.Close()
}
