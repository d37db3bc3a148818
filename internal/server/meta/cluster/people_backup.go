package cluster

// A restore of people only adds: it enrols names that are unused, and disables devices. So it can be repeated, can precede
// or follow the restores of volumes, and undoes no later disabling. Clients verify the enrolments from the root key.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/server/kv"
)

const (
	// peoplePageSize is the size in bytes at which a page ends.
	peoplePageSize = 256 << 10
	// maxPeoplePageSize has room for a further person with maxPersonDevices.
	maxPeoplePageSize = 2 << 20
	// maxPageDeviceKeys keeps the AccessChange of a page small.
	maxPageDeviceKeys = 1024
)

// handleExportPeople returns the people and then the disabled devices. A token is the key of the next record.
func (s *service) handleExportPeople(ctx context.Context, _ rpc.Peer, request *wire.PageRequest) (*wire.PeoplePage, error) {
	if err := validatePageRequest(request); err != nil {
		return nil, err
	}
	page, prefix, start := &wire.PeoplePage{}, byte(prefixPerson), []byte(nil)
	if token := request.PageToken; len(token) > 0 {
		if prefix, start = token[0], token[1:]; prefix != prefixPerson && prefix != prefixDisabledDevice {
			return nil, errcode.New(errcode.InvalidArgument, "page_token starts with %d, which no page returns", prefix)
		}
	}
	return page, s.group.Read(ctx, func(reader kv.Reader) error {
		if prefix == prefixPerson {
			page.NextPageToken = []byte{prefixDisabledDevice}
		}
		size := 0
		scanPrefix(reader, []byte{prefix}, start, func(suffix, value []byte) bool {
			switch {
			case size >= peoplePageSize || len(page.DisabledDeviceKeys) == maxPageDeviceKeys:
				page.NextPageToken = append([]byte{prefix}, suffix...)
				return false
			case prefix == prefixDisabledDevice:
				page.DisabledDeviceKeys = append(page.DisabledDeviceKeys, bytes.Clone(suffix))
			default:
				person := wire.DecodeStored[wire.Person](value)
				completeDevices(reader, person)
				page.People, size = append(page.People, person), size+person.SizeVT()
			}
			return true
		})
		return nil
	})
}

// validatePerson checks everything but the root's authority, which servers do not know.
func validatePerson(person *wire.Person) error {
	if len(person.GetDevices()) == 0 || len(person.Devices) > maxPersonDevices {
		return errcode.New(errcode.InvalidArgument, "person %q has %d devices, expected 1 to %d", person.GetName(), len(person.GetDevices()), maxPersonDevices)
	}
	if err := verifySignature(chain.KindApproval, 0, person.EnrollerApproval); err != nil {
		return err
	}
	isSigner := map[string]bool{string(storedApproval{signed: person.EnrollerApproval}.decode().DeviceKey): true}
	for index, device := range person.Devices {
		if err := verifySignature(chain.KindEnrolment, 0, device.GetApproval()); err != nil {
			return err
		}
		enrolment := storedApproval{signed: device.Approval}.decode()
		if enrolment.MemberName != person.Name || enrolment.IsGroup || !isSigner[string(enrolment.Signer)] ||
			len(device.Recipient) > maxKeyTextSize || !bytes.Equal(chain.Hash([]byte(device.Recipient)), enrolment.RecipientHash) {
			return errcode.New(errcode.InvalidArgument, "device %d of person %q has another name, signer or recipient than its enrolment needs", index+1, person.Name)
		}
		if index == 0 {
			clear(isSigner)
		}
		isSigner[string(enrolment.DeviceKey)] = true
	}
	return nil
}

func (s *service) handleRestorePeople(ctx context.Context, peer rpc.Peer, request *wire.PeoplePage) (*wire.RestorePeopleResponse, error) {
	if size := request.SizeVT(); size > maxPeoplePageSize || len(request.DisabledDeviceKeys) > maxPageDeviceKeys {
		return nil, errcode.New(errcode.TooLarge, "the page has %d bytes and %d device keys, limits %d and %d", size, len(request.DisabledDeviceKeys), maxPeoplePageSize, maxPageDeviceKeys)
	}
	if slices.ContainsFunc(request.DisabledDeviceKeys, func(key []byte) bool { return len(key) != ed25519.PublicKeySize }) {
		return nil, errcode.New(errcode.InvalidArgument, "a device key does not have %d bytes", ed25519.PublicKeySize)
	}
	err := s.requireLevelEverywhere(ctx)
	for _, person := range request.People {
		err = cmp.Or(err, validatePerson(person))
	}
	if err != nil {
		return nil, err
	}
	if err := s.proposeAccessChange(ctx, rpc.NoMutation, peer, &wire.MemberCommand{RestorePeople: request}); err != nil {
		return nil, err
	}
	if err := s.finishExposures(ctx); err != nil {
		return nil, err
	}
	response := &wire.RestorePeopleResponse{}
	err = s.group.Read(ctx, func(reader kv.Reader) error {
		for _, person := range request.People {
			if !hasEnrolments(findPerson(reader, person.Name), person) {
				response.ConflictingNames = append(response.ConflictingNames, person.Name)
			}
		}
		return nil
	})
	return response, cmp.Or(err, s.enforceAccessLog(ctx))
}

// hasEnrolments reports whether the devices of later begin with those of earlier.
func hasEnrolments(later, earlier *wire.Person) bool {
	count := len(earlier.GetDevices())
	return len(later.GetDevices()) >= count && slices.EqualFunc(later.GetDevices()[:count], earlier.GetDevices(), func(a, b *wire.Member) bool {
		return bytes.Equal(a.Approval, b.Approval)
	})
}

func applyRestorePeople(tx *auditWriter, page *wire.PeoplePage) {
	var disabled []*wire.Approval
	for _, person := range page.People {
		var enrolments []*wire.Approval
		for _, device := range person.Devices {
			enrolment := storedApproval{signed: device.Approval}.decode() // validatePerson has parsed it.
			if enrolments = append(enrolments, enrolment); device.IsDisabled {
				disabled = append(disabled, enrolment)
			}
		}
		hasOtherName := func(enrolment *wire.Approval) bool {
			name := getPersonName(tx, enrolment.DeviceKey)
			return name != "" && name != person.Name
		}
		if findPerson(tx, person.Name) == nil && !slices.ContainsFunc(enrolments, hasOtherName) {
			storeRestoredPerson(tx, person, enrolments)
		}
	}
	for _, key := range page.DisabledDeviceKeys {
		names := findDeviceNames(tx, key)
		disabled = append(disabled, &wire.Approval{DeviceKey: key, MemberName: names.GetMemberName(), DeviceName: names.GetDeviceName()})
	}
	disableDevices(tx, disabled)
}

func storeRestoredPerson(tx *auditWriter, person *wire.Person, enrolments []*wire.Approval) {
	stored := &wire.Person{Name: person.Name, EnrollerApproval: person.EnrollerApproval, IsReenrolled: person.IsReenrolled}
	for index, enrolment := range enrolments {
		stored.Devices = append(stored.Devices, &wire.Member{Approval: person.Devices[index].Approval})
		indexEnrolment(tx, enrolment, person.Devices[index].Recipient)
	}
	tx.Set(encodePersonKey(person.Name), wire.MustMarshal(stored))
}
