package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// quotaReport counts blocks, because the bytes of sparse files can exceed 64 bits.
type quotaReport struct {
	BlockSize   int    `json:"block_size"`
	UsedBlocks  uint64 `json:"used_blocks"`
	LimitBlocks uint64 `json:"limit_blocks,omitempty"`
}

func newQuotaCommand(app *application) *cobra.Command {
	var limit sizeFlag
	var removesLimit, asJSON bool
	command := &cobra.Command{
		Use:   "quota VOLUME [--limit SIZE | --no-limit]",
		Short: "Print a volume's usage and quota, or change the quota",
		Long: `Quota limits the sum of the block-aligned sizes of a volume's files, holes included. At the limit,
files cannot be created or grow by a block. Overwriting, shrinking and deleting always work.`,
		Example: "  blindfs quota legal --limit 500GiB",
		Args:    cobra.ExactArgs(1),
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			ctx, setsLimit := command.Context(), command.Flags().Changed("limit")
			if setsLimit && (removesLimit || limit < format.BlockSize) {
				return errcode.New(errcode.InvalidArgument, "--limit is %d bytes, expected at least %d and no --no-limit", limit, format.BlockSize)
			}
			volume, err := callCluster(ctx, c, wire.GetVolume, &wire.GetVolumeRequest{Name: arguments[0]})
			if err != nil {
				return err
			}
			if setsLimit || removesLimit {
				if _, err := callCluster(ctx, c, wire.SetQuota, &wire.Quota{Volume: volume.Id, LimitBlocks: uint64(limit / format.BlockSize)}); err != nil {
					return err
				}
			}
			quota, err := callCluster(ctx, c, wire.GetQuota, &wire.Quota{Volume: volume.Id})
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(command.OutOrStdout(), quotaReport{format.BlockSize, quota.UsedBlocks, quota.LimitBlocks})
			}
			description := "no limit"
			if quota.LimitBlocks > 0 {
				description = "limit " + formatBytes(quota.LimitBlocks*format.BlockSize)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s used, %s\n", formatBytes(float64(quota.UsedBlocks)*format.BlockSize), description)
			return err
		}),
	}
	command.Flags().Var(&limit, "limit", "set the quota, rounded down to whole blocks")
	command.Flags().BoolVar(&removesLimit, "no-limit", false, "remove the quota")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}
