package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/blindfs/blindfs/internal/admin/deployment"
	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/server/process"
)

// foreignStartCount is how often the foreign cluster starts. Each start raises its Raft terms.
const foreignStartCount = 5

// prepareLastingFaults restarts all servers behind the proxy, which runs until ctx ends.
func (r *runner) prepareLastingFaults(ctx context.Context) error {
	if err := errors.Join(checkLinkFaults(), r.cluster.KillAll()); err != nil {
		return err
	}
	if slices.Contains(slices.Concat(r.Lasting.MetaKinds, r.Lasting.StorageKinds), KindForeignDisk) {
		if err := r.createForeignCluster(ctx); err != nil {
			return fmt.Errorf("create the foreign cluster: %w", err)
		}
	}
	for _, node := range r.cluster.Nodes() {
		if err := r.insertProxy(ctx, node); err != nil {
			return err
		}
	}
	restarted, err := devcluster.Up(ctx, r.getClusterOptions(0, 0))
	if err == nil {
		r.cluster = restarted // It has the new process IDs.
	}
	return err
}

// checkLinkFaults returns the reason why the proxy cannot find the process that has dialed a connection.
func checkLinkFaults() error {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp4", listener.Addr().String())
	if err != nil {
		return err
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		return err
	}
	defer accepted.Close()
	inode, err := getPeerSocketInode(accepted)
	if err == nil && !ownsSocket(os.Getpid(), inode) {
		err = fmt.Errorf("/proc lists no socket with inode %d", inode)
	}
	return err
}

// insertProxy gives the proxy the address of a stopped server, and the server the next loopback address.
func (r *runner) insertProxy(ctx context.Context, node devcluster.Node) error {
	path := filepath.Join(deployment.GetNodeDirectory(r.cluster.Directory(), node.ID), deployment.ServerConfigName)
	config, err := process.LoadConfig(path)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp4", node.Address)
	if err != nil {
		return err
	}
	address := listener.Addr().(*net.TCPAddr).AddrPort()
	config.ListenAddress = fmt.Sprintf("%s:%d", address.Addr().Next(), address.Port())
	go r.proxy.serveListener(ctx, listener, node.ID, config.ListenAddress)
	return config.Write(path)
}

// createForeignCluster leaves the disks of a stopped cluster whose servers have the same names.
func (r *runner) createForeignCluster(ctx context.Context) (err error) {
	options := r.getClusterOptions(r.MetaCount, r.StorageCount)
	options.Directory = filepath.Join(r.cluster.Directory(), "foreign")
	for range foreignStartCount {
		if r.foreignCluster, err = devcluster.Up(ctx, options); err != nil {
			return err
		}
		if err := r.foreignCluster.KillAll(); err != nil {
			return err
		}
	}
	return nil
}
