package mirror_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/client/session"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/knownbug"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

func (p *pair) addRemovalRecord(c *simcluster.Cluster) {
	paths := p.openDefault(c)
	require.NoError(p.t, paths.WriteFile(p.t.Context(), "/brief", nil, 0o644))
	require.NoError(p.t, paths.Remove(p.t.Context(), "/brief"))
}

func rekeyDefault(t *testing.T, administrator *client.Client) error {
	volume, err := administrator.OpenVolume(t.Context(), simcluster.VolumeName)
	if err == nil {
		_, err = volume.Rekey(t.Context(), &namespace.RekeyProgress{})
	}
	return err
}

// getRemovedNameEpoch returns the key epoch of the name in the record of addRemovalRecord.
func getRemovedNameEpoch(t *testing.T, administrator *client.Client) (epoch uint32) {
	volume, err := administrator.FetchVolume(t.Context(), simcluster.VolumeName)
	require.NoError(t, err)
	request := &wire.ReadFileAuditRequest{Volume: volume.Id, DeviceProof: administrator.SignDeviceProof(volume.Id)}
	response, err := session.Call(t.Context(), administrator.Client, format.GetVolumeShard(format.VolumeID(volume.Id), administrator.ShardCount()), wire.ReadFileAudit, request)
	require.NoError(t, err)
	for _, batch := range response.Batches {
		for _, record := range batch.Records {
			if record.Action == wire.FileAuditRecord_REMOVE {
				epoch = seal.GetEpoch(record.SealedName)
			}
		}
	}
	require.NotZero(t, epoch)
	return epoch
}

func TestRekeyBesideStandbyKeepsAuditedNames(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		ctx, administrator := t.Context(), p.dial(p.east)
		p.addRemovalRecord(p.east)
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, administrator.RotateKey(ctx, simcluster.VolumeName))
		require.ErrorContains(t, rekeyDefault(t, administrator), "the standby has not confirmed key epoch 2")
		require.EqualValues(t, 1, getRemovedNameEpoch(t, administrator), "the standby lacks epoch 2, so a failback would drop it")

		p.mirrorOnce(p.east, p.west)
		require.NoError(t, administrator.CreateVolume(ctx, "unmirrored"))
		require.NoError(t, rekeyDefault(t, administrator))
		require.EqualValues(t, 2, getRemovedNameEpoch(t, administrator))

		require.NoError(t, administrator.RotateKey(ctx, simcluster.VolumeName))
		result := make(chan error, 1)
		go func() { result <- rekeyDefault(t, administrator) }()
		time.Sleep(2 * time.Second)
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, <-result, "a rekey waits for the mirror")
		require.EqualValues(t, 3, getRemovedNameEpoch(t, administrator))
	})
}

func TestRekeyCoversAuditedNamesOfFormerPrimary(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		p.addRemovalRecord(p.east)
		p.switchSites(p.east, p.west)
		p.isFailback = true
		administrator := p.dial(p.west)
		require.NoError(t, administrator.RotateKey(t.Context(), simcluster.VolumeName))
		p.mirrorOnce(p.west, p.east)
		require.NoError(t, rekeyDefault(t, administrator))
		p.switchSites(p.west, p.east)

		administrator = p.dial(p.east)
		epoch := getRemovedNameEpoch(t, administrator)
		knownbug.ExpectFailure(t, "audit2-names", func(t require.TestingT) { require.EqualValues(t, 2, epoch) })
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, rekeyDefault(t, administrator))
		require.EqualValues(t, 2, getRemovedNameEpoch(t, administrator))
	})
}

func TestRekeyBesideStoppedMirrorReportsDamage(t *testing.T) {
	runSmallPair(t, simcluster.Options{}, func(t *testing.T, p *pair) {
		administrator := p.dial(p.east)
		p.addRemovalRecord(p.east)
		require.NoError(t, p.openDefault(p.east).WriteFile(t.Context(), "/lost", make([]byte, 1<<20), 0o644))
		p.mirrorOnce(p.east, p.west)
		eraseStorage(p.east)
		require.NoError(t, administrator.RotateKey(t.Context(), simcluster.VolumeName))
		err := rekeyDefault(t, administrator)
		require.ErrorContains(t, err, "the standby has not confirmed key epoch 2")
		require.True(t, errcode.IsDamage(err), "%v", err)
	})
}

func TestRekeyBesideStoppedMirrorFailsDefinitely(t *testing.T) {
	runSmallPair(t, simcluster.Options{MetaCount: 3}, func(t *testing.T, p *pair) {
		administrator := p.dial(p.east)
		p.addRemovalRecord(p.east)
		p.mirrorOnce(p.east, p.west)
		require.NoError(t, administrator.RotateKey(t.Context(), simcluster.VolumeName))
		err := rekeyDefault(t, administrator)
		require.ErrorContains(t, err, "the standby has not confirmed key epoch 2")
		knownbug.ExpectFailure(t, "rekey3", func(t require.TestingT) { require.NotErrorIs(t, err, errcode.OutcomeUnknown) })
	})
}
