package access_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/lock"
	"github.com/blindfs/blindfs/internal/protocol/chain"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

var (
	firstCommandSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomCommandsMatchModel")
	commandSeedCount = flag.Uint64("seeds", 3, "the number of seeds of TestRandomCommandsMatchModel")
	commandCount     = flag.Int("commands", 40, "the number of commands for each seed of TestRandomCommandsMatchModel")
)

// TestRandomCommandsMatchModel tries every device on every volume after each command, and after each interruption of one.
func TestRandomCommandsMatchModel(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := *firstCommandSeed; seed < *firstCommandSeed+*commandSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := &modelRun{random: rand.New(rand.NewPCG(seed, 0))}
			simcluster.Run(t, simcluster.Options{Seed: seed, Observe: r.observe}, func(t *testing.T, cluster *simcluster.Cluster) {
				r.T, r.cluster, r.operator = t, cluster, dialOperator(cluster)
				r.createKeyrings()
				for range 3 {
					r.runCommand(r.newEnrolment())
				}
				for count := 0; count < *commandCount; {
					if command := r.chooseCommand(); command != nil {
						r.runCommand(command)
						count++
					}
				}
			})
		})
	}
}

// modelRun is a cluster and its model. The first device is that of 'cluster init'.
type modelRun struct {
	*testing.T
	accessModel
	cluster   *simcluster.Cluster
	random    *rand.Rand
	operator  *client.Client
	nameCount int

	mutex sync.Mutex
	// grants has each grant that a server has received, even in a refused request.
	grants []sentGrant
	// interrupt, unless it is nil, is called at the remainingChangeCount-th request that changes members.
	interrupt            func()
	remainingChangeCount int
}

// sentGrant is for the key of volume that has either commitment or epoch.
type sentGrant struct {
	volume             uint64
	commitment, holder string
	epoch              uint32
	wrappedKey         []byte
}

func (r *modelRun) observe(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	addGrant := func(volume uint64, commitment []byte, epoch uint32, holder, grant []byte) {
		if string(grant) != chain.WithheldGrant {
			r.grants = append(r.grants, sentGrant{volume, string(commitment), string(holder), epoch, bytes.Clone(grant)})
		}
	}
	switch request := request.(type) {
	case *wire.StageGrantsRequest:
		for _, staged := range request.Grants {
			addGrant(request.Volume, request.KeyCommitment, 0, staged.DeviceKey, staged.Grant)
		}
	case *wire.AddGrantsRequest:
		for _, added := range request.Grants {
			addGrant(request.Volume, nil, request.KeyEpoch, added.DeviceKey, added.Grant)
		}
	case *wire.AddMembersRequest:
		for _, added := range request.Members {
			approval, _ := chain.DecodeApproval(added.Approval)
			addGrant(request.Volume, nil, approval.Epoch, approval.DeviceKey, added.Grant)
		}
	case *wire.StartEpochRequest, *wire.DisableDevicesRequest, *wire.EnrolDeviceRequest, *wire.PlaceHoldRequest, *wire.ReleaseHoldRequest:
	default:
		return
	}
	if r.remainingChangeCount--; r.remainingChangeCount == 0 && r.interrupt != nil {
		r.interrupt()
	}
}

func (r *modelRun) setInterruption(changeCount int, interrupt func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.remainingChangeCount, r.interrupt = changeCount, interrupt
}

func (r *modelRun) generateName(prefix string) string {
	r.nameCount++
	return fmt.Sprint(prefix, "-", r.nameCount)
}

func (r *modelRun) dial(config client.Config) *client.Client {
	dialed, err := client.Dial(r.Context(), config)
	require.NoError(r, err)
	r.Cleanup(func() { _ = dialed.Close() })
	return dialed
}

func (r *modelRun) findAdministrator(volume *modelKeyring) *client.Client {
	return r.listDevices(func(d *modelDevice) bool { return volume.getRole(d) == wire.Role_ADMIN })[0].client
}

func (r *modelRun) createKeyrings() {
	ctx, person := r.Context(), &modelPerson{name: keyring.AdministratorName, hasCertificate: true}
	config := r.cluster.NewClientConfig("first")
	config.Network = r.cluster.Net.NewHost("first-certified", rpc.Peer{Role: rpc.RoleClient, Name: person.name})
	first := &modelDevice{name: person.name, person: person, client: r.dial(config), openVolumes: map[*modelKeyring]*client.Volume{}}
	r.people, r.devices = []*modelPerson{person}, []*modelDevice{first}
	for _, name := range []string{"one", "two"} {
		require.NoError(r, errors.Join(first.client.CreateVolume(ctx, name), first.client.CreateGroup(ctx, name)))
		opened, err := first.client.OpenVolume(ctx, name)
		require.NoError(r, err)
		volume, group := newModelKeyring(name, person), newModelKeyring(chain.GroupPrefix+name, person)
		volume.id, volume.file = uint64(opened.GetID()), createFile(r.T, opened, "brief", nil)
		r.volumes, r.groups = append(r.volumes, volume), append(r.groups, group)
	}
}

