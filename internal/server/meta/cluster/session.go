package cluster

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"github.com/blindfs/blindfs/internal/base/fairshare"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// MaxSessions is the number of sessions that can be live at once.
const MaxSessions = 100_000

// sessionLease is the leader's record of a live session.
type sessionLease struct {
	renewalTime time.Duration // in service time
	// graceEnd is the service time until which an inherited session lasts regardless of renewalTime.
	graceEnd time.Duration
	// expiring is set once the expiry is proposed. From then on no renewal may succeed.
	expiring bool
	// mayBeRecorded is set while the replicated silences may list the session.
	mayBeRecorded bool
}

// GetSessionsVersion returns the version of GetLiveSessions in constant time.
func GetSessionsVersion(reader kv.Reader) uint64 {
	return sessionsVersion.get(reader)
}

// GetLiveSessions lists the sessions in force.
func GetLiveSessions(reader kv.Reader) *wire.LiveSessions {
	return &wire.LiveSessions{
		Version:   sessionsVersion.get(reader),
		HighestId: highestSessionID.get(reader),
		Ids:       listSessionsAfter(reader, 0),
	}
}

func listSessionsAfter(reader kv.Reader, afterID uint64) (ids []uint64) {
	reader.Scan(encodeIDKey(prefixSession, afterID+1), []byte{prefixSession + 1}, func(key, _ []byte) bool {
		ids = append(ids, binary.BigEndian.Uint64(key[1:]))
		return true
	})
	return ids
}

func applyOpenSession(tx kv.Writer, owner string) (id uint64, err error) {
	if err := checkNotDisabled(tx, decodePrincipal(owner)); err != nil {
		return 0, err
	}
	owned, total := getOwnedSessionCount(tx, owner), int64(sessionCount.get(tx))
	if !fairshare.Allows(owned+1, total+1, MaxSessions) {
		return 0, errcode.New(errcode.Overloaded, "open session: client %q has %d of the %d live sessions, which is its share of the limit of %d", owner, owned, total, MaxSessions)
	}
	addOwnedSessions(tx, owner, 1)
	id = highestSessionID.add(tx, 1)
	tx.Set(encodeIDKey(prefixSession, id), []byte(owner))
	sessionCount.add(tx, 1)
	advanceSessionsVersion(tx, 0)
	return id, nil
}

// applySessionDevice opens a session unless request names one, and records its device.
func applySessionDevice(tx kv.Writer, owner string, request *wire.SessionRequest) (id uint64, err error) {
	if id = request.Id; id == 0 {
		id, err = applyOpenSession(tx, owner)
	} else if string(tx.Get(encodeIDKey(prefixSession, id))) != owner {
		err = errcode.New(errcode.SessionExpired, "client %q has no live session %d", owner, id)
	}
	if err == nil {
		tx.Set(encodeIDKey(prefixSessionDevice, id), []byte(rpc.NewMemberPeer(request.DeviceKey).Name))
	}
	return id, err
}

// getSessionPrincipal returns the certificate name of the member whose roles apply to a session.
func getSessionPrincipal(reader kv.Reader, id uint64) string {
	return cmp.Or(string(reader.Get(encodeIDKey(prefixSessionDevice, id))), string(reader.Get(encodeIDKey(prefixSession, id))))
}

func applyEndSessions(tx kv.Writer, ids []uint64) {
	for _, id := range ids {
		key := encodeIDKey(prefixSession, id)
		if owner := tx.Get(key); owner != nil {
			addOwnedSessions(tx, string(owner), -1)
			tx.Delete(key)
			if deviceKey := encodeIDKey(prefixSessionDevice, id); tx.Get(deviceKey) != nil {
				tx.Delete(deviceKey)
			}
			sessionCount.add(tx, -1)
			advanceSessionsVersion(tx, id)
		}
	}
}

