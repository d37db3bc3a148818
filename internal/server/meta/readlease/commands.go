package readlease

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/consensus"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// Limits within one shard. A lease beyond them is not granted.
const (
	maxLeasesPerObject = 1024
	maxLeasesPerHolder = 1 << 17
	maxLeasesPerVolume = 1 << 22
	// requiredLeaseFactor multiplies these limits for a required lease, so that the others cannot use up its room.
	requiredLeaseFactor = 2
	// maxRequiredLeasesPerObject replaces maxLeasesPerObject, so that every client of a large cluster can run the same program.
	maxRequiredLeasesPerObject = 1 << 14
	// A holder that misses more revocations than this gets a new incarnation, and so drops all of its leases.
	maxMissedRevocations = 256
)

// Version is the current state of an object.
type Version struct {
	// Number and StoredBlockCount must equal those of a requested wire.ReadLease.
	Number, StoredBlockCount uint64
	// ChangeTimeNs is when Number was committed, in Unix nanoseconds.
	ChangeTimeNs int64
}

// VersionReader returns the version of an object. isLeasable is false if the object can disappear without a Check.
type VersionReader func(kv.Reader, format.VolumeID, Object) (version Version, isLeasable bool)

func validateLeases(holder *wire.LeaseHolder, lists ...[]*wire.ReadLease) error {
	if holder.GetVolume() == 0 || holder.GetId() == 0 {
		return errcode.New(errcode.InvalidArgument, "lease holder has volume %d and ID %d, expected neither to be 0", holder.GetVolume(), holder.GetId())
	}
	for _, leases := range lists {
		if len(leases) > wire.MaxReadLeasesPerRequest {
			return errcode.New(errcode.TooLarge, "request lists %d leases, expected at most %d", len(leases), wire.MaxReadLeasesPerRequest)
		}
		for _, lease := range leases {
			if _, err := format.ParseID[format.FileID](lease.GetFile()); err != nil {
				return err
			}
		}
	}
	return nil
}

// ApplyAcquisition releases leases, and grants those that are required or whose object has the requested version.
func ApplyAcquisition(tx kv.Writer, entry consensus.Entry, readVersion VersionReader, request *wire.AcquireReadLeasesRequest) (*wire.AcquireReadLeasesResponse, error) {
	if err := validateLeases(request.Holder, request.Requested, request.Released); err != nil {
		return nil, err
	}
	e := editHolder(tx, entry, getHolderKey(request.Holder))
	e.setSuspension(request.Sequence, request.IsSuspended)
	for _, lease := range request.Released {
		e.removeLease(lease)
		e.record.Revoked = slices.DeleteFunc(e.record.Revoked, func(revoked *wire.ReadLease) bool { return revoked.Token == lease.Token })
	}
	response := &wire.AcquireReadLeasesResponse{Incarnation: e.record.Incarnation}
	for _, lease := range request.Requested {
		version, isLeasable := readVersion(tx, e.volume, getObject(lease))
		isCurrent := version.Number == lease.Version && version.StoredBlockCount == lease.StoredBlockCount
		if !isLeasable || !isCurrent && !lease.IsRequired || !e.addLease(lease) {
			continue
		}
		response.GrantedTokens = append(response.GrantedTokens, lease.Token)
		if lease.IsRequired {
			response.Required = append(response.Required, &wire.ReadLease{
				File: lease.File, IsContents: lease.IsContents, Token: lease.Token, Version: version.Number, StoredBlockCount: version.StoredBlockCount,
			})
		}
	}
	e.save()
	return response, nil
}

// GrantToCreator grants the lease that own asks for on an inode that the same command has created. It returns the holder's
// incarnation, or 0 if it grants nothing. The holder must have another lease, so that a Keeper has admitted it.
func GrantToCreator(tx kv.Writer, entry consensus.Entry, volume format.VolumeID, own *wire.OwnReadLeases, inode format.FileID) uint64 {
	e := editHolder(tx, entry, holderKey{volume, own.GetHolderId()})
	if e.record.LeaseCount == 0 || !e.addLease(&wire.ReadLease{File: inode[:], Token: own.GetCreatedInodeToken()}) {
		return 0
	}
	e.save()
	return e.record.Incarnation
}

// ApplyRevocation ends leases, and keeps them for the holder's next renewal.
func ApplyRevocation(tx kv.Writer, entry consensus.Entry, command *wire.RevokeReadLeasesCommand) error {
	if err := validateLeases(command.Holder, command.Leases); err != nil {
		return err
	}
	if command.Term != 0 && command.Term != entry.Term {
		return errcode.New(errcode.NotLeader, "a revocation of term %d was proposed in term %d", command.Term, entry.Term)
	}
	e := editHolder(tx, entry, getHolderKey(command.Holder))
	if command.Term == 0 && !e.record.IsSuspended {
		return errcode.New(errcode.Conflict, "the lease holder is not suspended")
	}
	e.setSuspension(command.SuspensionSequence, true)
	for _, lease := range command.Leases {
		if e.removeLease(lease) {
			e.record.Revoked = append(e.record.Revoked, lease)
		}
	}
	if len(e.record.Revoked) > maxMissedRevocations {
		e.record.Incarnation, e.record.Revoked = getIncarnation(entry), nil
	}
	e.save()
	return nil
}

