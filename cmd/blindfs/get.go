package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/base/atomicfile"
	"github.com/blindfs/blindfs/internal/frontend/transfer"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

func newGetCommand(app *application) *cobra.Command {
	var options transfer.Options
	command := &cobra.Command{
		Use:   "get [-r] PATH LOCAL",
		Short: "Copy files out of a volume",
		Long: "Get copies PATH to LOCAL, or to standard output if it is -. Each file is read from one generation,\n" +
			"and replaces the local file only once it is complete.\n\n" + transferHelp,
		Example: `  blindfs get /report.pdf report.pdf
  blindfs get -r /photos photos
  blindfs get backups:/src.tar - | tar -x`,
		Args:   cobra.ExactArgs(2),
		PreRun: limitInterruptDelay,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			ctx, localPath := command.Context(), arguments[1]
			source, err := c.openLocation(ctx, arguments[0])
			if err != nil {
				return err
			}
			if localPath == "-" {
				return getIntoStream(command, source, command.OutOrStdout())
			}
			if isFileDescriptorPath(localPath) {
				output, err := atomicfile.OpenInheritedDescriptor(localPath)
				if err != nil {
					return errcode.New(errcode.InvalidArgument, "%v; use - and redirect the output", err)
				}
				return errors.Join(getIntoStream(command, source, output), output.Close())
			}
			if localPath == "" {
				return errcode.New(errcode.InvalidArgument, "LOCAL is empty, expected a path or -")
			}
			endsInSlash := os.IsPathSeparator(localPath[len(localPath)-1])
			if info, err := os.Stat(localPath); err != nil && endsInSlash {
				return err
			} else if err == nil && info.IsDir() {
				isDirectory, err := source.isDirectory(ctx)
				if err != nil {
					return err
				}
				if !isDirectory || endsInSlash {
					localPath = transfer.JoinPath(filepath.ToSlash(localPath), getEntryName(source.path))
					options.IsNameAppended = true
				}
			}
			return c.runTransfer(command, options, arguments[0], func(options transfer.Options) error {
				return transfer.Get(ctx, source.volume, source.path, localPath, options)
			})
		}),
	}
	addTransferFlags(command, &options)
	return command
}

// isFileDescriptorPath reports whether path names a descriptor that is closed or a regular file's. transfer.Get would replace those.
func isFileDescriptorPath(path string) bool {
	info, err := os.Stat(path)
	return (err != nil || info.Mode().IsRegular()) && atomicfile.IsDescriptorPath(path)
}

func getIntoStream(command *cobra.Command, source location, output io.Writer) error {
	if err := checkStreamFlags(command); err != nil {
		return err
	}
	_, err := source.volume.Get(command.Context(), source.path, output)
	return err
}
