package smb

import (
	"hash/crc32"

	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	sectorSize      = 512
	sectorsPerBlock = format.BlockSize / sectorSize
	maxNameLength   = 255
	fileSystemName  = "blindfs"
	// fileSystemAttributes are FILE_CASE_PRESERVED_NAMES, FILE_UNICODE_ON_DISK, FILE_NAMED_STREAMS and FILE_SUPPORTS_HARD_LINKS.
	fileSystemAttributes = 0x00440006
	deviceTypeDisk       = 0x07
	deviceIsMounted      = 0x20
	// sectorFlags say that the device and the partition are aligned.
	sectorFlags = 0x3
)

// getSerialNumber returns the same number on each client and after each restart.
func (s *server) getSerialNumber() uint32 { return crc32.ChecksumIEEE([]byte(s.ShareName)) }

var fileSystemClasses = map[uint8]infoClass{
	message.ClassFsVolume: {24, 0, func(r *request, _ *open) ([]byte, error) {
		label := message.EncodeText(r.ShareName)
		return message.Encode(message.FsVolumeInformation{VolumeSerialNumber: r.getSerialNumber(), VolumeLabelLength: uint32(len(label))}, label), nil
	}},
	message.ClassFsAttribute: {16, 0, func(*request, *open) ([]byte, error) {
		name := message.EncodeText(fileSystemName)
		return message.Encode(message.FsAttributeInformation{
			FileSystemAttributes: fileSystemAttributes, MaximumComponentNameLength: maxNameLength, FileSystemNameLength: uint32(len(name)),
		}, name), nil
	}},
	message.ClassFsSize: {0, 0, func(r *request, o *open) ([]byte, error) {
		capacity, err := o.GetCapacity(r.ctx)
		return message.Encode(message.FsSizeInformation{
			TotalAllocationUnits: capacity.TotalBlocks, AvailableAllocationUnits: capacity.AvailableBlocks,
			SectorsPerAllocationUnit: sectorsPerBlock, BytesPerSector: sectorSize,
		}), err
	}},
	message.ClassFsFullSize: {0, 0, func(r *request, o *open) ([]byte, error) {
		capacity, err := o.GetCapacity(r.ctx)
		return message.Encode(message.FsFullSizeInformation{
			TotalAllocationUnits: capacity.TotalBlocks, CallerAvailableAllocationUnits: capacity.AvailableBlocks,
			ActualAvailableAllocationUnits: capacity.FreeBlocks, SectorsPerAllocationUnit: sectorsPerBlock, BytesPerSector: sectorSize,
		}), err
	}},
	message.ClassFsDevice: {0, 0, fromConstant(message.FsDeviceInformation{DeviceType: deviceTypeDisk, Characteristics: deviceIsMounted})},
	message.ClassFsSectorSize: {0, 0, fromConstant(message.FsSectorSizeInformation{
		LogicalBytesPerSector: sectorSize, PhysicalBytesPerSectorForAtomicity: format.BlockSize, PhysicalBytesPerSectorForPerformance: format.BlockSize,
		FileSystemEffectivePhysicalBytesPerSectorForAtomicity: format.BlockSize, Flags: sectorFlags,
	})},
}