// ResetHolders makes every holder drop its leases, because a recovery can have lost a grant or a change of a leased object.
func ResetHolders(tx kv.Writer, entry consensus.Entry) {
	for _, holder := range listHolders(tx, holderKey{}, math.MaxInt) {
		e := editHolder(tx, entry, holder)
		e.record.Incarnation, e.record.Revoked = getIncarnation(entry), nil
		e.save()
	}
}

// getIncarnation differs between entries, although a recovery reuses the indices of the lost ones.
func getIncarnation(entry consensus.Entry) uint64 {
	return format.GetRecoveryBase(entry.GetRecoveryNumber()) + entry.Index
}

// holderEditor changes the leases of one holder, and keeps the counts. The caller must save it.
type holderEditor struct {
	holderKey
	tx               kv.Writer
	record           *wire.LeaseHolderRecord
	volumeLeaseCount uint64
}

func editHolder(tx kv.Writer, entry consensus.Entry, holder holderKey) *holderEditor {
	record := holder.loadRecord(tx)
	if record == nil {
		record = &wire.LeaseHolderRecord{Incarnation: getIncarnation(entry)}
	}
	return &holderEditor{holder, tx, record, CountLeases(tx, holder.volume)}
}

// setSuspension has no effect if the record has a later sequence.
func (e *holderEditor) setSuspension(sequence uint64, isSuspended bool) {
	if sequence > e.record.Sequence {
		e.record.Sequence, e.record.IsSuspended = sequence, isSuspended
	}
}

// splitGrants returns the key of an object's record, the holder's token in it or 0, and the grants of the others.
func (e *holderEditor) splitGrants(object Object) (key []byte, token uint64, otherGrants []byte) {
	key = object.appendTo(encodeVolumeKey(prefixObject, e.volume))
	for grant := range slices.Chunk(e.tx.Get(key), grantSize) {
		if binary.BigEndian.Uint64(grant) == e.id {
			token = binary.BigEndian.Uint64(grant[8:])
		} else {
			otherGrants = append(otherGrants, grant...)
		}
	}
	return key, token, otherGrants
}

// addLease reports whether the holder has the lease afterwards. A delayed request does not replace a later
// lease, whose recall would then name a token that the holder has dropped.
func (e *holderEditor) addLease(lease *wire.ReadLease) bool {
	key, token, grants := e.splitGrants(getObject(lease))
	if lease.Token <= token {
		return token != 0 && lease.Token == token
	}
	if token == 0 {
		objectLimit, factor := maxLeasesPerObject, uint64(1)
		if lease.IsRequired {
			objectLimit, factor = maxRequiredLeasesPerObject, requiredLeaseFactor
		}
		if len(grants) >= objectLimit*grantSize || uint64(e.record.LeaseCount) >= factor*maxLeasesPerHolder || e.volumeLeaseCount >= factor*maxLeasesPerVolume {
			return false
		}
		e.record.LeaseCount++
		e.volumeLeaseCount++
	}
	e.tx.Set(key, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(grants, e.id), lease.Token))
	e.tx.Set(getObject(lease).appendTo(e.encode(prefixLease)), binary.BigEndian.AppendUint64(nil, lease.Token))
	return true
}

// removeLease reports whether the holder had the lease.
func (e *holderEditor) removeLease(lease *wire.ReadLease) bool {
	key, token, grants := e.splitGrants(getObject(lease))
	if token == 0 || token != lease.Token {
		return false
	}
	e.record.LeaseCount--
	e.volumeLeaseCount--
	e.setOrDelete(key, grants, len(grants) > 0)
	e.tx.Delete(getObject(lease).appendTo(e.encode(prefixLease)))
	return true
}

func (e *holderEditor) save() {
	e.setOrDelete(e.encode(prefixHolder), wire.MustMarshal(e.record), e.record.LeaseCount > 0)
	e.setOrDelete(encodeVolumeKey(prefixVolume, e.volume), binary.BigEndian.AppendUint64(nil, e.volumeLeaseCount), e.volumeLeaseCount > 0)
}

func (e *holderEditor) setOrDelete(key, value []byte, isPresent bool) {
	if isPresent {
		e.tx.Set(key, value)
	} else {
		e.tx.Delete(key)
	}
}
