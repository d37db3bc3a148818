package deployment

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
)

// AddOperator writes a client.toml and a certificate to a new outputDirectory. The operator administers
// the cluster, and has no identity and so no volume's keys.
func AddOperator(ctx context.Context, directory, name, outputDirectory string, warn func(error)) error {
	authority, err := pki.LoadAuthority(getAuthorityPaths(directory))
	if err != nil {
		return err
	}
	if outputDirectory, err = filepath.Abs(outputDirectory); err != nil {
		return err
	}
	path := GetClientConfigPath(outputDirectory)
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return errcode.New(errcode.Exists, "%s; name a new directory", path)
	}
	if err := ensureCredentials(authority, rpc.Peer{Role: rpc.RoleClient, Name: name}, outputDirectory); err != nil {
		return err
	}
	file := config.File{TLS: getTLSPaths(outputDirectory)}
	if file.MetaAddresses, err = listMetaAddresses(ctx, directory, file.TLS, warn); err != nil {
		return err
	}
	return file.Write(path)
}
