package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

func newDrainCommand(app *application) *cobra.Command {
	var request wire.DrainServerRequest
	var returnsAtOnce bool
	command := &cobra.Command{
		Use:   "drain NODE_ID",
		Short: "Move all data off a storage or metadata server",
		Long: `Drain moves all data off a storage or metadata server while the cluster serves clients, and waits until the
server can be switched off. Interrupting the command does not stop the move. The exit code is 7 if the
server is down, and all that remains are blocks that no running server has.`,
		Example: "  blindfs drain storage-4\n  blindfs drain --cancel storage-4",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			request.Name = arguments[0]
			if _, err := callCluster(command.Context(), c, wire.DrainServer, &request); err != nil {
				return err
			}
			if request.Cancel || returnsAtOnce {
				return nil
			}
			if err := c.waitUntilDrained(command.Context(), request.Name); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "%s holds no group and can be switched off.\n", escapeText(request.Name))
			return err
		}),
	}
	command.Flags().BoolVar(&request.Cancel, "cancel", false, "return the server to service")
	command.Flags().BoolVar(&returnsAtOnce, "no-wait", false, "return before the data has moved")
	return command
}

func (c *connection) waitUntilDrained(ctx context.Context, name string) error {
	for ; ; time.Sleep(500 * time.Millisecond) {
		status, err := callCluster(ctx, c, wire.GetStatus, &wire.Empty{})
		if err != nil {
			return err
		}
		index := slices.IndexFunc(status.Nodes, func(node *wire.NodeStatus) bool { return node.Name == name })
		if index < 0 {
			return nil
		}
		switch node := status.Nodes[index]; {
		case node.GroupCount == 0:
			return nil
		case !node.Draining:
			return errcode.New(errcode.Conflict, "the drain of %s was cancelled", name)
		case node.GroupCount == node.BlockedGroupCount:
			return errcode.New(errcode.DataMissing, "%s is down, and no running server has some blocks of %d of its groups; "+
				"the drain ends once a server with them returns, or the files that 'blindfs fsck' names are replaced", name, node.GroupCount)
		}
	}
}
