package deployment

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/placement"
	"github.com/blindfs/blindfs/internal/protocol/retry"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/process"
)

// Issuer renews and revokes the certificates of a running cluster, with the authority's key.
type Issuer struct {
	directory     string
	authority     *pki.Authority
	credentials   *pki.Store
	pool          *rpc.Pool
	metaAddresses []string
	hasEffect     atomic.Bool
}

// HasEffect reports whether a call may have changed a certificate or a revocation.
func (i *Issuer) HasEffect() bool { return i.hasEffect.Load() }

// Outcome is the result of a change on one server.
type Outcome struct {
	ServerName string
	Err        error
}

// target is a server that an Issuer calls.
type target struct {
	name, address string
	role          rpc.Role
	method        pki.SyncMethod
}

// OpenIssuer loads the authority of a deployment. credentials are those of an administrator of its cluster.
func OpenIssuer(directory string, credentials *pki.Store, metaAddresses []string) (*Issuer, error) {
	authority, err := loadAuthorityOf(directory, credentials)
	if err != nil {
		return nil, err
	}
	revocations, err := pki.ReadRevocations(getAuthorityCertificatePath(directory))
	if err == nil {
		err = credentials.AddRevocations(revocations)
	}
	if err != nil {
		return nil, err
	}
	return &Issuer{directory: directory, authority: authority, credentials: credentials, pool: rpc.NewPool(credentials.GetNetwork()), metaAddresses: metaAddresses}, nil
}

// Close closes the connections.
func (i *Issuer) Close() { i.pool.Close() }

// RevokeServer voids all certificates that the named server has, and tells every other server, also in the
// other site of a mirrored pair.
func (i *Issuer) RevokeServer(ctx context.Context, name string) ([]Outcome, error) {
	server, err := process.LoadConfig(filepath.Join(GetNodeDirectory(i.directory, name), ServerConfigName))
	if err != nil {
		return nil, fmt.Errorf("find server %q: %w", name, err)
	}
	// The revocation must follow those that another copy of the directory has made.
	_ = i.credentials.SyncWithMetaServers(ctx, i.pool, i.metaAddresses) // updateServers reports the servers that do not answer.
	authority, err := i.authority.WithRevocations(i.credentials.ListRevocations())
	if err != nil {
		return nil, err
	}
	revocations := []*wire.Revocation{authority.Revoke(server.Name)}
	if err := errors.Join(pki.SaveRevocations(getAuthorityCertificatePath(i.directory), revocations), i.credentials.AddRevocations(revocations)); err != nil {
		return nil, err
	}
	i.hasEffect.Store(true) // Any later command of the issuer delivers the saved revocation.
	outcomes, err := i.updateServers(ctx, server.Name, func(t target) error {
		_, err := i.syncServer(ctx, t, nil)
		return err
	})
	if err != nil {
		return outcomes, err
	}
	return outcomes, i.revokeInPeerSite(ctx, server.Name)
}

// RenewCertificates gives every server, and the administrator, a new certificate for its present key.
func (i *Issuer) RenewCertificates(ctx context.Context) ([]Outcome, error) {
	outcomes, err := i.updateServers(ctx, "", func(t target) error {
		current, err := i.syncServer(ctx, t, nil)
		if err != nil {
			return err
		}
		authority, err := i.authority.WithRevocations(i.credentials.ListRevocations())
		if err != nil {
			return err
		}
		renewed, err := authority.Renew(current, rpc.Peer{Role: t.role, Name: t.name}, i.credentials.CheckRevocation)
		if err != nil {
			return err
		}
		i.hasEffect.Store(true)
		if current, err = i.syncServer(ctx, t, renewed); err != nil {
			return err
		}
		return checkReplacement(current, renewed)
	})
	// If no server accepts a certificate with this machine's date, the caller's own would lock it out.
	if err != nil || !slices.ContainsFunc(outcomes, func(outcome Outcome) bool { return outcome.Err == nil }) {
		return outcomes, err
	}
	own := i.credentials.GetCredentials()
	renewed, err := i.authority.Renew(own.GetCertificate().Raw, own.Peer, i.credentials.CheckRevocation)
	if err != nil {
		return outcomes, err
	}
	if err := i.credentials.InstallCertificate([][]byte{renewed}); err != nil {
		return outcomes, err
	}
	own = i.credentials.GetCredentials()
	if expiry := own.GetExpiry(); time.Until(expiry) < pki.RenewalPeriod {
		return outcomes, errcode.New(errcode.Conflict, "all certificates expire with the authority's on %s, which no renewal extends; restore backups into a new cluster before then",
			expiry.Format(time.DateOnly))
	}
	return outcomes, checkReplacement(own.GetCertificate().Raw, renewed)
}

