package mirror_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/fsck"
	"github.com/blindfs/blindfs/internal/admin/mirror"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// pair is two simulated clusters. east starts as the primary.
type pair struct {
	t          *testing.T
	east, west *simcluster.Cluster
	hostCount  int
	// isFailback gives a mirror the administrator's identity for its standby. A promotion sets it.
	isFailback bool
}

func runPair(t *testing.T, seed uint64, test func(t *testing.T, p *pair)) {
	simcluster.Run(t, simcluster.Options{Seed: seed}, func(t *testing.T, east *simcluster.Cluster) {
		test(t, &pair{t: t, east: east, west: simcluster.Start(t, simcluster.Options{Seed: seed, Primary: east})})
	})
}

func (p *pair) newHost() string {
	p.hostCount++
	return fmt.Sprint("host", p.hostCount)
}

func (p *pair) dial(c *simcluster.Cluster) *client.Client { return c.Dial(p.newHost(), nil) }

func removeKeys(config *client.Config) { config.Identity, config.Trust = nil, keyring.Trust{} }

func (p *pair) dialOperator(c *simcluster.Cluster) *client.Client {
	return c.Dial(p.newHost(), removeKeys)
}

// redial returns a device's client of another cluster.
func (p *pair) redial(c *simcluster.Cluster, device client.Config) (*client.Client, error) {
	device.MetaAddresses = c.GetMetaAddresses()
	dialed, err := client.Dial(p.t.Context(), device)
	if err == nil {
		p.t.Cleanup(func() { _ = dialed.Close() })
	}
	return dialed, err
}

func (p *pair) openVolume(c *client.Client, name string) *vfs.Volume {
	volume, err := vfs.NewClient(c, name).Volume(p.t.Context(), name)
	require.NoError(p.t, err)
	return volume
}

func (p *pair) openDefault(c *simcluster.Cluster) *vfs.Volume {
	return p.openVolume(p.dial(c), simcluster.VolumeName)
}

// runningMirror is a mirror process on hosts of its own.
type runningMirror struct {
	hosts []string
	// stop ends it, and returns its error.
	stop func() error
	done chan struct{}
}