// runCommand can interrupt the command, crash a server during it, and repeat it. The seed determines every choice.
func (r *modelRun) runCommand(command *modelCommand) {
	const interruption, crash, repetition = 0, 1, 2
	fault, changeCount, server := r.random.IntN(6), 1+r.random.IntN(3), chooseOrZero(r, r.cluster.Meta)
	r.Logf("%s (allowed: %t, fault %d at change %d)", command.description, command.apply != nil, fault, changeCount)
	checkLocks, previousRoles := r.takeLocks(command.subject), r.getRoles()
	if command.apply == nil {
		require.Error(r, command.run(r.Context()))
	} else {
		isIncomplete := command.apply()
		r.clearLapsedApprovals()
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		var crashing sync.WaitGroup
		switch fault {
		case interruption:
			r.setInterruption(changeCount, cancel)
		case crash:
			r.setInterruption(changeCount, func() { crashing.Go(func() { server.Crash(); server.Start() }) })
		}
		err := command.run(ctx)
		r.setInterruption(0, nil)
		crashing.Wait()
		if ctx.Err() != nil {
			time.Sleep(time.Second) // The last request can still apply.
			r.checkRoles(previousRoles)
		} else {
			r.checkResult(err, isIncomplete)
		}
		if ctx.Err() != nil || fault == repetition {
			if err := command.run(r.Context()); command.repeatCode == 0 || !errors.Is(err, command.repeatCode) {
				r.checkResult(err, isIncomplete)
			}
		}
	}
	checkLocks()
	r.checkRoles(r.getRoles())
	for _, volume := range r.volumes {
		r.checkSecrecy(volume)
		r.checkHold(volume)
	}
}

func (r *modelRun) checkResult(err error, isIncomplete bool) {
	if isIncomplete {
		require.ErrorIs(r, err, errcode.Exists, "the command must name the access that remains")
	} else {
		require.NoError(r, err)
	}
}

// takeLocks locks one byte of each volume for a random device, and one for a device of subject, each in a session of its
// own. check requires that exactly the locks of the devices that still have a role exist.
func (r *modelRun) takeLocks(subject *modelPerson) (check func()) {
	var checks []func()
	for _, volume := range r.volumes {
		members := r.listDevices(func(d *modelDevice) bool { return volume.getRole(d) != wire.Role_NONE })
		subjects := slices.DeleteFunc(slices.Clone(members), func(d *modelDevice) bool { return d.person != subject })
		for offset, holder := range []*modelDevice{chooseOrZero(r, members), chooseOrZero(r, subjects)} {
			if holder == nil {
				continue
			}
			exclusive, dialed := lock.Lock{Mode: lock.Exclusive, First: int64(offset), Last: int64(offset)}, r.dial(*holder.client.Config())
			opened, err := dialed.OpenVolume(r.Context(), volume.name)
			require.NoError(r, err)
			conflict, err := opened.SetLock(r.Context(), volume.file, exclusive)
			require.NoError(r, err, "%s locks %s", holder.name, volume.name)
			require.Nil(r, conflict)
			checks = append(checks, func() {
				opened, err := r.findAdministrator(volume).OpenVolume(r.Context(), volume.name)
				require.NoError(r, err)
				conflict, err := opened.TestLock(r.Context(), volume.file, exclusive)
				require.NoError(r, err)
				require.Equal(r, volume.getRole(holder) != wire.Role_NONE, conflict != nil, "whether %s has its lock in %s", holder.name, volume.name)
				_ = dialed.Close()
			})
		}
	}
	return func() {
		time.Sleep(sessionEndDelay)
		for _, check := range checks {
			check()
		}
		time.Sleep(sessionEndDelay)
	}
}

