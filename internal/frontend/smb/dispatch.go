package smb

import (
	"time"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// scope is what a command needs. Each includes the previous ones.
type scope int

const (
	connectionScope scope = iota
	sessionScope
	treeScope
)

// command describes a type of request.
type command struct {
	structureSize uint16
	scope         scope
	// handle returns the body of the response, which is nil for an error without data.
	handle func(*request) ([]byte, error)
}

func newCommand[Body any](structureSize uint16, scope scope, handle func(*request, Body) ([]byte, error)) command {
	return command{structureSize, scope, func(r *request) ([]byte, error) {
		body, err := message.Decode[Body](r.Bytes[message.HeaderSize:])
		if err != nil {
			return nil, err
		}
		return handle(r, body)
	}}
}

var commands = map[message.Command]command{
	message.Negotiate:      newCommand(36, connectionScope, (*request).handleNegotiate),
	message.SessionSetup:   newCommand(25, connectionScope, (*request).handleSessionSetup),
	message.Echo:           newCommand(4, connectionScope, (*request).handleEcho),
	message.Logoff:         newCommand(4, sessionScope, (*request).handleLogoff),
	message.TreeConnect:    newCommand(9, sessionScope, (*request).handleTreeConnect),
	message.TreeDisconnect: newCommand(4, treeScope, (*request).handleTreeDisconnect),
	message.Create:         newCommand(57, treeScope, (*request).handleCreate),
	message.Close:          newCommand(24, treeScope, (*request).handleClose),
	message.Flush:          newCommand(24, treeScope, (*request).handleFlush),
	message.Read:           newCommand(49, treeScope, (*request).handleRead),
	message.Write:          newCommand(49, treeScope, (*request).handleWrite),
	message.Lock:           newCommand(48, treeScope, (*request).handleLock),
	message.Ioctl:          newCommand(57, treeScope, (*request).handleIoctl),
	message.QueryDirectory: newCommand(33, treeScope, (*request).handleQueryDirectory),
	message.ChangeNotify:   newCommand(32, treeScope, (*request).handleChangeNotify),
	message.QueryInfo:      newCommand(41, treeScope, (*request).handleQueryInfo),
	message.SetInfo:        newCommand(33, treeScope, (*request).handleSetInfo),
	message.OplockBreak:    {24, treeScope, func(*request) ([]byte, error) { return nil, ntstatus.InvalidOplockProtocol }},
}

// emptyBody is that of a success without data.
var emptyBody = message.Encode(message.EmptyBody{StructureSize: 4})

func (*request) handleEcho(message.EmptyBody) ([]byte, error) { return emptyBody, nil }

// dispatch checks r and runs it. previous is the request before it in its compound, or nil.
func (r *request) dispatch(previous *request) ([]byte, error) {
	isRelated := r.Flags&message.FlagRelated != 0
	if isRelated && previous != nil {
		r.SessionID, r.TreeID, r.fileID, r.createErr = previous.SessionID, previous.TreeID, previous.fileID, previous.createErr
	}
	r.mutex.Lock()
	var signer *message.Signer
	if r.session = r.sessions[r.SessionID]; r.session != nil {
		signer, r.tree = r.session.signer, r.session.trees[r.TreeID]
	} else if r.loggedOff != nil && r.loggedOff.id == r.SessionID {
		signer = r.loggedOff.signer
	}
	r.mutex.Unlock()
	if signer != nil && (r.Command != message.Echo || r.Flags&message.FlagSigned != 0) {
		if !signer.Verify(r.Message) {
			return nil, ntstatus.AccessDenied
		}
		r.signer = signer
	}
	command, isKnown := commands[r.Command]
	structureSize, _ := message.Decode[uint16](r.Bytes[message.HeaderSize:])
	switch {
	case isRelated && (previous == nil || r.session == nil):
		r.createErr = ntstatus.InvalidParameter
		return nil, r.createErr
	case !isKnown, structureSize != command.structureSize:
		return nil, ntstatus.InvalidParameter
	case command.scope >= sessionScope && (r.session == nil || r.signer == nil):
		return nil, ntstatus.UserSessionDeleted
	case command.scope == treeScope && r.tree == nil:
		return nil, ntstatus.NetworkNameDeleted
	case r.isOverLimit && r.Command != message.Close && r.Command != message.Echo:
		return nil, ntstatus.InsufficientResources
	}
	if command.scope == treeScope {
		if r.Command != message.TreeDisconnect {
			if !r.enterTree() {
				return nil, ntstatus.NetworkNameDeleted
			}
			defer r.tree.requests.Done()
		}
		defer time.AfterFunc(interimDelay, r.sendInterim).Stop()
	}
	return command.handle(r)
}

// checkPayloadSize fails unless the request has paid for a payload of size bytes.
func (r *request) checkPayloadSize(size uint32) error {
	if size > maxPayloadSize || int(size) > r.getCharge()*creditSize {
		return ntstatus.InvalidParameter
	}
	return nil
}
