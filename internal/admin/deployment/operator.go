package deployment

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/process"
)

// AddOperator writes a client.toml and a certificate to a new outputDirectory. The operator administers
// the cluster, and has no identity and so no volume's keys.
func AddOperator(directory, name, outputDirectory string) error {
	authority, err := pki.LoadAuthority(getAuthorityPaths(directory))
	if err != nil {
		return err
	}
	server, err := process.LoadConfig(filepath.Join(GetNodeDirectory(directory, formatName(process.RoleMeta, 0)), ServerConfigName))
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
	for _, member := range server.MetaServers {
		file.MetaAddresses = append(file.MetaAddresses, member.Address)
	}
	return file.Write(path)
}
