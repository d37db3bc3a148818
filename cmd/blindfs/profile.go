package main

import (
	"context"
	"log/slog"
	"net"

	"github.com/blindfs/blindfs/internal/base/httpserver"
	"github.com/blindfs/blindfs/internal/server/process"
)

// serveProfiles serves /debug/pprof on a loopback address until ctx ends.
func serveProfiles(ctx context.Context, address string, logger *slog.Logger) error {
	if err := process.ValidateProfileAddress(address); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	go func() {
		if err := httpserver.Serve(ctx, listener, httpserver.NewProfileMux()); err != nil {
			logger.Warn("profiles are not served", "error", err)
		}
	}()
	return nil
}
