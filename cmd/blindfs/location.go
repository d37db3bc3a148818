package main

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// location is a parsed PATH argument.
type location struct {
	volume     *vfs.Volume
	volumeName string
	// snapshotName is empty for the live volume.
	snapshotName string
	path         string
}

// locationPattern matches [VOLUME:][@SNAPSHOT][/dir/file]. Neither name can contain ':' or '/'.
var locationPattern = regexp.MustCompile(`(?s)^(?:([^:/]+):)?(?:@([^:/]+))?(/.*)?$`)

// parseLocation leaves the names that argument omits empty. Only a snapshot can omit the path, which is then its root.
func parseLocation(argument string) (location, error) {
	match := locationPattern.FindStringSubmatch(argument)
	if match == nil || match[2]+match[3] == "" {
		return location{}, errcode.New(errcode.InvalidArgument, "path is %q, expected /dir/file or VOLUME:/dir/file", argument)
	}
	return location{volumeName: match[1], snapshotName: match[2], path: cmp.Or(match[3], "/")}, nil
}

func (c *connection) openLocation(ctx context.Context, argument string) (l location, err error) {
	if l, err = parseLocation(argument); err != nil {
		return l, err
	}
	if l.volumeName == "" {
		l.volumeName = c.defaultVolume
	}
	if l.volume, err = c.openVolume(ctx, l.volumeName); err == nil && l.snapshotName != "" {
		l.volume, err = l.volume.OpenSnapshot(ctx, l.snapshotName)
	}
	return l, err
}

// withLocations adapts a command body that is run for each PATH argument. As in coreutils, a
// failure does not keep the remaining arguments from being processed.
func (app *application) withLocations(run func(*cobra.Command, location) error) func(*cobra.Command, []string) error {
	return app.withConnection(func(command *cobra.Command, c *connection, arguments []string) error {
		var failures []error
		for _, argument := range arguments {
			target, err := c.openLocation(command.Context(), argument)
			if err == nil {
				err = run(command, target)
			}
			failures = append(failures, err)
		}
		return errors.Join(failures...)
	})
}

// isDirectory reports whether l is an existing directory. A path that ends in a slash must be one.
func (l location) isDirectory(ctx context.Context) (bool, error) {
	info, err := l.volume.Stat(ctx, l.path)
	switch mustBeDirectory := strings.HasSuffix(l.path, "/"); {
	case errors.Is(err, fs.ErrNotExist) && !mustBeDirectory:
		return false, nil
	case info == nil: // A file whose contents are lost has both an info and an error.
		return false, err
	case mustBeDirectory && !info.IsDir():
		return false, errcode.New(errcode.NotDirectory, "%s", l.path)
	}
	return info.IsDir(), nil
}
