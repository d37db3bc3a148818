package readlease

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// Key prefixes. A volume ID follows each, and an object is a kind byte and a file ID.
const (
	prefixVolume byte = 0x50 + iota // -> the number of leases; absent if 0
	prefixObject                    // object -> a holder ID and a token per lease
	prefixHolder                    // holder ID -> wire.LeaseHolderRecord
	prefixLease                     // holder ID, object -> token
)

// grantSize is the size of one lease in the record of an object.
const grantSize = 16

// Object is what a lease covers within a volume, as in wire.ReadLease.
type Object struct {
	File       format.FileID
	IsContents bool
}

func getObject(lease *wire.ReadLease) Object {
	return Object{format.FileID(lease.File), lease.IsContents}
}

func (o Object) appendTo(key []byte) []byte {
	var kind byte
	if o.IsContents {
		kind = 1
	}
	return append(append(key, kind), o.File[:]...)
}

// holderKey is a comparable wire.LeaseHolder.
type holderKey struct {
	volume format.VolumeID
	id     uint64
}

func getHolderKey(holder *wire.LeaseHolder) holderKey {
	return holderKey{format.VolumeID(holder.GetVolume()), holder.GetId()}
}

func encodeVolumeKey(prefix byte, volume format.VolumeID) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefix), uint64(volume))
}

func (h holderKey) encode(prefix byte) []byte {
	return binary.BigEndian.AppendUint64(encodeVolumeKey(prefix, h.volume), h.id)
}

// loadRecord returns nil if the holder has no lease.
func (h holderKey) loadRecord(reader kv.Reader) *wire.LeaseHolderRecord {
	return wire.DecodeStored[wire.LeaseHolderRecord](reader.Get(h.encode(prefixHolder)))
}

// listLeases returns up to limit leases of the holder.
func (h holderKey) listLeases(reader kv.Reader, limit int) (leases []*wire.ReadLease) {
	prefix := h.encode(prefixLease)
	reader.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		leases = append(leases, &wire.ReadLease{IsContents: key[len(prefix)] != 0, File: key[len(prefix)+1:], Token: binary.BigEndian.Uint64(value)})
		return len(leases) < limit
	})
	return leases
}

// listHolders returns, in ascending order, up to limit holders above after.
func listHolders(reader kv.Reader, after holderKey, limit int) (holders []holderKey) {
	reader.Scan(append(after.encode(prefixHolder), 0), []byte{prefixHolder + 1}, func(key, _ []byte) bool {
		holders = append(holders, holderKey{format.VolumeID(binary.BigEndian.Uint64(key[1:])), binary.BigEndian.Uint64(key[9:])})
		return len(holders) < limit
	})
	return holders
}

// CountLeases returns the number of leases that a volume has in the shard.
func CountLeases(reader kv.Reader, volume format.VolumeID) uint64 {
	if value := kv.Get(reader, encodeVolumeKey(prefixVolume, volume)); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// ConflictError is the result of a command that changed nothing, because leases are in its way.
type ConflictError struct {
	leases map[holderKey][]*wire.ReadLease
	// ownHolderID is the holder that sent the command, or 0.
	ownHolderID uint64
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("%d holders have read leases on the objects of the change", len(e.leases))
}

// Unwrap makes a caller that does not recall the leases try again.
func (e *ConflictError) Unwrap() error { return errcode.New(errcode.Overloaded, "%s", e.Error()) }

// Check must precede every change of objects. It returns a *ConflictError if they have leases other than own,
// which may be nil. For a volume without leases it costs one cached read.
func Check(reader kv.Reader, volume format.VolumeID, own *wire.OwnReadLeases, objects ...Object) error {
	if CountLeases(reader, volume) == 0 {
		return nil
	}
	ownTokens := own.GetTokens()[:min(len(own.GetTokens()), wire.MaxOwnReadLeases)]
	conflicts := map[holderKey][]*wire.ReadLease{}
	for _, object := range objects {
		for grant := range slices.Chunk(reader.Get(object.appendTo(encodeVolumeKey(prefixObject, volume))), grantSize) {
			holder, token := holderKey{volume, binary.BigEndian.Uint64(grant)}, binary.BigEndian.Uint64(grant[8:])
			if holder.id != own.GetHolderId() || !slices.Contains(ownTokens, token) {
				conflicts[holder] = append(conflicts[holder], &wire.ReadLease{File: slices.Clone(object.File[:]), IsContents: object.IsContents, Token: token})
			}
		}
	}
	if len(conflicts) == 0 {
		return nil
	}
	return &ConflictError{conflicts, own.GetHolderId()}
}
