package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// The shell blocks during a completion, so it is limited in time (unless --timeout is given) and in entries.
const (
	completionTimeout    = 5 * time.Second
	maxCompletionEntries = 20000
)

// addPathCompletion makes the commands below parent complete the arguments that their usage calls PATH.
func (app *application) addPathCompletion(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		app.addPathCompletion(command)
		if !strings.Contains(command.Use, "PATH") {
			continue
		}
		localIndex := -1
		if strings.HasSuffix(command.Use, "LOCAL PATH") {
			localIndex = 0
		} else if strings.HasSuffix(command.Use, "PATH LOCAL") {
			localIndex = 1
		}
		command.ValidArgsFunction = func(command *cobra.Command, arguments []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
			if len(arguments) == localIndex {
				return nil, cobra.ShellCompDirectiveDefault
			}
			// A failure leaves fewer candidates. The command itself will report it.
			candidates, _ := app.listCandidates(command.Context(), prefix)
			if len(candidates) == 1 && strings.HasSuffix(candidates[0], "/") {
				return candidates, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
			}
			return candidates, cobra.ShellCompDirectiveNoFileComp
		}
	}
}

// listCandidates returns the paths and volumes that start with prefix. A directory ends in a slash.
func (app *application) listCandidates(ctx context.Context, prefix string) (candidates []string, err error) {
	if prefix == "" || strings.HasSuffix(prefix, ":") && !strings.Contains(prefix, "/") {
		return []string{prefix + "/"}, nil
	}
	file, err := app.loadConfig()
	if err != nil || config.NeedsPassphrasePrompt(file.Keys.Identity) {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(max(0, app.timeout), completionTimeout))
	defer cancel()
	addCandidate := func(candidate string) {
		// Control characters would reach the terminal, and tabs and line breaks are protocol separators.
		if strings.HasPrefix(candidate, prefix) && escapeText(candidate) == candidate {
			candidates = append(candidates, candidate)
		}
	}
	directoryArgument, namePrefix := path.Split(prefix)
	if directoryArgument == "" {
		c, err := app.connect(ctx)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		err = c.VisitVolumes(ctx, func(volume *wire.Volume) error {
			addCandidate(volume.Name + ":/")
			return nil
		})
		return candidates, err
	}
	c, err := app.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	target, err := c.openLocation(ctx, directoryArgument)
	if err != nil {
		return nil, err
	}
	directory, err := target.volume.Open(ctx, target.path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	// A partial listing is unsorted, and could make the shell take a match for the only one.
	entries, err := directory.ReadDir(maxCompletionEntries + 1)
	if err != nil && !errors.Is(err, io.EOF) || len(entries) > maxCompletionEntries {
		return nil, err
	}
	for _, entry := range entries {
		switch name := entry.Name(); {
		case namePrefix == "" && strings.HasPrefix(name, "."):
		case entry.IsDir():
			addCandidate(directoryArgument + name + "/")
		default:
			addCandidate(directoryArgument + name)
		}
	}
	return candidates, nil
}
