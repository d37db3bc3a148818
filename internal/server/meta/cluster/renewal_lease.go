package cluster

import (
	"sync"
	"time"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// renewalLeaseTimeout is how long a renewer that has stopped delays the others.
const renewalLeaseTimeout = 5 * time.Second

// renewalLeases lets one device at a time renew a key. Otherwise every writer would wrap a key to every member, and all
// but one in vain. It serves only speed, so it is not replicated.
type renewalLeases struct {
	mutex     sync.Mutex
	leases    map[renewalLeaseKey]renewalLease
	sweepTime time.Time
}

type renewalLeaseKey struct {
	volume uint64
	epoch  uint32
}

type renewalLease struct {
	holder string
	expiry time.Time
}

// acquireLease starts or extends the lease of caller. Clients repeat a request after its error.
func (r *renewalLeases) acquireLease(volume uint64, epoch uint32, caller string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, key := time.Now(), renewalLeaseKey{volume, epoch}
	if now.After(r.sweepTime) {
		unexpired := map[renewalLeaseKey]renewalLease{}
		for key, lease := range r.leases {
			if lease.expiry.After(now) {
				unexpired[key] = lease
			}
		}
		r.leases, r.sweepTime = unexpired, now.Add(renewalLeaseTimeout)
	}
	if lease := r.leases[key]; lease.holder != caller && lease.expiry.After(now) {
		return errcode.New(errcode.Overloaded, "another device is renewing the key of volume %016x", volume)
	}
	r.leases[key] = renewalLease{caller, now.Add(renewalLeaseTimeout)}
	return nil
}