func (s *service) handleOpenSession(ctx context.Context, peer rpc.Peer, request *wire.SessionRequest) (*wire.Session, error) {
	command := &wire.ClusterCommand{OpenSession: &peer.Name}
	if len(request.DeviceKey) > 0 {
		if peer.IsMember || len(request.DeviceKey) != ed25519.PublicKeySize {
			return nil, errcode.New(errcode.InvalidArgument, "device_key has %d bytes, expected %d from a cluster administrator, and none from a member", len(request.DeviceKey), ed25519.PublicKeySize)
		}
		if err := s.features.RequireLevel(ctx, format.FeatureLevel4); err != nil {
			return nil, err
		}
		command.SessionDevice = request
	}
	for {
		result := s.proposeCommand(ctx, rpc.NoMutation, command)
		if result.err != nil {
			return nil, result.err
		}
		// A recovery or promotion, which ends all sessions, can apply before the read.
		if session, err := s.readSession(ctx, peer, result.sessionID); errcode.GetCode(err) != errcode.SessionExpired {
			return session, err
		}
	}
}

func (s *service) handleCloseSession(ctx context.Context, peer rpc.Peer, request *wire.SessionRequest) (*wire.Empty, error) {
	_, err := s.readSession(ctx, peer, request.Id)
	switch errcode.GetCode(err) {
	case 0:
		return &wire.Empty{}, s.endSessions(ctx, []uint64{request.Id})
	case errcode.SessionExpired:
		return &wire.Empty{}, nil
	default:
		return nil, err
	}
}

// readSession checks linearizably that the session is live and belongs to peer.
func (s *service) readSession(ctx context.Context, peer rpc.Peer, id uint64) (session *wire.Session, err error) {
	err = s.group.Read(ctx, func(reader kv.Reader) error {
		session, err = s.loadSession(reader, peer.Name, id, s.listRenewalAddresses(reader))
		return err
	})
	return session, err
}

func (s *service) loadSession(reader kv.Reader, caller string, id uint64, renewalAddresses []string) (*wire.Session, error) {
	owner := reader.Get(encodeIDKey(prefixSession, id))
	if owner == nil {
		return nil, errcode.New(errcode.SessionExpired, "session %d is not live", id)
	}
	if string(owner) != caller {
		return nil, errcode.New(errcode.PermissionDenied, "session %d does not belong to client %q", id, caller)
	}
	session := &wire.Session{Id: id, TimeoutMs: uint32(s.config.SessionTimeout.Milliseconds()), PlacementEpoch: GetPlacementEpoch(reader)}
	if len(renewalAddresses) > 0 {
		session.RenewalAddress = renewalAddresses[id%uint64(len(renewalAddresses))]
	}
	return session, nil
}

// endSessions ends the sessions and then forgets their leases.
func (s *service) endSessions(ctx context.Context, ids []uint64) error {
	if err := s.proposeCommand(ctx, rpc.NoMutation, &wire.ClusterCommand{EndSessions: ids}).err; err != nil {
		return err
	}
	if current := s.leader.Load(); current != nil {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		for _, id := range ids {
			delete(current.sessions, id)
		}
	}
	return nil
}

// trackNewSessions grants a full timeout to each session that this term has not seen. The caller
// holds the mutex.
func (current *leader) trackNewSessions(reader kv.Reader) {
	if highestID := highestSessionID.get(reader); highestID > current.highestSessionID {
		for _, id := range listSessionsAfter(reader, current.highestSessionID) {
			current.sessions[id] = &sessionLease{renewalTime: current.serviceTime}
		}
		current.highestSessionID = highestID
	}
}

func (s *service) expireSessions(ctx context.Context, current *leader) error {
	var ids []uint64
	current.mutex.Lock()
	for id, lease := range current.sessions {
		if lease.expiring || current.serviceTime > max(lease.renewalTime+s.config.SessionTimeout, lease.graceEnd) {
			lease.expiring = true
			ids = append(ids, id)
		}
	}
	current.mutex.Unlock()
	if len(ids) == 0 {
		return nil
	}
	s.config.Logger.Info("expiring sessions", "session_count", len(ids))
	return s.endSessions(ctx, ids)
}
