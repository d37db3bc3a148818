package devcluster_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/member"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

var (
	memberCount = flag.Int("members", 30_000, "number of members or people in the benchmarks")
	volumeCount = flag.Int("volumes", 100_000, "number of volumes in the benchmarks")
)

func measure(name string, count int, run func(index int)) {
	durations := make([]time.Duration, count)
	for index := range count {
		start := time.Now()
		run(index)
		durations[index] = time.Since(start)
	}
	slices.Sort(durations)
	fmt.Printf("%s: %d runs, median %v, maximum %v\n", name, count, durations[count/2], durations[count-1])
}

func runParallel(b *testing.B, count int, run func(index int) error) {
	var group errgroup.Group
	group.SetLimit(32)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	require.NoError(b, group.Wait())
}

// BenchmarkMembership logs the time to open a volume and to revoke or disable a member, on real processes.
func BenchmarkMembership(b *testing.B) {
	const volume, sampleCount = config.DefaultVolume, 50
	ctx, cluster := b.Context(), devclustertest.Start(b, devcluster.Options{})
	administrator := devclustertest.Dial(b, cluster)

	devices := make([]keyring.Device, *memberCount)
	runParallel(b, len(devices), func(index int) error {
		identity, err := keyring.GenerateIdentity()
		if err == nil {
			devices[index] = keyring.NewDevice(fmt.Sprint("member-", index), wire.Role_WRITER, identity)
		}
		return err
	})
	measure("add all members", 1, func(int) { require.NoError(b, administrator.AddDevices(ctx, volume, devices...)) })
	measure("create all volumes", 1, func(int) {
		runParallel(b, *volumeCount, func(index int) error { return administrator.CreateVolume(ctx, fmt.Sprint("matter-", index)) })
	})

	administratorFile, err := config.Load(cluster.ConfigPath())
	require.NoError(b, err)
	var configs []client.Config
	measure("invite, join and approve", 3, func(index int) {
		name, path := fmt.Sprint("joined-", index), filepath.Join(b.TempDir(), "client.toml")
		secret, err := administrator.Invite(ctx, volume, name, wire.Role_READER, time.Hour)
		require.NoError(b, err)
		text, err := administratorFile.FormatInvitation(secret)
		require.NoError(b, err)
		secret, err = config.ReadInvitation(strings.NewReader(text))
		require.NoError(b, err)
		identity, err := config.Join(ctx, path, secret, config.JoinOptions{DeviceName: "laptop", Timeout: time.Minute})
		require.NoError(b, err)
		_, err = administrator.Approve(ctx, volume, name, identity.Fingerprint())
		require.NoError(b, err)
		file, err := config.Load(path)
		require.NoError(b, err)
		loaded, err := file.ClientConfig()
		require.NoError(b, err)
		configs = append(configs, loaded)
	})
	connectAndOpen := func(clientConfig client.Config, name string) error {
		dialed, err := client.Dial(ctx, clientConfig)
		if err != nil {
			return err
		}
		defer dialed.Close()
		_, err = dialed.OpenVolume(ctx, name)
		return err
	}
	administratorConfig, err := administratorFile.ClientConfig()
	require.NoError(b, err)
	measure("connect and open the large volume", sampleCount, func(int) { require.NoError(b, connectAndOpen(configs[0], volume)) })
	measure("connect and open a random volume for the first time", sampleCount, func(int) {
		require.NoError(b, connectAndOpen(administratorConfig, fmt.Sprint("matter-", rand.IntN(*volumeCount))))
	})
	measure("list members", 3, func(int) {
		listed, _, err := administrator.ListMembers(ctx, volume)
		require.NoError(b, err)
		require.Len(b, listed, 2+len(devices)+len(configs))
	})
	measure("revoke", len(configs), func(index int) {
		require.NoError(b, administrator.Revoke(ctx, volume, fmt.Sprint("joined-", index), ""))
		require.ErrorIs(b, connectAndOpen(configs[index], volume), errcode.PermissionDenied)
	})
	operatorConfig := administratorConfig
	operatorConfig.Identity = nil
	operator, err := client.Dial(ctx, operatorConfig)
	require.NoError(b, err)
	defer operator.Close()
	disable := func(name string) {
		_, err := operator.Disable(ctx, name, member.DisableOptions{})
		require.NoError(b, err)
	}
	measure("disable a member of one volume", 3, func(index int) { disable(fmt.Sprint("member-", index)) })
	measure("renew the key of the large volume", 1, func(int) { require.NoError(b, administrator.ReplaceRetiredKey(ctx, volume)) })
	measure("disable a member of every volume", 1, func(int) {
		_, err := operator.Disable(ctx, keyring.AdministratorName, member.DisableOptions{Device: "primary"})
		require.NoError(b, err)
	})
}
