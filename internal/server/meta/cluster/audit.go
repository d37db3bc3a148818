package cluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const maxPageAuditEntries = 1024

// auditWriter derives the audit log from one command's writes to the tables that decide access. So no
// command can change access without an entry, and a repeated one, which changes nothing, adds none.
// The log is never trimmed.
type auditWriter struct {
	kv.Writer
	time   time.Time
	caller string
	// serviceTime is 0 for a command from below feature level 2.
	serviceTime time.Duration
	// callerMember is looked up once, because the command may remove the caller.
	callerMember string
}

// hasFeatureLevel2 reports whether the command was proposed at that level.
func (w *auditWriter) hasFeatureLevel2() bool { return w.serviceTime != 0 }

// Set implements kv.Writer.
func (w *auditWriter) Set(key, value []byte) {
	w.recordChange(key, value)
	w.Writer.Set(key, value)
}

// Delete implements kv.Writer.
func (w *auditWriter) Delete(key []byte) {
	w.recordChange(key, nil)
	w.Writer.Delete(key)
}

func (w *auditWriter) recordChange(key, value []byte) {
	switch key[0] {
	case prefixVolume:
		w.recordVolume(wire.DecodeStored[wire.Volume](w.Get(key)), wire.DecodeStored[wire.Volume](value))
	case prefixApproval:
		// Both were parsed before they were stored, so only an absent one is nil.
		before, _ := chain.DecodeApproval(w.Get(key))
		after, _ := chain.DecodeApproval(value)
		w.recordDevice(binary.BigEndian.Uint64(key[1:]), before, after)
	case prefixSuspension:
		if id := w.Get(key); id != nil && value == nil {
			w.appendEntry(&wire.AuditEntry{Action: wire.AuditEntry_CONFIRM_MEMBERS, Volume: binary.BigEndian.Uint64(id), VolumeName: string(key[1:])})
		}
	case prefixAccessChange:
		if change := wire.DecodeStored[wire.AccessChange](value); change.GetVolume() == 0 {
			for _, name := range change.GetPrincipals() {
				w.appendEntry(&wire.AuditEntry{Action: wire.AuditEntry_REVOKE_ADMINISTRATOR, MemberName: name})
			}
		}
	}
}

func (w *auditWriter) recordVolume(before, after *wire.Volume) {
	if before != nil && after != nil {
		w.recordWalls(wire.AuditEntry_DENY_MEMBER, after, before)
		w.recordWalls(wire.AuditEntry_ALLOW_MEMBER, before, after)
	}
	action, volume := wire.AuditEntry_ROTATE_KEY, after
	switch {
	case before.GetKeyEpoch() == after.GetKeyEpoch():
		return
	case before == nil:
		action = wire.AuditEntry_CREATE_VOLUME
	case after == nil:
		action, volume = wire.AuditEntry_DELETE_VOLUME, before
	}
	w.appendEntry(&wire.AuditEntry{Action: action, Volume: volume.Id, VolumeName: volume.Name, KeyEpoch: volume.KeyEpoch})
}

// recordWalls adds an entry for each name that volume denies, and other does not.
func (w *auditWriter) recordWalls(action wire.AuditEntry_Action, volume, other *wire.Volume) {
	for _, name := range volume.DeniedNames {
		if !isDenied(other, name) {
			w.appendEntry(&wire.AuditEntry{Action: action, Volume: volume.Id, VolumeName: volume.Name, MemberName: name})
		}
	}
}

func (w *auditWriter) recordDevice(volume uint64, before, after *wire.Approval) {
	action, approval := wire.AuditEntry_CHANGE_ROLE, after
	switch {
	case before.GetRole() == after.GetRole():
		return
	case before == nil:
		action = wire.AuditEntry_ADD_DEVICE
	case after == nil:
		action, approval = wire.AuditEntry_REMOVE_DEVICE, before
	}
	w.appendEntry(&wire.AuditEntry{
		Action: action, Volume: volume, VolumeName: string(w.Get(encodeIDKey(prefixVolumeName, volume))),
		MemberName: approval.MemberName, DeviceName: approval.DeviceName, DeviceKey: approval.DeviceKey, Role: approval.Role,
	})
}

func (w *auditWriter) appendEntry(entry *wire.AuditEntry) {
	if w.callerMember == "" {
		approval, _ := chain.DecodeApproval(w.Get(encodeApprovalKey(entry.Volume, decodePrincipal(w.caller))))
		w.callerMember = cmp.Or(approval.GetMemberName(), getPersonName(w, decodePrincipal(w.caller)))
	}
	entry.Sequence, entry.TimeNs, entry.Caller, entry.CallerMember = auditSequence.add(w.Writer, 1), w.time.UnixNano(), w.caller, w.callerMember
	w.Writer.Set(encodeIDKey(prefixAuditEntry, entry.Sequence), wire.MustMarshal(entry))
}

// DescribeDevice returns the names that volume, or else its enrolment, gives the holder of a certificate. A device without either has none.
func DescribeDevice(reader kv.Reader, volume uint64, principal string) *wire.FileAuditDevice {
	deviceKey := decodePrincipal(principal)
	if len(principal) != 2*ed25519.PublicKeySize || len(deviceKey) != ed25519.PublicKeySize {
		return &wire.FileAuditDevice{Principal: principal, MemberName: principal} // It administers the cluster.
	}
	approval := findApproval(reader, volume, deviceKey)
	if approval == nil {
		for _, enrolment := range listEnrolments(reader, getPersonName(reader, deviceKey)) {
			if bytes.Equal(enrolment.DeviceKey, deviceKey) {
				approval = enrolment
			}
		}
	}
	if approval == nil { // A group can have a device that is not enrolled.
		for _, group := range listDeviceGroups(reader, deviceKey) {
			approval = cmp.Or(approval, findApproval(reader, findVolumeByName(reader, group.name).GetId(), deviceKey))
		}
	}
	return &wire.FileAuditDevice{Principal: principal, MemberName: approval.GetMemberName(), DeviceName: approval.GetDeviceName()}
}

func (s *service) handleReadAudit(ctx context.Context, _ rpc.Peer, request *wire.ReadAuditRequest) (*wire.ReadAuditResponse, error) {
	response := &wire.ReadAuditResponse{}
	return response, s.group.Read(ctx, func(reader kv.Reader) error {
		start := append(binary.BigEndian.AppendUint64(nil, request.AfterSequence), 0)
		scanPrefix(reader, []byte{prefixAuditEntry}, start, func(_, value []byte) bool {
			response.Entries = append(response.Entries, wire.DecodeStored[wire.AuditEntry](value))
			return len(response.Entries) < maxPageAuditEntries
		})
		return nil
	})
}
