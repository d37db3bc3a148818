// Package smbclient is an SMB 3.1.1 client for checks that need share modes, locks or compounds. It is not safe for concurrent
// use, and verifies the signature of each response.
package smbclient

import (
	"bufio"
	"cmp"
	"fmt"
	"net"

	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/frontend/smb/ntlm"
)

const (
	maxFrameSize = 2 << 20
	// creditCharge pays for the largest payload, whatever the request.
	creditCharge = 16
)

// Client is one connection with one session and one tree.
type Client struct {
	// InterimCount is the number of STATUS_PENDING responses so far.
	InterimCount int
	// Signer is nil until the logon.
	Signer *message.Signer

	socket         net.Conn
	reader         *bufio.Reader
	header         message.Header
	preauthHash    message.PreauthHash
	grantedCredits uint64
}

// Request is a command and its encoded body.
type Request struct {
	Command message.Command
	Body    []byte
}

// Connect logs on over socket, and connects to a share. It closes socket if it fails.
func Connect(socket net.Conn, credential ntlm.Credential, shareName string) (*Client, error) {
	return new(Client).Reconnect(socket, credential, shareName)
}

// Reconnect is Connect for a session that replaces that of c.
func (c *Client) Reconnect(socket net.Conn, credential ntlm.Credential, shareName string) (*Client, error) {
	previousSessionID := c.header.SessionID
	c = &Client{socket: socket, reader: bufio.NewReader(socket)}
	c.header = message.Header{ProtocolID: message.ProtocolID, StructureSize: message.HeaderSize, CreditCharge: 1, Credits: 8 * creditCharge}
	err := c.logOn(credential, previousSessionID)
	if err == nil {
		var response message.Message
		path := message.EncodeText(`\\localhost\` + shareName)
		response, err = c.Call(message.TreeConnect, message.TreeConnectRequest{StructureSize: 9, PathOffset: message.EndOf[message.TreeConnectRequest](), PathLength: uint16(len(path))}, path)
		c.header.TreeID, c.header.CreditCharge = response.TreeID, creditCharge
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return c, nil
}

func (c *Client) logOn(credential ntlm.Credential, previousSessionID uint64) error {
	negotiate := message.Encode(message.NegotiateRequest{StructureSize: 36, DialectCount: 1, NegotiateContextOffset: 104, NegotiateContextCount: 2}, message.Dialect311)
	negotiate = message.AppendNegotiateContext(negotiate, message.ContextPreauthIntegrity, []uint16{1, 0, message.HashSHA512})
	if _, err := c.Call(message.Negotiate, message.AppendNegotiateContext(negotiate, message.ContextSigning, uint16(1), message.AESGMAC)); err != nil {
		return err
	}
	sendToken := func(token []byte) (message.Message, error) {
		fixed := message.SessionSetupRequest{StructureSize: 25, SecurityBufferOffset: message.EndOf[message.SessionSetupRequest](), SecurityBufferLength: uint16(len(token))}
		fixed.PreviousSessionID = previousSessionID
		return c.Call(message.SessionSetup, fixed, token)
	}
	response, err := sendToken(ntlm.NewNegotiateToken())
	if response.Status != ntstatus.MoreProcessingRequired {
		return cmp.Or(err, error(ntstatus.LogonFailure))
	}
	c.header.SessionID = response.SessionID
	token, sessionKey, err := credential.AnswerChallenge(response.Bytes[message.EndOf[message.SessionSetupResponse]():])
	if err == nil {
		_, err = sendToken(token)
	}
	if err == nil {
		c.Signer, err = message.NewSigner(message.AESGMAC, sessionKey, c.preauthHash)
	}
	return err
}

// Close drops the connection.
func (c *Client) Close() error { return c.socket.Close() }

// Call sends a request whose body is parts. Its error is the status, unless that is Success.
func (c *Client) Call(command message.Command, parts ...any) (message.Message, error) {
	responses, err := c.CallRelated(Request{command, message.Encode(parts...)})
	if err != nil {
		return message.Message{}, err
	} else if responses[0].Status != ntstatus.Success {
		return responses[0], responses[0].Status
	}
	return responses[0], nil
}

// CallRelated sends a compound of related requests, and returns the final response of each.
func (c *Client) CallRelated(requests ...Request) (responses []message.Message, err error) {
	for err = c.Send(requests...); err == nil && len(responses) < len(requests); {
		responses, err = c.ReadResponses(responses)
	}
	return responses, err
}

// Send sends a compound of related requests.
func (c *Client) Send(requests ...Request) error {
	var messages [][]byte
	for index, request := range requests {
		header := c.header
		if header.Command = request.Command; index > 0 {
			header.Flags = message.FlagRelated
		}
		encoded := message.Encode(header, request.Body)
		if c.header.MessageID += uint64(header.CreditCharge); index < len(requests)-1 {
			encoded = message.Chain(encoded)
		}
		if c.Signer != nil {
			c.Signer.Sign(encoded)
		} else {
			c.preauthHash.Extend(encoded)
		}
		messages = append(messages, encoded)
	}
	buffers := net.Buffers(message.BuildFrame(messages...))
	_, err := buffers.WriteTo(c.socket)
	return err
}

// HasCredits reports whether the server's grants so far allow another request.
func (c *Client) HasCredits() bool {
	return c.header.MessageID+uint64(c.header.CreditCharge) <= 1+c.grantedCredits
}

// ReadResponses appends the final responses of one frame.
func (c *Client) ReadResponses(responses []message.Message) ([]message.Message, error) {
	frame, err := message.ReadFrame(c.reader, maxFrameSize)
	received, splitErr := message.Split(frame, len(frame))
	if err != nil || splitErr != nil {
		return nil, fmt.Errorf("read response: %v", cmp.Or(err, splitErr)) //nolint:errorlint // It is not the server's status.
	}
	for _, response := range received {
		switch c.grantedCredits += uint64(response.Credits); {
		case response.Status == ntstatus.Pending:
			c.InterimCount++
			continue
		case c.Signer == nil && (response.Command == message.Negotiate || response.Status == ntstatus.MoreProcessingRequired):
			c.preauthHash.Extend(response.Bytes)
		case c.Signer != nil && !c.Signer.Verify(response):
			return nil, fmt.Errorf("response with status %#x has no valid signature", uint32(response.Status))
		}
		responses = append(responses, response)
	}
	return responses, nil
}
