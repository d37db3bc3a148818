package fileaudit

// A rekey reseals the names in the records of renames and removals, and in the FileAuditNames.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxScannedValues bounds the work for one page of ListNames.
const maxScannedValues = 8 * wire.MaxFileAuditRecords

type storedValue interface{ MarshalVT() ([]byte, error) }

// nameField is a sealed name within a stored value.
type nameField struct {
	parent, file []byte
	sealedName   *[]byte
}

// decodeNameFields decodes the value of a record or a name. key lacks the volume.
func decodeNameFields(key, value []byte) (storedValue, []nameField) {
	if key[0] == prefixRecord {
		record := wire.DecodeStored[wire.FileAuditRecord](value)
		return record, []nameField{{record.Parent, record.File, &record.SealedName}}
	}
	name := wire.DecodeStored[wire.FileAuditName](value)
	return name, []nameField{{name.Parent, key[1:], &name.SealedName}, {name.RenamedParent, key[1:], &name.RenamedSealedName}}
}

func validateNameKey(key []byte) error {
	if len(key) == 0 || len(key) > maxRecordKeySize || key[0] != prefixRecord && key[0] != prefixName {
		return errcode.New(errcode.InvalidArgument, "key of %d bytes is not that of a record or name of the file audit", len(key))
	}
	return nil
}

// ListNames answers a request. A page can be empty and have a successor.
func ListNames(reader kv.Reader, request *wire.ListAuditedNamesRequest) (*wire.ListAuditedNamesResponse, error) {
	first, response := request.PageToken, &wire.ListAuditedNamesResponse{}
	if len(first) == 0 {
		first = []byte{prefixRecord}
	} else if err := validateNameKey(first); err != nil {
		return nil, err
	}
	if first[0] == prefixRecord {
		response.NextPageToken = []byte{prefixName}
	}
	prefix, scannedCount := encodeVolumeKey(first[0], request.Volume, nil), 0
	reader.Scan(slices.Concat(prefix, first[1:]), kv.GetPrefixEnd(prefix), func(storedKey, value []byte) bool {
		key := slices.Concat(first[:1], storedKey[len(prefix):])
		_, fields := decodeNameFields(key, value)
		if scannedCount++; scannedCount > maxScannedValues || len(response.Names)+len(fields) > wire.MaxFileAuditRecords {
			response.NextPageToken = key
			return false
		}
		for _, field := range fields {
			if sealed := *field.sealedName; len(sealed) >= format.SealOverhead && binary.BigEndian.Uint32(sealed) < request.KeyEpoch {
				response.Names = append(response.Names, &wire.AuditedName{Key: key, Parent: field.parent, File: field.file, SealedName: sealed})
			}
		}
		return true
	})
	if response.NameCount = uint32(len(response.Names)); request.OmitNames {
		response.Names = nil
	}
	return response, nil
}

// ValidateReseal checks the number and sizes of the names.
func ValidateReseal(request *wire.ResealAuditedNamesRequest) error {
	if len(request.Names) > wire.MaxFileAuditRecords {
		return errcode.New(errcode.TooLarge, "request has %d names, limit %d", len(request.Names), wire.MaxFileAuditRecords)
	}
	for _, name := range request.Names {
		if err := validateNameKey(name.GetKey()); err != nil {
			return err
		}
		if size := len(name.ResealedName); size < format.SealOverhead || size > wire.MaxSealedNameSize || len(name.SealedName) == 0 {
			return errcode.New(errcode.InvalidArgument, "sealed_name has %d bytes and resealed_name %d, expected %d to %d", len(name.SealedName), size, format.SealOverhead, wire.MaxSealedNameSize)
		}
	}
	return nil
}

// GetMaxKeyEpoch returns the highest epoch of the resealed names of a valid request.
func GetMaxKeyEpoch(request *wire.ResealAuditedNamesRequest) (epoch uint32) {
	for _, name := range request.Names {
		epoch = max(epoch, binary.BigEndian.Uint32(name.ResealedName))
	}
	return epoch
}

// ApplyReseal skips the names that have expired or changed.
func ApplyReseal(tx kv.Writer, request *wire.ResealAuditedNamesRequest) error {
	if err := ValidateReseal(request); err != nil {
		return err
	}
	for _, name := range request.Names {
		key := encodeVolumeKey(name.Key[0], request.Volume, name.Key[1:])
		value := tx.Get(key)
		if value == nil {
			continue
		}
		message, fields := decodeNameFields(name.Key, value)
		for _, field := range fields {
			if bytes.Equal(*field.sealedName, name.SealedName) {
				*field.sealedName = name.ResealedName
				tx.Set(key, wire.MustMarshal(message))
			}
		}
	}
	return nil
}
