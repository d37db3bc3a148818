package cluster

// A person is a name with enrolled devices. Clients verify the enrolments from the root key. Servers keep a name from
// being enrolled twice, and a device from having two names.

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

// maxPersonDevices includes the disabled devices, whose enrolments authenticate later ones.
const maxPersonDevices = wire.MaxMembersPerRequest

func encodePersonKey(name string) []byte { return append([]byte{prefixPerson}, name...) }

func encodeDevicePersonKey(deviceKey []byte) []byte {
	return append([]byte{prefixDevicePerson}, deviceKey...)
}

// getPersonName returns "" unless the device is enrolled.
func getPersonName(reader kv.Reader, deviceKey []byte) string {
	return string(reader.Get(encodeDevicePersonKey(deviceKey)))
}

func findPerson(reader kv.Reader, name string) *wire.Person {
	return wire.DecodeStored[wire.Person](reader.Get(encodePersonKey(name)))
}

// listEnrolments returns the enrolments of a person, each after that of its signer.
func listEnrolments(reader kv.Reader, name string) (enrolments []*wire.Approval) {
	for _, device := range findPerson(reader, name).GetDevices() {
		enrolments = append(enrolments, storedApproval{signed: device.Approval}.decode())
	}
	return enrolments
}

func listEnabledEnrolments(reader kv.Reader, name string) []*wire.Approval {
	return slices.DeleteFunc(listEnrolments(reader, name), func(enrolment *wire.Approval) bool { return isDisabled(reader, enrolment.DeviceKey) })
}

func isEnabledDeviceOf(reader kv.Reader, deviceKey []byte, name string) bool {
	return name != "" && getPersonName(reader, deviceKey) == name && !isDisabled(reader, deviceKey)
}

// checkEnrolledName keeps an enrolled device from passing a wall, or from being disabled, under another name.
func checkEnrolledName(reader kv.Reader, approval *wire.Approval) error {
	if name := getPersonName(reader, approval.DeviceKey); name != approval.MemberName && (name != "" || approval.IsPerson) {
		return errcode.New(errcode.PermissionDenied, "device %x is not enrolled as %q, but as %q", approval.DeviceKey, approval.MemberName, name)
	}
	return nil
}

// checkOwnPerson admits the administrators of the cluster, and the devices of the person.
func checkOwnPerson(reader kv.Reader, peer rpc.Peer, name string) error {
	if peer.IsMember && !isEnabledDeviceOf(reader, decodePrincipal(peer.Name), name) {
		return errcode.New(errcode.PermissionDenied, "the request is for a device of person %q, or an administrator of the cluster", name)
	}
	return nil
}

// checkPersonSigner admits a device of the person or, if it has none, any other that is not disabled.
func checkPersonSigner(reader kv.Reader, statement *wire.Approval) error {
	if len(listEnabledEnrolments(reader, statement.MemberName)) > 0 && !isEnabledDeviceOf(reader, statement.Signer, statement.MemberName) {
		return errcode.New(errcode.PermissionDenied, "%q is enrolled, so only a device of that person can add another; if all are lost, first run 'blindfs person disable'", statement.MemberName)
	}
	return checkNotDisabled(reader, statement.Signer)
}

func applyInvitePerson(tx kv.Writer, now time.Time, request *wire.Invitation) error {
	offer, err := parseApproval(0, request.Offer)
	if err != nil {
		return err
	}
	return storeInvitation(tx, now, request, offer, checkPersonSigner(tx, offer))
}

// authorizePersonChange precedes the proposal of a statement about a person.
func (s *service) authorizePersonChange(ctx context.Context, peer rpc.Peer, kind chain.Kind, signed []byte) (*wire.Approval, error) {
	if err := cmp.Or(verifySignature(kind, 0, signed), s.requireLevelEverywhere(ctx)); err != nil {
		return nil, err
	}
	statement := storedApproval{signed: signed}.decode()
	return statement, s.group.ReadLocal(func(reader kv.Reader) error { return checkOwnPerson(reader, peer, statement.MemberName) })
}

