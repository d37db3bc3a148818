package cluster

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxPageTokenSize bounds a token that is a record's key.
const maxPageTokenSize = 2 * MaxNameSize

func validatePageRequest(request *wire.PageRequest) error {
	if len(request.PageToken) > maxPageTokenSize {
		return errcode.New(errcode.InvalidArgument, "page_token has %d bytes, limit %d", len(request.PageToken), maxPageTokenSize)
	}
	return nil
}

// handleListConnectedDevices lists the owners of live sessions.
func (s *service) handleListConnectedDevices(ctx context.Context, _ rpc.Peer, request *wire.PageRequest) (*wire.ListConnectedDevicesResponse, error) {
	if err := validatePageRequest(request); err != nil {
		return nil, err
	}
	response := &wire.ListConnectedDevicesResponse{}
	return response, s.group.Read(ctx, func(reader kv.Reader) error {
		scanPrefix(reader, []byte{prefixSessionOwner}, request.PageToken, func(owner, value []byte) bool {
			if len(response.Devices) == maxPageVolumes {
				response.NextPageToken = bytes.Clone(owner)
				return false
			}
			count, _ := binary.Varint(value)
			names := findDeviceNames(reader, decodePrincipal(string(owner)))
			response.Devices = append(response.Devices, &wire.ListConnectedDevicesResponse_Device{
				Principal: string(owner), MemberName: names.GetMemberName(), DeviceName: names.GetDeviceName(), SessionCount: uint64(count),
			})
			return true
		})
		return nil
	})
}

// findDeviceNames returns the device's enrolment, or else its approval in its first volume, or nil.
func findDeviceNames(reader kv.Reader, deviceKey []byte) (approval *wire.Approval) {
	if len(deviceKey) != ed25519.PublicKeySize {
		return nil
	}
	for _, enrolment := range listEnrolments(reader, getPersonName(reader, deviceKey)) {
		if bytes.Equal(enrolment.DeviceKey, deviceKey) {
			return enrolment
		}
	}
	scanPrefix(reader, encodeRoleKey(deviceKey, ""), nil, func(name, _ []byte) bool {
		approval = findApproval(reader, findVolumeByName(reader, string(name)).GetId(), deviceKey)
		return false
	})
	return approval
}
