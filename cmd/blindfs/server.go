package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/deployment"
	"github.com/blindfs/blindfs/internal/errcode"
)

// serverFlags are the flags that the meta and storage commands share. Most override server.toml.
type serverFlags struct {
	app       *application
	role      string
	overrides deployment.Server

	isVerbose, exitsWithInput bool
}

func (f *serverFlags) addTo(command *cobra.Command) {
	command.PersistentFlags().StringVar(&f.overrides.DataDirectory, "data-dir", "", "data `directory` (default: as configured)")
	flags := command.Flags()
	flags.StringVar(&f.overrides.Address, "address", "", "`host:port` that other nodes dial (default: as configured)")
	flags.StringVar(&f.overrides.ListenAddress, "listen", "", "`host:port` to listen on (default: as configured, else the address)")
	flags.StringVar(&f.overrides.ProfileAddress, "pprof", "", "serve Go profiles on this loopback `address`")
	flags.Var((*sizeFlag)(&f.overrides.CacheBytes), "cache", "memory for caches (default: as configured)")
	flags.BoolVar(&f.isVerbose, "verbose", false, "also log debug messages")
	flags.BoolVar(&f.exitsWithInput, "exit-on-stdin-close", false, "shut down at the end of standard input, to end with a supervisor")
}

func (f *serverFlags) loadServer() (*deployment.Server, error) {
	if f.app.configPath == "" {
		return nil, errcode.New(errcode.InvalidArgument, "--config must name a server.toml; 'blindfs cluster init' generates them")
	}
	server, err := deployment.LoadServer(f.app.configPath)
	if err != nil {
		return nil, err
	}
	if server.Role != f.role {
		return nil, errcode.New(errcode.InvalidArgument, "configuration %s has role %q, expected %q", f.app.configPath, server.Role, f.role)
	}
	server.DataDirectory = cmp.Or(f.overrides.DataDirectory, server.DataDirectory)
	server.Address = cmp.Or(f.overrides.Address, server.Address)
	server.ListenAddress = cmp.Or(f.overrides.ListenAddress, server.ListenAddress)
	server.ProfileAddress = cmp.Or(f.overrides.ProfileAddress, server.ProfileAddress)
	server.FailureDomain = cmp.Or(f.overrides.FailureDomain, server.FailureDomain)
	server.CacheBytes = cmp.Or(f.overrides.CacheBytes, server.CacheBytes)
	server.CapacityBytes = cmp.Or(f.overrides.CapacityBytes, server.CapacityBytes)
	return server, errors.Join(deployment.ValidateAddress(server.Address), deployment.ValidateProfileAddress(server.ProfileAddress))
}

// runServer serves until the command is interrupted, which is a success, or the server fails.
func (f *serverFlags) runServer(command *cobra.Command, memoryLimit int64) error {
	server, err := f.loadServer()
	if err != nil {
		return err
	}
	configureGarbageCollector(memoryLimit + server.CacheBytes)
	level := slog.LevelInfo
	if f.isVerbose {
		level = slog.LevelDebug
	}
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	if f.exitsWithInput {
		cancelAtEndOfInput(command, cancel)
	}
	if server.ProfileAddress != "" {
		defer serveProfiles(server.ProfileAddress, logger)()
	}

	process, err := server.Start(logger)
	if err != nil {
		return err
	}
	logger.Info("started", "name", server.Name, "address", server.Address, "version", getVersion())
	select {
	case err = <-process.Failed():
	case <-ctx.Done():
		logger.Info("shutting down")
	}
	return errors.Join(err, process.Close())
}

func cancelAtEndOfInput(command *cobra.Command, cancel context.CancelFunc) {
	go func() {
		_, _ = io.Copy(io.Discard, command.InOrStdin())
		cancel()
	}()
}

// serveProfiles serves /debug/pprof until stop is called. A server also runs without it.
func serveProfiles(address string, logger *slog.Logger) (stop func()) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		logger.Warn("profiles are not served", "error", err)
		return func() {}
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go server.Serve(listener) //nolint:errcheck // It returns when the server is closed.
	return func() { server.Close() }
}