func (p *pair) startMirror(primary, standby *simcluster.Cluster, options mirror.Options) *runningMirror {
	m := &runningMirror{hosts: []string{p.newHost(), p.newHost()}, done: make(chan struct{})}
	source, target := primary.Dial(m.hosts[0], removeKeys), standby.Dial(m.hosts[1], func(config *client.Config) {
		if !p.isFailback {
			removeKeys(config)
		}
	})
	if options.Interval == 0 {
		options.Interval = time.Second
	}
	if os.Getenv("BLINDFS_TEST_LOG") != "" {
		options.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var err error
	go func() {
		defer close(m.done)
		err = mirror.Run(ctx, source, target, options)
	}()
	m.stop = sync.OnceValue(func() error {
		cancel()
		<-m.done
		_, _ = source.Close(), target.Close()
		return err
	})
	p.t.Cleanup(func() { _ = m.stop() })
	return m
}

// killMirror ends m without another message.
func (p *pair) killMirror(m *runningMirror) {
	for _, host := range m.hosts {
		p.east.Net.Crash(host)
	}
	_ = m.stop()
}

func (p *pair) waitUntil(description string, isTrue func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(10 * time.Minute); !isTrue(); time.Sleep(250 * time.Millisecond) {
		require.True(p.t, time.Now().Before(deadline), "timeout: %s", description)
	}
}

// waitUntilMirrored returns once the standby reports that it has the present state of all volumes, or of the named ones.
func (p *pair) waitUntilMirrored(standby *simcluster.Cluster, names ...string) {
	p.t.Helper()
	c, now := p.dialOperator(standby), time.Now().UnixNano()
	defer c.Close()
	p.waitUntil("the standby is current", func() bool {
		site, siteErr := mirror.GetSite(p.t.Context(), c)
		volumes, err := mirror.ListVolumes(p.t.Context(), c)
		currentCount, volumeCount := 0, 0
		for _, volume := range volumes {
			if !chain.IsGroupName(volume.Name) {
				volumeCount++
			}
			if volume.InstantNs > now {
				currentCount++
			}
		}
		if len(names) > 0 {
			volumeCount = len(names)
		}
		return err == nil && siteErr == nil && site.Role == wire.Site_STANDBY && currentCount > 0 && currentCount == volumeCount
	})
}

// promote also confirms every volume.
func (p *pair) promote(standby *simcluster.Cluster) []*wire.MirroredVolume {
	volumes, err := mirror.Promote(p.t.Context(), p.dialOperator(standby))
	require.NoError(p.t, err)
	p.isFailback = true
	p.confirm(standby, "")
	return volumes
}

func (p *pair) confirm(promoted *simcluster.Cluster, headDirectory string) {
	site, err := mirror.GetSite(p.t.Context(), p.dialOperator(promoted))
	require.NoError(p.t, err)
	c := promoted.Dial(p.newHost(), func(config *client.Config) {
		config.Trust.HeadDirectory, config.Trust.Promotion.SiteEpoch = headDirectory, site.Epoch
	})
	require.NoError(p.t, mirror.VisitVolumes(p.t.Context(), c, func(ctx context.Context, name string) error {
		isWritable, err := mirror.ConfirmVolume(ctx, c, name)
		if err == nil && !isWritable {
			return fmt.Errorf("volume %q is not writable", name)
		}
		return err
	}))
}

func (p *pair) switchSites(primary, standby *simcluster.Cluster) {
	_, err := mirror.Switch(p.t.Context(), p.dialOperator(primary), p.dial(standby), mirror.Options{})
	require.NoError(p.t, err)
}

// checkBlocks waits until storage servers have deleted what they were told to, and then checks that they have every referenced block.
func (p *pair) checkBlocks(c *simcluster.Cluster) {
	time.Sleep(time.Minute)
	dialed := p.dial(c)
	report, err := fsck.Check(p.t.Context(), dialed.Pool(), dialed.Meta(), fsck.Options{})
	require.NoError(p.t, err)
	require.Empty(p.t, report.Unreadable)
	require.Empty(p.t, report.UnderReplicated)
}

// readTree describes each path of a volume.
func readTree(t *testing.T, volume *vfs.Volume) map[string]string {
	tree := map[string]string{}
	var visit func(directory string)
	visit = func(directory string) {
		entries, err := volume.ReadDir(t.Context(), directory)
		require.NoError(t, err)
		for _, entry := range entries {
			name := path.Join(directory, entry.Name())
			info, err := volume.Lstat(t.Context(), name)
			require.NoError(t, err)
			attributes, err := volume.ExtendedAttributes(t.Context(), name)
			require.NoError(t, err)
			tree[name] = fmt.Sprint(info.Mode(), info.Size(), info.ModTime().UnixNano(), attributes)
			if info.IsDir() {
				visit(name)
			} else if info.Mode()&fs.ModeSymlink == 0 && info.Size() < 1<<30 {
				data, err := volume.ReadFile(t.Context(), name)
				require.NoError(t, err, name)
				tree[name] += fmt.Sprintf(" %.8x", sha256.Sum256(data))
			}
		}
	}
	visit("/")
	return tree
}

func readSnapshot(t *testing.T, volume *vfs.Volume, name string) map[string]string {
	snapshot, err := volume.OpenSnapshot(t.Context(), name)
	require.NoError(t, err)
	return readTree(t, snapshot)
}

func listSnapshotNames(t *testing.T, volume *vfs.Volume) (names []string) {
	infos, err := volume.ListSnapshots(t.Context())
	require.NoError(t, err)
	for _, info := range infos {
		names = append(names, info.Name)
	}
	return names
}

func listHosts(c *simcluster.Cluster) (hosts []string) {
	for _, node := range c.GetNodes() {
		hosts = append(hosts, node.Name)
	}
	return hosts
}

func startAll(c *simcluster.Cluster) {
	for _, node := range c.GetNodes() {
		node.Start()
	}
}
