package backup_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/backup"
	"github.com/blindfs/blindfs/internal/client/clienttest"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simnet"
)

func TestBackupAndRestoreCompleteOnSlowLink(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runFixture(t, func(t *testing.T, f *fixture) {
		link, data := simnet.Faults{MinDelay: 25 * time.Millisecond, SharedBytesPerSecond: 250_000}, f.newData(12<<20)
		file := f.create(format.RootID, "file", namespace.NewInode{Data: data})
		f.source.Net.SetHostFaults("laptop", link)
		f.target.Net.SetHostFaults("restore", link)
		var stream bytes.Buffer
		_, err := backup.Write(f.ctx, dialWithoutKeys(f.source, "laptop"), backup.Source{VolumeName: volumeName}, &stream)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, clienttest.ReadFile(t, f.restore(stream.Bytes()), file)))
	})
}
