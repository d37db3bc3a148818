package ntlm

import (
	"crypto/hmac"
	"encoding/asn1"
	"slices"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
)

var (
	spnegoID    = asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 2}
	mechanismID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 311, 2, 2, 10}
)

const (
	stateCompleted asn1.Enumerated = iota
	stateIncomplete
	_
	stateRequestMIC
)

// The parameters with which encoding/asn1 wraps an initialToken and a responseToken.
const (
	initialParameters  = "application,tag:0"
	responseParameters = "explicit,tag:1"
)

type initialToken struct {
	Mechanism asn1.ObjectIdentifier
	Init      struct {
		MechTypes []asn1.ObjectIdentifier `asn1:"explicit,tag:0"`
		ReqFlags  asn1.BitString          `asn1:"explicit,optional,tag:1"`
		MechToken []byte                  `asn1:"explicit,optional,tag:2"`
	} `asn1:"explicit,tag:0"`
}

type responseToken struct {
	State         asn1.Enumerated       `asn1:"explicit,optional,default:-1,tag:0"`
	SupportedMech asn1.ObjectIdentifier `asn1:"explicit,optional,tag:1"`
	ResponseToken []byte                `asn1:"explicit,optional,tag:2"`
	MechListMIC   []byte                `asn1:"explicit,optional,tag:3"`
}

// ListMechanisms returns the token with which a server announces NTLM.
func (Credential) ListMechanisms() []byte {
	token := initialToken{Mechanism: spnegoID}
	token.Init.MechTypes = []asn1.ObjectIdentifier{mechanismID}
	encoded, _ := asn1.MarshalWithParams(token, initialParameters) // The value is constant and valid.
	return encoded
}

// StartAuthentication returns the function that takes each token of one client. It returns a session key with the last
// response, and must not be called after that or after an error.
func (c Credential) StartAuthentication() func(token []byte) (response, sessionKey []byte, err error) {
	a := &acceptor{handshake: handshake{credential: c}}
	return func(token []byte) (response, sessionKey []byte, err error) {
		switch {
		case a.mechanismList != nil:
			response, err = a.acceptResponseToken(token)
		case isBareToken(token) || a.transcript != nil:
			response, err = a.acceptBareToken(token)
		default:
			response, err = a.acceptInitialToken(token)
		}
		if err != nil {
			return nil, nil, err
		}
		return response, a.sessionKey, nil
	}
}

type acceptor struct {
	handshake
	// mechanismList is the client's in DER, and nil without SPNEGO.
	mechanismList []byte
}

func (a *acceptor) acceptBareToken(token []byte) ([]byte, error) {
	if a.transcript == nil {
		return a.acceptNegotiate(token)
	}
	return nil, a.acceptAuthenticate(token)
}

func (a *acceptor) acceptInitialToken(encoded []byte) (_ []byte, err error) {
	var token initialToken
	if _, err := asn1.UnmarshalWithParams(encoded, &token, initialParameters); err != nil || !token.Mechanism.Equal(spnegoID) {
		return nil, ntstatus.InvalidParameter
	}
	response := responseToken{State: stateIncomplete, SupportedMech: mechanismID}
	switch index := slices.IndexFunc(token.Init.MechTypes, mechanismID.Equal); {
	case index < 0:
		err = ntstatus.LogonFailure
	case index > 0: // The token is that of another mechanism.
		response.State = stateRequestMIC
	case len(token.Init.MechToken) > 0:
		response.ResponseToken, err = a.acceptNegotiate(token.Init.MechToken)
	}
	if err == nil {
		a.mechanismList, err = asn1.Marshal(token.Init.MechTypes)
	}
	if err != nil {
		return nil, err
	}
	return asn1.MarshalWithParams(response, responseParameters)
}

// acceptResponseToken does not require a mechListMIC, because a server with one mechanism cannot be downgraded.
func (a *acceptor) acceptResponseToken(encoded []byte) (_ []byte, err error) {
	var token responseToken
	if _, err := asn1.UnmarshalWithParams(encoded, &token, responseParameters); err != nil {
		return nil, ntstatus.InvalidParameter
	}
	response := responseToken{State: stateIncomplete}
	if response.ResponseToken, err = a.acceptBareToken(token.ResponseToken); err != nil {
		return nil, err
	}
	if a.sessionKey != nil {
		response.State = stateCompleted
	}
	if a.sessionKey != nil && len(token.MechListMIC) > 0 {
		if !hmac.Equal(token.MechListMIC, a.signFirstMessage("client-to-server", a.mechanismList)) {
			return nil, ntstatus.LogonFailure
		}
		response.MechListMIC = a.signFirstMessage("server-to-client", a.mechanismList)
	}
	return asn1.MarshalWithParams(response, responseParameters)
}
