package blindfs_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestClientsThatShareSlowLinkAllSucceed(t *testing.T) {
	simcluster.Run(t, simcluster.Options{StorageCount: 3}, func(t *testing.T, cluster *simcluster.Cluster) {
		data := clienttest.NewRandomBytes(1, 1_100_000)
		var laptops []laptop
		for range 10 {
			laptops = append(laptops, openLaptop(t, cluster, 2, 40*time.Millisecond))
		}
		var puts errgroup.Group
		for index, l := range laptops {
			puts.Go(func() error {
				return getError(l.Put(t.Context(), fmt.Sprint("/file", index), bytes.NewReader(data), blindfs.PutOptions{}))
			})
		}
		err := puts.Wait()
		knownbug.ExpectIntermittentFailure(t, "net3", func(t require.TestingT) { require.NoError(t, err) })
	})
}