// checkRoles requires that each device has a role between that in otherRoles and that in the model. Readers go first, so
// that they also meet an exposed key.
func (r *modelRun) checkRoles(otherRoles map[modelAccess]wire.Role) {
	for _, volume := range r.volumes {
		devices := r.listDevices(func(d *modelDevice) bool { return d.client != nil })
		r.random.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
		slices.SortStableFunc(devices, func(a, b *modelDevice) int {
			return int(min(volume.getRole(a), wire.Role_WRITER) - min(volume.getRole(b), wire.Role_WRITER))
		})
		for _, device := range devices {
			expected, other := volume.getRole(device), otherRoles[modelAccess{device, volume}]
			checkRole := func(how string, actual wire.Role, err error) {
				if err != nil {
					require.ErrorIs(r, err, errcode.PermissionDenied, "%s in %s, %s", device.name, volume.name, how)
				}
				require.True(r, min(expected, other) <= actual && actual <= max(expected, other),
					"%s has role %v in %s, %s; expected %v, or %v before the command; error: %v", device.name, actual, volume.name, how, expected, other, err)
			}
			if kept := device.openVolumes[volume]; kept != nil {
				role, err := r.probeRole(device, volume, kept)
				checkRole("opened earlier", role, err)
			}
			role := wire.Role_NONE
			opened, err := device.client.OpenVolume(r.Context(), volume.name)
			if err == nil {
				if role, err = r.probeRole(device, volume, opened); device.openVolumes[volume] == nil && expected != wire.Role_NONE && other != wire.Role_NONE {
					device.openVolumes[volume] = opened
				}
			}
			checkRole("opened now", role, err)
		}
	}
}

// probeRole returns the highest role whose work device can do, and the error of the next.
func (r *modelRun) probeRole(device *modelDevice, volume *modelKeyring, opened *client.Volume) (wire.Role, error) {
	role, buffer := wire.Role_NONE, make([]byte, 100)
	count, readErr := opened.ReadAt(r.Context(), volume.file, buffer, 0)
	if readErr == nil {
		require.Equal(r, volume.contents, string(buffer[:count]))
		role = wire.Role_READER
	}
	contents := fmt.Sprintf("%-40s", r.generateName(device.name))
	if err := opened.WriteAt(r.Context(), volume.file, []byte(contents), 0); err != nil {
		return role, errors.Join(readErr, err)
	}
	require.NoError(r, readErr, "%s can write %s", device.name, volume.name)
	volume.contents = contents
	if _, _, err := device.client.ListMembers(r.Context(), volume.name); err != nil {
		return wire.Role_WRITER, err
	}
	return wire.Role_ADMIN, nil
}

// checkSecrecy follows a write. No grant on any disk may give its key to a device without a role, even through the
// older keys of a group.
func (r *modelRun) checkSecrecy(volume *modelKeyring) {
	fetchEpochs := func(name string) (stored *wire.Volume, epochs map[string]uint32) {
		stored, err := r.operator.FetchVolume(r.Context(), name)
		require.NoError(r, err)
		epochs = map[string]uint32{}
		for _, signed := range stored.Keyring {
			record, err := chain.DecodeRecord(signed)
			require.NoError(r, err)
			epochs[string(record.KeyCommitment)] = record.Epoch
		}
		return stored, epochs
	}
	r.mutex.Lock()
	grants := slices.Clone(r.grants)
	r.mutex.Unlock()
	holders := map[string][][]byte{} // from a device key to its grants that lead to the key
	stored, epochs := fetchEpochs(volume.name)
	for _, grant := range grants {
		if grant.volume != stored.Id || max(grant.epoch, epochs[grant.commitment]) != stored.KeyEpoch {
			continue
		}
		holders[grant.holder] = append(holders[grant.holder], grant.wrappedKey)
		for _, group := range r.groups {
			storedGroup, groupEpochs := fetchEpochs(group.name)
			for _, groupGrant := range grants {
				if grant.holder == string(storedGroup.GroupKey) && groupGrant.volume == storedGroup.Id && max(groupGrant.epoch, groupEpochs[groupGrant.commitment]) >= chain.GetGroupEpoch(grant.wrappedKey) {
					holders[groupGrant.holder] = append(holders[groupGrant.holder], groupGrant.wrappedKey)
				}
			}
		}
	}
	for _, device := range r.listDevices(func(d *modelDevice) bool { return volume.getRole(d) == wire.Role_NONE }) {
		key := device.client.Config().Identity.VerifyingKey()
		for _, wrappedKey := range holders[string(key[:])] {
			require.False(r, bytes.Contains(readDisks(r.T, r.cluster), wrappedKey), "%s can decrypt the last write to %s", device.name, volume.name)
		}
	}
}

func (r *modelRun) checkHold(volume *modelKeyring) {
	if volume.hold == nil {
		return
	}
	if err := r.findAdministrator(volume).DeleteSnapshot(r.Context(), volume.hold.snapshot); volume.hold.isReleased {
		require.NoError(r, err)
		volume.hold = nil
	} else {
		require.ErrorContains(r, err, "legal hold")
	}
}
