package namespace_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRefusedHoldIsLoggedOnce(t *testing.T) {
	simcluster.Run(t, simcluster.Options{}, func(t *testing.T, cluster *simcluster.Cluster) {
		info, err := cluster.OpenVolume("creator").Create(t.Context(), format.RootID, "file", namespace.NewInode{})
		require.NoError(t, err)
		var output bytes.Buffer
		holder := cluster.Dial("holder", func(config *client.Config) { config.Logger = slog.New(slog.NewTextHandler(&output, nil)) })
		volume, err := holder.OpenVolume(t.Context(), simcluster.VolumeName)
		require.NoError(t, err)
		require.NoError(t, cluster.Dial("deleter", nil).DeleteVolume(t.Context(), simcluster.VolumeName))
		defer volume.Open(info.ID).Close()
		time.Sleep(10 * time.Second)
		holder.Close()
		require.Equal(t, 1, strings.Count(output.String(), "registration of open files failed"), "%s", &output)
	})
}
