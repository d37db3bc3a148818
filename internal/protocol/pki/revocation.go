package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

const revocationBlockType = "BLINDFS REVOCATION"

// revocationSet holds the newest verified revocation of each server, by name. It is immutable.
type revocationSet map[string]*wire.Revocation

// supersededURIPrefix starts a URI in a server's certificate. The rest is the IssuedBeforeUnixSeconds of the newest
// revocation of that server that preceded the certificate, or 0. So no clock decides what a revocation covers.
const supersededURIPrefix = "blindfs:supersedes-revocation:"

// WithRevocations returns a copy of the authority that also knows revocations.
func (a *Authority) WithRevocations(revocations []*wire.Revocation) (*Authority, error) {
	union, err := revocationSet(nil).merge(a.certificate, append(a.revocations.list(), revocations...))
	return &Authority{a.keyPair, union}, err
}

// revocationLeadSeconds dates a revocation after every certificate that getIssueOrder compares by its time of issue, even
// one that was issued under a clock that was ahead.
const revocationLeadSeconds = 100 * 365 * 24 * 60 * 60

// Revoke voids every certificate that the named server has been issued. It returns only at the next second, so that the
// revocation of another copy of the authority follows this one. It must not run beside another method.
func (a *Authority) Revoke(serverName string) *wire.Revocation {
	now := time.Now().Unix()
	revocation := &wire.Revocation{ServerName: serverName, IssuedBeforeUnixSeconds: max(now+revocationLeadSeconds, a.revocations[serverName].GetIssuedBeforeUnixSeconds()) + 1}
	revocation.Signature = ed25519.Sign(a.key, encodeSignedText(revocation))
	a.revocations, _ = a.revocations.merge(a.certificate, []*wire.Revocation{revocation}) // It is the newest, and signed.
	time.Sleep(time.Until(time.Unix(now+1, 0)))
	return revocation
}

// newOrderedTemplate is newNodeTemplate for a certificate that supersedes the known revocations.
func (a *Authority) newOrderedTemplate(peer rpc.Peer) *x509.Certificate {
	template := newNodeTemplate(peer)
	if peer.Role != rpc.RoleClient {
		uri, _ := url.Parse(fmt.Sprint(supersededURIPrefix, a.revocations[peer.Name].GetIssuedBeforeUnixSeconds())) // It is well-formed.
		template.URIs = []*url.URL{uri}
	}
	return template
}

// getIssueOrder returns the highest IssuedBeforeUnixSeconds that does not cover certificate. For a certificate of
// an earlier release, that is its time of issue.
func getIssueOrder(certificate *x509.Certificate) int64 {
	for _, uri := range certificate.URIs {
		if order, err := strconv.ParseInt(strings.TrimPrefix(uri.String(), supersededURIPrefix), 10, 64); err == nil {
			return order
		}
	}
	return certificate.NotBefore.Add(maxClockSkew).Unix()
}

// encodeSignedText cannot be mistaken for a certificate, which starts with the byte 0x30.
func encodeSignedText(revocation *wire.Revocation) []byte {
	return fmt.Appendf(nil, "blindfs revocation %d %s", revocation.IssuedBeforeUnixSeconds, revocation.ServerName)
}

// merge returns the union of s and revocations, or nil if that is s.
func (s revocationSet) merge(authority *x509.Certificate, revocations []*wire.Revocation) (union revocationSet, err error) {
	for _, revocation := range revocations {
		name := revocation.GetServerName()
		if revocation.GetIssuedBeforeUnixSeconds() <= max(s[name].GetIssuedBeforeUnixSeconds(), union[name].GetIssuedBeforeUnixSeconds()) {
			continue
		}
		if authority.CheckSignature(x509.PureEd25519, encodeSignedText(revocation), revocation.Signature) != nil {
			return nil, errcode.New(errcode.InvalidArgument, "the revocation of server %.64q is not signed by the cluster's authority", name)
		}
		if union == nil {
			union = revocationSet{}
			maps.Copy(union, s)
		}
		// The request's fields alias its buffer, and the signature does not cover unknown ones.
		name = strings.Clone(name)
		union[name] = &wire.Revocation{ServerName: name, IssuedBeforeUnixSeconds: revocation.IssuedBeforeUnixSeconds, Signature: slices.Clone(revocation.Signature)}
	}
	return union, nil
}

func (s revocationSet) list() []*wire.Revocation {
	return slices.SortedFunc(maps.Values(s), func(a, b *wire.Revocation) int { return strings.Compare(a.ServerName, b.ServerName) })
}

// checkCertificate fails with Unavailable, because callers treat a revoked server like one that is down.
func (s revocationSet) checkCertificate(certificate *x509.Certificate) error {
	peer, err := rpc.ParseSubject(certificate.Subject)
	if revocation := s[peer.Name]; revocation != nil && peer.Role != rpc.RoleClient && getIssueOrder(certificate) < revocation.IssuedBeforeUnixSeconds {
		return errcode.New(errcode.Unavailable, "the certificate of server %q is revoked", peer.Name)
	}
	return err
}

func getRevocationsPath(authorityPath string) string {
	return strings.TrimSuffix(authorityPath, filepath.Ext(authorityPath)) + ".revocations"
}

// ReadRevocations returns the revocations that are stored beside the authority's certificate, unverified.
func ReadRevocations(authorityPath string) ([]*wire.Revocation, error) {
	blocks, err := readPEM(getRevocationsPath(authorityPath), revocationBlockType, func(encoded []byte) (*wire.Revocation, error) {
		revocation := &wire.Revocation{}
		return revocation, revocation.UnmarshalVTUnsafe(encoded)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return blocks, err
}

// SaveRevocations verifies revocations, and adds them to those beside the authority's certificate.
func SaveRevocations(authorityPath string, revocations []*wire.Revocation) error {
	authority, err := readPEM(authorityPath, certificateBlockType, x509.ParseCertificate)
	if err != nil {
		return err
	}
	stored, err := ReadRevocations(authorityPath)
	if err != nil {
		return err
	}
	union, err := revocationSet(nil).merge(authority[0], append(stored, revocations...))
	if union == nil {
		return err
	}
	var blocks [][]byte
	for _, revocation := range union.list() {
		blocks = append(blocks, wire.MustMarshal(revocation))
	}
	return replacePEM(getRevocationsPath(authorityPath), revocationBlockType, blocks)
}
