package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// newShutdownContext returns a context that SIGINT, SIGTERM or SIGHUP cancels. After that, SIGINT or
// SIGTERM kills the process. SIGHUP never does, because a closing terminal causes several.
func newShutdownContext() context.Context {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // A handler would defeat nohup.
		signals = append(signals, syscall.SIGHUP)
		discardSignal(syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	context.AfterFunc(ctx, stop)
	return ctx
}

// discardBrokenPipe keeps a serving command alive when the reader of its log exits, as tee does at a
// hangup. Otherwise the next log line would kill it, with whatever it has buffered.
func discardBrokenPipe(command *cobra.Command) *cobra.Command {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		discardSignal(syscall.SIGPIPE)
		return run(command, arguments)
	}
	for _, subcommand := range command.Commands() {
		discardBrokenPipe(subcommand)
	}
	return command
}

// discardSignal is like signal.Ignore, but child processes do not inherit it.
func discardSignal(discarded os.Signal) { signal.Notify(make(chan os.Signal, 1), discarded) }
