// Package chain encodes and verifies the signed statements of a volume's keyring: records, approvals
// and offers. It holds no secret, so servers use it too.
//
// A statement is a protobuf message followed by its Ed25519ctx signature. The message names its
// signer, and the caller decides whether that signer has authority.
package chain

import (
	"crypto/ed25519"
	"crypto/sha256"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// Kind is the signature context of a statement, which separates it from anything else that a key signs.
type Kind string

// The kinds.
const (
	KindRecord    Kind = "blindfs/keyring-record"
	KindApproval  Kind = "blindfs/approval"
	KindOffer     Kind = "blindfs/offer"
	KindEnrolment Kind = "blindfs/enrolment"
)

// WithheldGrant is the grant of a device that stays a member in a private epoch or a renewal, but does not get its key.
const WithheldGrant = "withheld"

const (
	// MaxNameSize is the size in bytes of the longest name of a member or device.
	MaxNameSize = 128
	// maxApprovalSize exceeds the size of every valid approval.
	maxApprovalSize = 1024
)

// Sign returns the encoding of message followed by its signature.
func Sign(kind Kind, message interface{ MarshalVT() ([]byte, error) }, key ed25519.PrivateKey) ([]byte, error) {
	body, err := message.MarshalVT()
	if err != nil {
		return nil, err
	}
	signature, err := key.Sign(nil, body, &ed25519.Options{Context: string(kind)})
	return append(body, signature...), err
}

// IsSignedBy reports whether signed is a statement of the given kind by signer.
func IsSignedBy(kind Kind, signed, signer []byte) bool {
	body := getBody(signed)
	return len(signer) == ed25519.PublicKeySize &&
		ed25519.VerifyWithOptions(signer, body, signed[len(body):], &ed25519.Options{Context: string(kind)}) == nil
}

func getBody(signed []byte) []byte { return signed[:max(0, len(signed)-ed25519.SignatureSize)] }

// Hash returns the SHA-256 of data.
func Hash(data []byte) []byte {
	hash := sha256.Sum256(data)
	return hash[:]
}

// HashMembers returns KeyringRecord.MemberHash for signed approvals that are in order of device key.
func HashMembers(approvals [][]byte) []byte {
	hash := sha256.New()
	for _, approval := range approvals {
		hash.Write(Hash(approval))
	}
	return hash.Sum(nil)
}

// NameFoldingVersion is the version of a first record with name_folding. It keeps a release that would ignore that
// field from opening the volume.
const NameFoldingVersion = 1<<16 | format.Version

// HasNameFolding reports whether the first of signed records has NameFoldingVersion.
func HasNameFolding(records [][]byte) bool {
	if len(records) == 0 {
		return false
	}
	record, _ := DecodeRecord(records[0])
	return record.GetVersion() == NameFoldingVersion
}

// DecodeRecord decodes a keyring record without verifying its signature. The result aliases signed.
func DecodeRecord(signed []byte) (*wire.KeyringRecord, error) {
	record := new(wire.KeyringRecord)
	switch err := record.UnmarshalVTUnsafe(getBody(signed)); {
	case err != nil || record.Version == 0:
		return nil, errcode.New(errcode.Corrupt, "keyring record of %d bytes is malformed", len(signed))
	case record.Version == NameFoldingVersion && record.Epoch == 1:
	case record.Version != format.Version:
		return nil, errcode.New(errcode.UnsupportedVersion, "keyring record has version %d, expected %d", record.Version, format.Version)
	}
	return record, nil
}

// DecodeApproval decodes an approval or offer without verifying its signature. The result aliases signed.
func DecodeApproval(signed []byte) (*wire.Approval, error) {
	approval := new(wire.Approval)
	switch {
	case len(signed) > maxApprovalSize || approval.UnmarshalVTUnsafe(getBody(signed)) != nil || approval.Version == 0:
		return nil, errcode.New(errcode.Corrupt, "approval of %d bytes is malformed", len(signed))
	case approval.Version != format.Version:
		return nil, errcode.New(errcode.UnsupportedVersion, "approval has version %d, expected %d", approval.Version, format.Version)
	case len(approval.DeviceKey) != ed25519.PublicKeySize || len(approval.Signer) != ed25519.PublicKeySize:
		return nil, errcode.New(errcode.Corrupt, "approval has keys of %d and %d bytes, expected %d", len(approval.DeviceKey), len(approval.Signer), ed25519.PublicKeySize)
	case approval.Role < wire.Role_READER || approval.Role > wire.Role_ADMIN:
		return nil, errcode.New(errcode.Corrupt, "approval has role %d, expected %d to %d", approval.Role, wire.Role_READER, wire.Role_ADMIN)
	case approval.IsGroup && (approval.Role == wire.Role_ADMIN || approval.IsPerson || !IsGroupName(approval.MemberName)):
		return nil, errcode.New(errcode.Corrupt, "approval of group %q has role %s, expected a group's name and reader or writer", approval.MemberName, FormatRole(approval.Role))
	}
	return approval, nil
}

// ValidateName accepts the name of a member or device: printable UTF-8 of 1 to MaxNameSize bytes.
func ValidateName(field, name string) error {
	if len(name) == 0 || len(name) > MaxNameSize {
		return errcode.New(errcode.InvalidArgument, "%s has %d bytes, expected 1 to %d", field, len(name), MaxNameSize)
	}
	if !utf8.ValidString(name) || name != strings.TrimSpace(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return errcode.New(errcode.InvalidArgument, "%s %q has an unprintable character, invalid UTF-8 or a surrounding space", field, name)
	}
	return nil
}

// FormatRole returns "reader", "writer", "admin" or "none".
func FormatRole(role wire.Role) string { return strings.ToLower(role.String()) }

// ParseRole parses "reader", "writer" or "admin".
func ParseRole(name string) (wire.Role, error) {
	role := wire.Role(wire.Role_value[strings.ToUpper(name)])
	if role == wire.Role_NONE {
		return role, errcode.New(errcode.InvalidArgument, "role is %q, expected reader, writer or admin", name)
	}
	return role, nil
}
