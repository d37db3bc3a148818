package mirror_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func TestRekeyBesideStandbyKeepsAuditedNames(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, administrator, paths := t.Context(), p.dial(p.east), p.openDefault(p.east)
		require.NoError(t, paths.WriteFile(ctx, "/brief", nil, 0o644))
		require.NoError(t, paths.Remove(ctx, "/brief"))
		volume, err := administrator.OpenVolume(ctx, simcluster.VolumeName)
		require.NoError(t, err)
		rekey := func() (nameEpoch uint32) {
			_, err := volume.Rekey(ctx, &namespace.RekeyProgress{})
			require.NoError(t, err)
			request := &wire.ReadFileAuditRequest{Volume: uint64(volume.GetID()), DeviceProof: administrator.SignDeviceProof(uint64(volume.GetID()))}
			response, err := session.Call(ctx, administrator.Client, format.GetVolumeShard(volume.GetID(), administrator.ShardCount()), wire.ReadFileAudit, request)
			require.NoError(t, err)
			for _, batch := range response.Batches {
				for _, record := range batch.Records {
					if record.Action == wire.FileAuditRecord_REMOVE {
						nameEpoch = seal.GetEpoch(record.SealedName)
					}
				}
			}
			return nameEpoch
		}
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, administrator.RotateKey(ctx, simcluster.VolumeName))
		require.EqualValues(t, 1, rekey(), "the standby lacks epoch 2, so a failback would drop it")

		p.mirrorOnce(p.east, p.west)
		nameEpoch := rekey()
		knownbug.ExpectFailure(t, "audit2-names", func(t require.TestingT) { require.EqualValues(t, 2, nameEpoch) })
	})
}
