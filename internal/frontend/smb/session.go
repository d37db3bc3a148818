package smb

import (
	"time"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// maxSessionCount is per connection.
const maxSessionCount = 64

type session struct {
	id uint64
	// These belong to the reading goroutine. acceptToken is set during an authentication.
	acceptToken func(token []byte) (response, sessionKey []byte, err error)
	preauthHash message.PreauthHash

	// The connection's mutex guards the fields below. signer is nil until the first authentication has succeeded.
	signer *message.Signer
	// trees is nil once the session has ended.
	trees      map[uint32]*tree
	lastTreeID uint32
}

func (r *request) addSession() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.sessions) == maxSessionCount {
		return ntstatus.InsufficientResources
	}
	r.session = &session{id: r.lastID.Add(1), preauthHash: r.preauthHash, trees: map[uint32]*tree{}}
	r.SessionID, r.sessions[r.session.id] = r.session.id, r.session
	r.sessionOwners.Store(r.SessionID, r.connection)
	return nil
}

// handleSessionSetup also authenticates a valid session again, which keeps its key.
func (r *request) handleSessionSetup(body message.SessionSetupRequest) ([]byte, error) {
	token, err := message.Slice(r.Bytes, body.SecurityBufferOffset, body.SecurityBufferLength)
	switch {
	case err != nil:
	case body.Flags&message.SessionFlagBinding != 0:
		err = ntstatus.RequestNotAccepted
	case r.SessionID == 0:
		err = r.addSession()
	case r.session == nil:
		err = ntstatus.UserSessionDeleted
	}
	if err != nil {
		return nil, err
	}
	s := r.session
	if s.acceptToken == nil {
		s.acceptToken = r.Authenticator.StartAuthentication()
	}
	s.preauthHash.Extend(r.Bytes)
	token, sessionKey, err := s.acceptToken(token)
	if err == nil && sessionKey != nil && r.signer == nil {
		r.signer, err = message.NewSigner(r.signingAlgorithm, sessionKey, s.preauthHash)
	}
	if err != nil {
		r.endSession(s.id)
		return nil, err
	}
	fixed := message.SessionSetupResponse{StructureSize: 9, SecurityBufferOffset: message.EndOf[message.SessionSetupResponse](), SecurityBufferLength: uint16(len(token))}
	if sessionKey == nil {
		r.hashedInto = &s.preauthHash
		return message.Encode(fixed, token), ntstatus.MoreProcessingRequired
	}
	r.hasAuthenticated.Store(true)
	r.anonymous.Remove(r.connection)
	// Every session is of the same user ([MS-SMB2] 3.3.5.5.3).
	if owner, ok := r.sessionOwners.Load(body.PreviousSessionID); ok && body.PreviousSessionID != s.id {
		owner.(*connection).endSession(body.PreviousSessionID)
	}
	_ = r.socket.SetDeadline(time.Time{}) // A failure shows in the next read.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.signer, s.acceptToken = r.signer, nil
	return message.Encode(fixed, ensureNotEmpty(token)), nil
}

// ensureNotEmpty returns the variable part of a response, whose structure size counts one byte of it.
func ensureNotEmpty(data []byte) []byte {
	if len(data) == 0 {
		return []byte{0}
	}
	return data
}

func (r *request) handleLogoff(message.EmptyBody) ([]byte, error) {
	r.mutex.Lock()
	r.loggedOff = r.session
	r.mutex.Unlock()
	waitForTrees(r.endSession(r.session.id)...)
	return emptyBody, nil
}
