package main

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/transfer"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

const transferHelp = `Modes, modification times, links and holes are kept. A file is copied into the destination if that
is a directory. With -r the destination becomes the copy of the source directory, or holds the copy
if it ends in a slash. A rerun skips the finished files that have not changed on either side.`

func addTransferFlags(command *cobra.Command, options *transfer.Options) {
	command.Flags().BoolVarP(&options.Recursive, "recursive", "r", false, "copy a directory with its contents, in parallel")
	command.Flags().BoolVar(&options.Resume, "resume", false, "also skip files whose copy has the same size and modification time")
	command.Flags().StringArrayVar(&options.Exclude, "exclude", nil, "leave out names that match this `pattern`, or paths below the source if it has a slash; repeatable")
	command.Flags().BoolVar(&options.KeepOwners, "owners", false, "keep numeric owners and groups (Linux)")
	command.Flags().BoolVar(&options.KeepExtendedAttributes, "xattrs", false, "keep extended attributes that start with user. (Linux)")
	command.Flags().Bool("verify", false, "then read both sides again, and compare types, contents and link targets")
	command.Flags().BoolVar(&options.Delete, "delete", false, "with -r, then remove the entries of the destination that the source lacks, unless they are excluded")
	command.Flags().Bool("dry-run", false, "only print what would change: each destination, after 'delete ' for a removal")
	options.Warn = newWarningPrinter(command)
	if directory, err := os.UserCacheDir(); err == nil {
		options.CheckpointDirectory = filepath.Join(directory, "blindfs", "checkpoints")
	}
}

// checkStreamFlags refuses the flags that a copy from standard input or to standard output would ignore.
func checkStreamFlags(command *cobra.Command) error {
	for _, name := range []string{"exclude", "owners", "xattrs", "verify", "dry-run", "delete"} {
		if command.Flags().Changed(name) {
			return errcode.New(errcode.InvalidArgument, "--%s needs a local path, not - or a descriptor", name)
		}
	}
	return nil
}

// removeDotComponents removes each "." that follows a slash. Unlike path.Clean, it keeps "..", which can follow a symbolic link.
func removeDotComponents(filePath string) string {
	components := strings.Split(filePath, "/")
	kept := slices.DeleteFunc(components[1:], func(component string) bool { return component == "." })
	return cmp.Or(strings.Join(components[:1+len(kept)], "/"), "/")
}

// runTransfer completes options from the flags of command, and calls run with them.
func (c *connection) runTransfer(command *cobra.Command, options transfer.Options, volumeArgument string, run func(transfer.Options) error) error {
	if isDryRun, _ := command.Flags().GetBool("dry-run"); isDryRun {
		formatName := newNameFormatter(command.OutOrStdout())
		options.DryRun = func(change transfer.Change) error {
			line := formatName(removeDotComponents(change.Destination))
			if change.IsDeletion {
				line = "delete " + line
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), line)
			return err
		}
		return run(options)
	}
	if verifies, _ := command.Flags().GetBool("verify"); verifies {
		session, err := client.Dial(command.Context(), c.config)
		if err != nil {
			return err
		}
		verifier := &connection{Client: session, config: c.config, defaultVolume: c.defaultVolume}
		defer verifier.Close()
		opened, err := verifier.openLocation(command.Context(), volumeArgument)
		if err != nil {
			return err
		}
		options.Verifier = opened.volume
	}
	options.Progress = &transfer.Progress{}
	stop := showProgress(command.ErrOrStderr(), &options)
	err := run(options)
	if stop(); options.Delete {
		_, _ = fmt.Fprintf(command.ErrOrStderr(), "deleted %d entries\n", options.Progress.DeletedCount.Load())
	}
	if err == nil && options.Verifier != nil {
		_, err = fmt.Fprintf(command.ErrOrStderr(), "verified %d entries\n", options.Progress.VerifiedCount.Load())
	}
	return err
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
				if err := checkStreamFlags(command); err != nil {
					return err
				}
				_, err := target.volume.Put(ctx, target.path, openInput(command), vfs.PutOptions{})
				return err
			}
			info, err := os.Stat(localPath)
			if err != nil {
				return err
			}
			if options.IsNameAppended, err = target.appendName(ctx, filepath.ToSlash(localPath), info); err != nil {
				return err
			}
			return c.runTransfer(command, options, arguments[1], func(options transfer.Options) error {
				return transfer.Put(ctx, target.volume, localPath, target.path, options)
			})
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
