package deployment

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/blindfs/blindfs/internal/httpserver"
	"github.com/blindfs/blindfs/internal/meta"
	"github.com/blindfs/blindfs/internal/metrics"
	"github.com/blindfs/blindfs/internal/storage"
)

// Process is a running server with its HTTP endpoints.
type Process struct {
	node interface {
		Failed() <-chan error
		Close() error
	}
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

// Start runs the server in this process. version is reported in its metrics.
func (s *Server) Start(logger *slog.Logger, version string) (*Process, error) {
	credentials, err := newCredentialSource(s)
	if err != nil {
		return nil, err
	}
	process := &Process{}
	var collector prometheus.Collector
	if s.Role == RoleMeta {
		metaConfig := s.getMetaConfig(credentials.newNetwork(), logger)
		metaConfig.IssueCertificate = s.issueMemberCertificate
		server, err := meta.Start(metaConfig)
		if err != nil {
			return nil, err
		}
		process.node, collector = server, metrics.NewMetaCollector(server)
	} else {
		server, err := storage.Start(s.getStorageConfig(credentials.newNetwork(), logger))
		if err != nil {
			return nil, err
		}
		process.node, collector = server, metrics.NewStorageCollector(server)
	}
	var ctx context.Context
	ctx, process.cancel = context.WithCancel(context.Background())
	process.tasks.Go(func() { credentials.reloadPeriodically(ctx, logger) })

	metricsMux := http.NewServeMux()
	metricsMux.Handle("GET /metrics", metrics.NewHandler(collector, metrics.NewProcessCollector(version, credentials.getExpiry)))
	if err := process.serveHTTP(ctx, s.MetricsAddress, metricsMux, logger); err != nil {
		return nil, errors.Join(fmt.Errorf("serve metrics: %w", err), process.Close())
	}
	profileMux := httpserver.NewProfileMux()
	profileMux.Handle("/metrics", metricsMux)
	if err := process.serveHTTP(ctx, s.ProfileAddress, profileMux, logger); err != nil {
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
	return p.node.Close()
}
