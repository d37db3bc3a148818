package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/server/process"
)

// serverFlags are the flags that the meta and storage commands share. Most override server.toml.
type serverFlags struct {
	app       *application
	role      string
	overrides process.Config
	logFormat string

	isVerbose, exitsWithInput bool
}

func (f *serverFlags) addTo(command *cobra.Command) {
	command.PersistentFlags().StringVar(&f.overrides.DataDirectory, "data-dir", "", "data `directory` (default: as configured)")
	flags := command.Flags()
	flags.StringVar(&f.overrides.Address, "address", "", "`host:port` that other nodes dial (default: as configured)")
	flags.StringVar(&f.overrides.ListenAddress, "listen", "", "`host:port` to listen on (default: as configured, else the address)")
	flags.StringVar(&f.overrides.ProfileAddress, "pprof", "", "serve Go profiles on this loopback `address`")
	flags.StringVar(&f.overrides.MetricsAddress, "metrics", "", "serve /metrics to Prometheus on this `host:port` (default: as configured)")
	flags.StringVar(&f.logFormat, "log-format", "text", "`format` of the log: text or json")
	flags.Var((*sizeFlag)(&f.overrides.CacheBytes), "cache", "memory for caches (default: as configured)")
	flags.BoolVar(&f.isVerbose, "verbose", false, "also log debug messages")
	flags.BoolVar(&f.exitsWithInput, "exit-on-stdin-close", false, "shut down at the end of standard input, to end with a supervisor")
}

func (f *serverFlags) loadServer() (*process.Config, error) {
	if f.app.configPath == "" {
		return nil, errcode.New(errcode.InvalidArgument, "--config must name a server.toml; 'blindfs cluster init' generates them")
	}
	server, err := process.LoadConfig(f.app.configPath)
	if err != nil {
		return nil, err
	}
	if server.Role != f.role {
		return nil, errcode.New(errcode.InvalidArgument, "configuration %s has role %q, expected %q", f.app.configPath, server.Role, f.role)
	}
	return server, server.Override(f.overrides)
}

func (f *serverFlags) newLogger(output io.Writer) (*slog.Logger, error) {
	options := &slog.HandlerOptions{Level: slog.LevelInfo}
	if f.isVerbose {
		options.Level = slog.LevelDebug
	}
	switch f.logFormat {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return nil, errcode.New(errcode.InvalidArgument, "--log-format is %q, expected text or json", f.logFormat)
}

// runServer serves until the command is interrupted, which is a success, or the server fails.
func (f *serverFlags) runServer(command *cobra.Command, memoryLimit int64) error {
	server, err := f.loadServer()
	if err != nil {
		return err
	}
	configureGarbageCollector(memoryLimit + cmp.Or(server.CacheBytes, defaultCacheBytes))
	if server.Role == process.RoleMeta {
		adviseHugeHeap()
	}
	server.CacheBytes = limitCacheBytes(server.CacheBytes, debug.SetMemoryLimit(-1))
	logger, err := f.newLogger(command.ErrOrStderr())
	if err != nil {
		return err
	}
	logger = logger.With("node", server.Name)
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	if f.exitsWithInput {
		cancelAtEndOfInput(command, cancel)
	}

	running, err := server.Start(logger, getVersion())
	if err != nil {
		return err
	}
	logger.Info("started", "address", server.Address, "version", getVersion())
	select {
	case err = <-running.Failed():
	case <-ctx.Done():
		logger.Info("shutting down")
	}
	return errors.Join(err, running.Close())
}

func cancelAtEndOfInput(command *cobra.Command, cancel context.CancelFunc) {
	go func() {
		_, _ = io.Copy(io.Discard, command.InOrStdin())
		cancel()
	}()
}
