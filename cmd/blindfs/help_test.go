package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
)

func TestEveryCommandHasExample(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if !command.HasSubCommands() && !command.Hidden {
			assert.Contains(t, command.Example, strings.TrimPrefix(command.CommandPath(), "blindfs"), command.CommandPath())
		}
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
}
