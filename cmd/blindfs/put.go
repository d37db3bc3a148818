package main

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/frontend/transfer"
)

const transferHelp = `Modes, modification times, links and holes are kept. A file is copied into the destination if that
is a directory. With -r the destination becomes the copy of the source directory, or holds the copy
if it ends in a slash. A rerun skips the finished files that have not changed on either side.`

func addTransferFlags(command *cobra.Command, options *transfer.Options) {
	command.Flags().BoolVarP(&options.Recursive, "recursive", "r", false, "copy a directory with its contents, in parallel")
	command.Flags().BoolVar(&options.Resume, "resume", false, "also skip files whose copy has the same size and modification time")
	options.Warn = func(err error) { fmt.Fprintln(command.ErrOrStderr(), "warning:", escapeText(err.Error())) }
	if directory, err := os.UserCacheDir(); err == nil {
		options.CheckpointDirectory = filepath.Join(directory, "blindfs", "checkpoints")
	}
}

func newPutCommand(app *application) *cobra.Command {
	var options transfer.Options
	command := &cobra.Command{
		Use:   "put [-r] LOCAL PATH",
		Short: "Copy local files into a volume",
		Long:  "Put copies LOCAL, or standard input if it is -, to PATH. Each file is replaced atomically.\n\n" + transferHelp,
		Example: `  blindfs put report.pdf /report.pdf
  blindfs put -r photos /photos
  tar -c src | blindfs put - backups:/src.tar`,
		Args:   cobra.ExactArgs(2),
		PreRun: limitInterruptDelay,
		RunE: app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
			ctx, localPath := command.Context(), arguments[0]
			target, err := c.openLocation(ctx, arguments[1])
			if err != nil {
				return err
			}
			if localPath == "-" {
				_, err := target.volume.Put(ctx, target.path, openInput(command), blindfs.PutOptions{})
				return err
			}
			info, err := os.Stat(localPath)
			if err != nil {
				return err
			}
			isDirectory, err := target.isDirectory(ctx)
			if err != nil {
				return err
			}
			if isDirectory && (!info.IsDir() || strings.HasSuffix(target.path, "/")) {
				target.path = transfer.JoinPath(target.path, getEntryName(filepath.ToSlash(localPath)))
			}
			defer showProgress(command.ErrOrStderr(), &options)()
			return transfer.Put(ctx, target.volume, localPath, target.path, options)
		}),
	}
	addTransferFlags(command, &options)
	return command
}

// getEntryName returns the name that a copy of source gets in a directory. It is "." for a source
// without a name, whose entries are then copied into the directory itself.
func getEntryName(source string) string {
	if name := path.Base(source); name != ".." && name != "/" {
		return name
	}
	return "."
}
