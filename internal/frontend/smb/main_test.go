package smb_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/frontend/smb"
	"github.com/blindfs/blindfs/internal/frontend/smb/ntlm"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

func TestMain(m *testing.M) { os.Exit(devclustertest.Run(m)) }

const (
	shareName = "share"
	// changeDelay is how long a test lets a request wait.
	changeDelay = 5 * time.Second
	readWrite   = winfs.GenericRead | winfs.GenericWrite
)

var credential = ntlm.Credential{User: "user", Password: "password"}

// pipeListener accepts in-memory connections, which work in a synctest bubble.
type pipeListener struct {
	sockets chan net.Conn
	closed  chan struct{}
	close   func()
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.sockets:
		return socket, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { l.close(); return nil }
func (l *pipeListener) Addr() net.Addr { return nil }

func (l *pipeListener) dial() net.Conn {
	local, remote := net.Pipe()
	l.sockets <- remote
	socket := &bufferedConn{Conn: local, chunks: make(chan []byte, 4096)}
	go socket.receive()
	return socket
}

// bufferedConn has a receive buffer, so that the server does not wait for a client that has several requests in flight.
type bufferedConn struct {
	net.Conn
	chunks chan []byte
	unread []byte
}

func (c *bufferedConn) receive() {
	defer close(c.chunks)
	for buffer := make([]byte, 16<<10); ; {
		byteCount, err := c.Conn.Read(buffer)
		if err != nil {
			return
		}
		c.chunks <- slices.Clone(buffer[:byteCount])
	}
}

func (c *bufferedConn) Read(buffer []byte) (int, error) {
	for len(c.unread) == 0 {
		var isOpen bool
		if c.unread, isOpen = <-c.chunks; !isOpen {
			return 0, io.EOF
		}
	}
	byteCount := copy(buffer, c.unread)
	c.unread = c.unread[byteCount:]
	return byteCount, nil
}

// laptop is a client of the cluster, its SMB server, and one connection to that.
type laptop struct {
	*smbclient.Client
	t        testing.TB
	listener *pipeListener
}

func dialWithoutTimeout(cluster *simcluster.Cluster, host string) *vfs.Client {
	return vfs.NewClient(cluster.Dial(host, func(config *client.Config) { config.Timeout = -1 }), simcluster.VolumeName)
}

func openVolume(t testing.TB, session *vfs.Client) *vfs.Volume {
	volume, err := session.Volume(t.Context(), simcluster.VolumeName)
	require.NoError(t, err)
	return volume
}

func startLaptop(t testing.TB, cluster *simcluster.Cluster, host string) *laptop {
	return serveShare(t, winfs.NewShare(simcluster.VolumeName, openVolume(t, dialWithoutTimeout(cluster, host))))
}

func serveShare(t testing.TB, share *winfs.Share) *laptop {
	listener := &pipeListener{sockets: make(chan net.Conn), closed: make(chan struct{})}
	listener.close = sync.OnceFunc(func() { close(listener.closed) })
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() {
		assert.NoError(t, smb.Serve(ctx, listener, smb.Options{Share: share, ShareName: shareName, Authenticator: credential, Logger: slog.New(slog.DiscardHandler)}))
	})
	t.Cleanup(func() {
		cancel()
		server.Wait()
		share.Close()
	})
	return (&laptop{t: t, listener: listener}).connectAgain()
}

// connectAgain returns another connection to the same server.
func (l *laptop) connectAgain() *laptop {
	connected, err := smbclient.Connect(l.listener.dial(), credential, shareName)
	require.NoError(l.t, err)
	return &laptop{connected, l.t, l.listener}
}

// openFile opens or creates a file.
func (l *laptop) openFile(path string, access winfs.Access, shared winfs.ShareMode) *smbclient.File {
	l.t.Helper()
	file, err := l.Open(winfs.OpenRequest{Path: path, Access: access, ShareMode: shared, Disposition: winfs.OpenIf})
	require.NoError(l.t, err)
	return file
}

// tryOpen opens an existing file, and closes it at once.
func (l *laptop) tryOpen(path string, access winfs.Access, shared winfs.ShareMode) error {
	file, err := l.Open(winfs.OpenRequest{Path: path, Access: access, ShareMode: shared, Disposition: winfs.Open})
	if err != nil {
		return err
	}
	return file.Close()
}

func (l *laptop) writeFile(path, contents string) {
	l.t.Helper()
	file := l.openFile(path, readWrite, winfs.ShareAll)
	require.NoError(l.t, file.Write(0, []byte(contents)))
	require.NoError(l.t, file.Close())
}

func (l *laptop) readFile(path string) string {
	l.t.Helper()
	file, err := l.Open(winfs.OpenRequest{Path: path, Access: winfs.ReadData, ShareMode: winfs.ShareAll, Disposition: winfs.Open})
	require.NoError(l.t, err)
	defer file.Close()
	return readAll(l.t, file)
}

func readAll(t testing.TB, file *smbclient.File) string {
	t.Helper()
	data, err := file.Read(0, 1<<20)
	require.NoError(t, err)
	return string(data)
}

// runWithTwoLaptops calls test in a synctest bubble. The hosts are "alice" and "bob".
func runWithTwoLaptops(t *testing.T, test func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop)) {
	runWithTwoLaptopsAndOptions(t, simcluster.Options{}, test)
}

func runWithTwoLaptopsAndOptions(t *testing.T, options simcluster.Options, test func(t *testing.T, cluster *simcluster.Cluster, alice, bob *laptop)) {
	t.Parallel()
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		test(t, cluster, startLaptop(t, cluster, "alice"), startLaptop(t, cluster, "bob"))
	})
}