// checkReplacement fails if a node has kept its current certificate because that expires after the renewed one.
func checkReplacement(encodedCurrent, encodedRenewed []byte) error {
	current, currentErr := x509.ParseCertificate(encodedCurrent)
	renewed, renewedErr := x509.ParseCertificate(encodedRenewed)
	if err := errors.Join(currentErr, renewedErr); err != nil || !current.NotAfter.After(renewed.NotAfter) {
		return err
	}
	return errcode.New(errcode.Conflict, "the certificate of %q was not replaced, because it expires %v after the new one; correct this machine's clock, or wait that long",
		current.Subject.CommonName, current.NotAfter.Sub(renewed.NotAfter))
}

func (i *Issuer) syncServer(ctx context.Context, t target, certificate []byte) (current []byte, err error) {
	return i.credentials.SyncWithServer(ctx, i.pool, t.method, t.address, &wire.ServerCredentials{Revocations: i.credentials.ListRevocations(), Certificate: certificate})
}

// updateServers calls update in parallel for every server but the excluded and the retired ones. Without a quorum,
// it returns the outcomes of the servers in the directory, and an error.
func (i *Issuer) updateServers(ctx context.Context, excludedName string, update func(target) error) ([]Outcome, error) {
	// This works without a quorum, which a stolen key can prevent. A server that it misses is reported below.
	_ = i.credentials.SyncWithMetaServers(ctx, i.pool, i.metaAddresses)
	if err := pki.SaveRevocations(getAuthorityCertificatePath(i.directory), i.credentials.ListRevocations()); err != nil {
		return nil, err
	}
	listTimeout := retry.GetAttemptTimeout(ctx, time.Now()).Duration / 3 // The rest is for the servers.
	listContext, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	targets, err := listTargets(listContext, metaclient.New(i.pool, i.metaAddresses))
	var listErr error
	if errors.Is(err, errcode.Unavailable) {
		listErr = fmt.Errorf("called only the servers in %s, which may lack some: %w", i.directory, err)
		targets, err = i.listConfiguredTargets()
	}
	if err != nil {
		return nil, fmt.Errorf("list the servers: %w", err)
	}
	outcomes := make([]Outcome, 0, len(targets))
	var calls sync.WaitGroup
	for _, t := range targets {
		if t.name != excludedName {
			outcomes = append(outcomes, Outcome{ServerName: t.name})
			outcome := &outcomes[len(outcomes)-1]
			calls.Go(func() { outcome.Err = update(t) })
		}
	}
	calls.Wait()
	return outcomes, listErr
}

func (i *Issuer) listConfiguredTargets() (targets []target, err error) {
	nodes, err := os.ReadDir(GetNodeDirectory(i.directory, ""))
	for _, node := range nodes {
		server, err := process.LoadConfig(filepath.Join(GetNodeDirectory(i.directory, node.Name()), ServerConfigName))
		switch {
		case err != nil:
			return nil, err
		case server.Role == process.RoleMeta:
			targets = append(targets, target{server.Name, server.Address, rpc.RoleMeta, wire.SyncMetaCredentials})
		default:
			targets = append(targets, target{server.Name, server.Address, rpc.RoleStorage, wire.SyncStorageCredentials})
		}
	}
	return targets, err
}

func listTargets(ctx context.Context, client *metaclient.Client) (targets []target, err error) {
	cluster, err := client.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	for index, name := range cluster.MetaNames {
		targets = append(targets, target{name, cluster.MetaAddresses[index], rpc.RoleMeta, wire.SyncMetaCredentials})
	}
	holdsGroups := map[int]bool{}
	for _, group := range cluster.Placement.GetGroups() {
		for _, index := range placement.ListHolders(group) {
			holdsGroups[int(index)] = true
		}
	}
	for index, server := range cluster.Placement.GetServers() {
		if isRetired := server.Address == "" || server.Down && server.Draining && !holdsGroups[index]; !isRetired {
			targets = append(targets, target{server.Name, server.Address, rpc.RoleStorage, wire.SyncStorageCredentials})
		}
	}
	return targets, nil
}