func (s *service) handleInvitePerson(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.Invitation) (*wire.CertificateChain, error) {
	offer, err := s.authorizePersonChange(ctx, peer, chain.KindOffer, request.Offer)
	if err == nil {
		err = s.proposeMemberCommand(ctx, origin, peer, &wire.MemberCommand{InvitePerson: &wire.Invitation{Offer: request.Offer}})
	}
	if err != nil {
		return nil, err
	}
	return s.issueCertificate(offer.DeviceKey)
}

func (s *service) handleListPersonInvitations(ctx context.Context, peer rpc.Peer, query *wire.InvitationQuery) (*wire.ListInvitationsResponse, error) {
	if err := chain.ValidateName("person name", query.MemberName); err != nil {
		return nil, err
	}
	if err := s.group.Read(ctx, func(reader kv.Reader) error { return checkOwnPerson(reader, peer, query.MemberName) }); err != nil {
		return nil, err
	}
	return s.handleListInvitations(ctx, peer, &wire.InvitationQuery{MemberName: query.MemberName, PageToken: query.PageToken})
}

func applyEnrolDevice(tx *auditWriter, request *wire.EnrolDeviceRequest) error {
	enrolment, err := parseApproval(0, request.Device.GetApproval())
	if err != nil {
		return err
	}
	name, person := enrolment.MemberName, findPerson(tx, enrolment.MemberName)
	otherName, isFirst := findOtherMemberName(tx, enrolment), len(listEnabledEnrolments(tx, name)) == 0
	switch err := cmp.Or(checkPersonSigner(tx, enrolment), checkNotDisabled(tx, enrolment.DeviceKey)); {
	case isEnabledDeviceOf(tx, enrolment.DeviceKey, name):
		return nil
	case err != nil:
		return err
	case otherName != "":
		return errcode.New(errcode.Exists, "the device already has the name %q; join with a new configuration", otherName)
	case isFirst != (len(request.EnrollerApproval) > 0):
		return errcode.New(errcode.Conflict, "the devices of %q have changed", name)
	case isFirst:
		person = &wire.Person{Name: name, EnrollerApproval: request.EnrollerApproval, IsReenrolled: person != nil}
	case len(person.Devices) >= maxPersonDevices:
		return errcode.New(errcode.TooLarge, "%q has had %d devices, which is the limit; disable the person, and enrol the name again", name, len(person.Devices))
	}
	person.Devices = append(person.Devices, &wire.Member{Approval: request.Device.Approval})
	tx.Set(encodePersonKey(name), wire.MustMarshal(person))
	indexEnrolment(tx, enrolment, request.Device.Recipient)
	closeInvitations(tx, 0, name, enrolment.DeviceKey)
	return nil
}

// indexEnrolment stores all of an enrolment that is outside its person's record.
func indexEnrolment(tx *auditWriter, enrolment *wire.Approval, recipient string) {
	tx.Set(encodeDevicePersonKey(enrolment.DeviceKey), []byte(enrolment.MemberName))
	tx.Set(encodeRecipientKey(enrolment.RecipientHash), []byte(recipient))
	tx.appendEntry(&wire.AuditEntry{Action: wire.AuditEntry_ENROL_DEVICE, MemberName: enrolment.MemberName, DeviceName: enrolment.DeviceName, DeviceKey: enrolment.DeviceKey})
}

