package cluster

import (
	"context"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/blindfs/blindfs/internal/errcode"
	"github.com/blindfs/blindfs/internal/format"
	"github.com/blindfs/blindfs/internal/kv"
	"github.com/blindfs/blindfs/internal/rpc"
	"github.com/blindfs/blindfs/internal/wire"
)

// Limits on volumes.
const (
	MaxVolumes = 1_000_000
	// MaxNameSize is the size in bytes of the longest name of a volume, server or failure domain.
	MaxNameSize = 255
	// MaxVolumeSize is the size in bytes of the largest volume record, keyring included.
	MaxVolumeSize = 1 << 20
)

// validateName accepts printable UTF-8 of 1 to MaxNameSize bytes.
func validateName(field, name string) error {
	if len(name) == 0 || len(name) > MaxNameSize {
		return errcode.New(errcode.InvalidArgument, "%s has %d bytes, expected 1 to %d", field, len(name), MaxNameSize)
	}
	if !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return errcode.New(errcode.InvalidArgument, "%s %q contains a control character or invalid UTF-8", field, name)
	}
	return nil
}

func validateVolume(volume *wire.Volume) error {
	if err := validateName("volume name", volume.Name); err != nil {
		return err
	}
	switch {
	case strings.ContainsAny(volume.Name, ":/"):
		return errcode.New(errcode.InvalidArgument, "volume name %q contains ':' or '/'", volume.Name)
	case volume.Id == 0:
		return errcode.New(errcode.InvalidArgument, "volume %q has ID 0", volume.Name)
	case volume.BlockSize != format.BlockSize:
		return errcode.New(errcode.InvalidArgument, "volume %q has block_size %d, expected %d", volume.Name, volume.BlockSize, format.BlockSize)
	case volume.SizeVT() > MaxVolumeSize:
		return errcode.New(errcode.TooLarge, "the record of volume %q has %d bytes, limit %d", volume.Name, volume.SizeVT(), MaxVolumeSize)
	}
	return nil
}

func encodeVolumeKey(name string) []byte {
	return append([]byte{prefixVolume}, name...)
}

func applyCreateVolume(tx kv.Writer, volume *wire.Volume) error {
	nameKey := encodeIDKey(prefixVolumeName, volume.Id)
	switch existingName := tx.Get(nameKey); {
	case existingName != nil && string(existingName) == volume.Name:
		return nil
	case existingName != nil:
		return errcode.New(errcode.Exists, "volume ID %016x", volume.Id)
	case tx.Get(encodeVolumeKey(volume.Name)) != nil:
		return errcode.New(errcode.Exists, "volume %q", volume.Name)
	case volumeCount.get(tx) >= MaxVolumes:
		return errcode.New(errcode.TooLarge, "create volume %q: the limit of %d volumes is reached", volume.Name, MaxVolumes)
	}
	value, err := volume.MarshalVT()
	if err != nil {
		return err
	}
	tx.Set(encodeVolumeKey(volume.Name), value)
	tx.Set(nameKey, []byte(volume.Name))
	volumeCount.add(tx, 1)
	return nil
}

func (s *service) createVolume(ctx context.Context, _ rpc.Peer, volume *wire.Volume) (*wire.Empty, error) {
	if err := validateVolume(volume); err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.propose(ctx, &wire.ClusterCommand{CreateVolume: volume}).err
}

func (s *service) getVolume(ctx context.Context, _ rpc.Peer, request *wire.GetVolumeRequest) (*wire.Volume, error) {
	if err := validateName("volume name", request.Name); err != nil {
		return nil, err
	}
	volume := &wire.Volume{}
	return volume, s.group.Read(ctx, func(reader kv.Reader) error {
		value := reader.Get(encodeVolumeKey(request.Name))
		if value == nil {
			return errcode.New(errcode.NotFound, "volume %q", request.Name)
		}
		return volume.UnmarshalVTUnsafe(value)
	})
}

// listVolumes ends a page with the record that reaches MaxVolumeSize.
func (s *service) listVolumes(ctx context.Context, _ rpc.Peer, request *wire.ListVolumesRequest) (*wire.ListVolumesResponse, error) {
	if len(request.After) > MaxNameSize {
		return nil, errcode.New(errcode.InvalidArgument, "after has %d bytes, limit %d", len(request.After), MaxNameSize)
	}
	response := &wire.ListVolumesResponse{}
	return response, s.group.Read(ctx, func(reader kv.Reader) (err error) {
		pageSize := 0
		reader.Scan(append(encodeVolumeKey(request.After), 0), []byte{prefixVolume + 1}, func(_, value []byte) bool {
			volume := &wire.Volume{}
			err = volume.UnmarshalVTUnsafe(value)
			response.Volumes = append(response.Volumes, volume)
			pageSize += len(value)
			return err == nil && pageSize < MaxVolumeSize
		})
		return err
	})
}
