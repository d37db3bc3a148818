package mount

// A drive shows each volume of a device as a directory. A volume has a fileSystem from its first LOOKUP until the kernel
// has forgotten all of its nodes. Their IDs start with the volume's slot, so every request names its volume.

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/blindfs/blindfs/internal/client/vfs"
	"github.com/blindfs/blindfs/internal/frontend/buffered"
	"github.com/blindfs/blindfs/internal/protocol/format"
)

const (
	// nodesPerSlot lasts for a year at a million new nodes per second.
	nodesPerSlot = 1 << 45
	slotCount    = snapshotNodeBit / nodesPerSlot
)

// getVolumeSlot returns 0 for the root and the probes' nodes.
func getVolumeSlot(nodeID uint64) uint64 {
	if nodeID >= 2*snapshotNodeBit {
		return 0
	}
	return nodeID / nodesPerSlot % slotCount
}

// getVolumeInodeNumber returns st_ino of a volume's root. Volume IDs are random.
func getVolumeInodeNumber(id format.VolumeID) uint64 { return uint64(id) &^ (1 << 63) }

// drive is the mountedTree of AttachDrive.
type drive struct {
	fuse.RawFileSystem
	*connection
	set       *vfs.VolumeSet
	root      fuse.RawFileSystem
	startTime time.Time
	capacity  capacityCache
	// listings maps each handle of the root to its []fuse.DirEntry.
	listings      sync.Map
	lastListingID atomic.Uint64

	// bySlot maps each slot to its *driveVolume. It changes only under mutex.
	bySlot   sync.Map
	mutex    sync.Mutex
	byID     map[format.VolumeID]*driveVolume
	byName   map[string]*driveVolume
	lastSlot uint64
}

// driveVolume is a volume whose nodes the kernel may have.
type driveVolume struct {
	*snapshotHandler
	name      string
	reference *vfs.VolumeReference
}

// AttachDrive is Mount for all volumes in which the device of session has a role.
func AttachDrive(ctx context.Context, session *vfs.Client, mountpoint string, options Options) (*Server, error) {
	s, err := newServer(mountpoint, options)
	if err != nil {
		return nil, err
	}
	d := &drive{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), connection: s.connection, startTime: time.Now(),
		byID: map[format.VolumeID]*driveVolume{}, byName: map[string]*driveVolume{},
	}
	s.buffers = buffered.NewGroup(options.WriteBack)
	usesLeases := options.Leases.isEnabled(ctx, s.logger)
	d.root = driveRoot{d.RawFileSystem, d}
	d.set = session.NewVolumeSet(func(volume *vfs.Volume) { prepareVolume(volume.Inodes(), usesLeases) })
	if _, err := d.set.List(ctx); err != nil { // A device that the servers refuse gets no mount.
		s.prober.close()
		return nil, err
	}
	s.disableRecovery = d.set.DisableSessionRecovery
	return s.start(ctx, d)
}

// getVolume returns nil for a node outside the volumes.
func (d *drive) getVolume(nodeID uint64) *driveVolume {
	stored, _ := d.bySlot.Load(getVolumeSlot(nodeID))
	volume, _ := stored.(*driveVolume)
	return volume
}

func (d *drive) getHandler(nodeID uint64) fuse.RawFileSystem {
	if volume := d.getVolume(nodeID); volume != nil {
		return volume.snapshotHandler
	}
	return d.root
}

func (d *drive) listFileSystems() (fileSystems []*fileSystem) {
	for _, volume := range d.bySlot.Range {
		fileSystems = append(fileSystems, volume.(*driveVolume).fileSystem)
	}
	return fileSystems
}

// lookUpVolume fills out with the root of a volume, and counts the kernel's reference to it.
func (d *drive) lookUpVolume(ctx context.Context, name string, out *fuse.EntryOut) error {
	reference, err := d.set.Open(ctx, name)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if volume := d.byID[reference.ID]; volume != nil {
		reference.Release()
		d.byName[name] = volume
		volume.nodes.add(reference.Root, false, out)
		return nil
	}
	if len(d.byID) == slotCount-1 {
		reference.Release()
		return errnoError(syscall.ENFILE)
	}
	for isTaken := true; isTaken; _, isTaken = d.bySlot.Load(d.lastSlot) {
		d.lastSlot = d.lastSlot%(slotCount-1) + 1
	}
	nodes := newNodeTableAt(rootLocation{d.lastSlot * nodesPerSlot, getVolumeInodeNumber(reference.ID), "/" + name}, reference.Root, d.options.Owner)
	f := newFileSystem(d.connection, d.buffers.NewVolume(reference.ID, reference.Volume.Inodes()), nodes)
	volume := &driveVolume{newSnapshotHandler(probeHandler{f}), name, reference}
	d.byID[reference.ID], d.byName[name] = volume, volume
	d.bySlot.Store(d.lastSlot, volume)
	out.NodeId, out.Attr = nodes.rootNodeID, nodes.root.getProbeAttributes()
	return nil
}

// confirmVolume answers a probe's LOOKUP with the entry that the kernel has.
func (d *drive) confirmVolume(name string, out *fuse.EntryOut) fuse.Status {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if volume := d.byName[name]; volume == nil || !volume.nodes.addReference(volume.nodes.root, out) {
		return fuse.EINTR // Unlike ENOENT, this does not invalidate the entry.
	}
	return fuse.OK
}

func (d *drive) Forget(nodeID, lookupCount uint64) {
	if volume := d.getVolume(nodeID); volume != nil {
		if volume.Forget(nodeID, lookupCount); volume.isForgotten() {
			go d.removeVolume(volume)
		}
	}
}

// removeVolume keeps a volume that has been looked up again, or has a failed commit to report.
func (d *drive) removeVolume(volume *driveVolume) {
	if volume.cache.waitForEviction(d.lifetime) != nil || volume.cache.stores.waitForAll(d.lifetime) != nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.byID[volume.reference.ID] != volume || !volume.isForgotten() || volume.volume.HasState() {
		return
	}
	d.bySlot.Delete(getVolumeSlot(volume.nodes.rootNodeID))
	if delete(d.byID, volume.reference.ID); d.byName[volume.name] == volume {
		delete(d.byName, volume.name)
	}
	volume.reference.Release()
}
