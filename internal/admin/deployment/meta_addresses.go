package deployment

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/protocol/configfile"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/server/process"
)

const addressQueryTimeout = 3 * time.Second

// listMetaAddresses asks the cluster for its metadata servers, with the credentials at paths. Without an answer it
// calls warn, and returns those that directory names.
func listMetaAddresses(ctx context.Context, directory string, paths configfile.TLS, warn func(error)) ([]string, error) {
	last, _, err := loadLastNode(directory, process.RoleMeta)
	if err != nil {
		return nil, err
	}
	var addresses []string
	// Only this file, which an operator edits, has the address of a replaced server.
	if file, err := config.Load(GetClientConfigPath(directory)); err == nil {
		addresses = file.MetaAddresses
	}
	for _, member := range last.MetaServers {
		if !slices.Contains(addresses, member.Address) {
			addresses = append(addresses, member.Address)
		}
	}
	credentials, err := pki.OpenStore(pki.Files{AuthorityPath: paths.Authority, CertificatePath: paths.Certificate, KeyPath: paths.Key})
	if err != nil {
		return nil, err
	}
	pool := rpc.NewPool(credentials.GetNetwork())
	defer pool.Close()
	queryContext, cancel := context.WithTimeout(ctx, addressQueryTimeout)
	defer cancel()
	info, err := metaclient.New(pool, addresses).GetCluster(queryContext)
	if err != nil {
		warn(fmt.Errorf("meta_addresses is taken from %s and may include removed servers: %w", directory, err))
		return addresses, ctx.Err()
	}
	return info.MetaAddresses, nil
}