func (s *service) handleEnrolDevice(ctx context.Context, origin *rpc.Mutation, peer rpc.Peer, request *wire.EnrolDeviceRequest) (*wire.Empty, error) {
	enrolment, err := s.authorizePersonChange(ctx, peer, chain.KindEnrolment, request.Device.GetApproval())
	if err != nil {
		return nil, err
	}
	if recipient := request.Device.Recipient; len(recipient) > maxKeyTextSize || !bytes.Equal(chain.Hash([]byte(recipient)), enrolment.RecipientHash) || enrolment.IsGroup {
		return nil, errcode.New(errcode.InvalidArgument, "the recipient of %q is not the one in its enrolment", enrolment.MemberName)
	}
	if len(request.EnrollerApproval) > 0 {
		if peer.IsMember {
			return nil, errcode.New(errcode.PermissionDenied, "only an administrator of the cluster enrols a person's first device")
		}
		if err := verifySignature(chain.KindApproval, 0, request.EnrollerApproval); err != nil {
			return nil, err
		}
	}
	command := &wire.EnrolDeviceRequest{Device: &wire.Member{Approval: request.Device.Approval, Recipient: request.Device.Recipient}, EnrollerApproval: request.EnrollerApproval}
	return &wire.Empty{}, s.proposeMemberCommand(ctx, origin, peer, &wire.MemberCommand{EnrolDevice: command})
}

// handleGetPerson answers every enrolled device, because any administrator of a volume can grant it to anyone.
func (s *service) handleGetPerson(ctx context.Context, _ rpc.Peer, request *wire.GetPersonRequest) (person *wire.Person, err error) {
	if len(request.Name) > chain.MaxNameSize || len(request.DeviceKey) > maxTokenSize {
		return nil, errcode.New(errcode.InvalidArgument, "name has %d bytes and device_key %d, limits %d and %d", len(request.Name), len(request.DeviceKey), chain.MaxNameSize, maxTokenSize)
	}
	err = s.group.Read(ctx, func(reader kv.Reader) error {
		if person = findPerson(reader, cmp.Or(request.Name, getPersonName(reader, request.DeviceKey))); person == nil {
			return errcode.New(errcode.NotFound, "no person %q is enrolled", request.Name)
		}
		completeDevices(reader, person)
		return nil
	})
	return person, err
}

// completeDevices adds the fields that a stored person lacks.
func completeDevices(reader kv.Reader, person *wire.Person) {
	for _, device := range person.Devices {
		enrolment := storedApproval{signed: device.Approval}.decode()
		device.Recipient, device.IsDisabled = string(reader.Get(encodeRecipientKey(enrolment.RecipientHash))), isDisabled(reader, enrolment.DeviceKey)
	}
}

// checkOwnDevice fails unless the signer of approval may give its own access to volume to that device.
func checkOwnDevice(reader kv.Reader, volume *wire.Volume, approval *wire.Approval) error {
	signer := findApproval(reader, volume.Id, approval.Signer)
	if !signer.GetIsPerson() || !approval.IsPerson || signer.MemberName != approval.MemberName || approval.Role > signer.Role || isDisabled(reader, approval.Signer) {
		return errcode.New(errcode.PermissionDenied, "signer %x is not a device of %q with role %s in volume %q", approval.Signer, approval.MemberName, chain.FormatRole(approval.Role), volume.Name)
	}
	return nil
}

// checkPersonApprovals fails if a grant to a person would keep the approval of a single device, which no later device inherits.
func checkPersonApprovals(reader kv.Reader, volume *wire.Volume, devices []device) error {
	for _, d := range devices {
		if existing := findApproval(reader, volume.Id, d.DeviceKey); d.IsPerson && existing != nil && !existing.IsPerson {
			return errcode.New(errcode.Exists, "device %q of %q was invited to volume %q by itself, so a new key epoch must replace its approval", d.DeviceName, d.MemberName, volume.Name)
		}
	}
	return nil
}

// checkPeopleComplete fails if a person has enrolled a device since the signer has listed them. It would never get the volume.
func checkPeopleComplete(reader kv.Reader, volume *wire.Volume, devices []device) error {
	isListed := map[string]bool{}
	for _, d := range devices {
		isListed[string(d.DeviceKey)] = true
	}
	for _, d := range devices {
		if !d.IsPerson {
			continue
		}
		for _, enrolment := range listEnabledEnrolments(reader, d.MemberName) {
			if !isListed[string(enrolment.DeviceKey)] && findApproval(reader, volume.Id, enrolment.DeviceKey) == nil {
				return errcode.New(errcode.Conflict, "the devices of %q have changed", d.MemberName)
			}
		}
	}
	return nil
}
