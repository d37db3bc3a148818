package dav

import (
	"time"

	"github.com/blindfs/blindfs/internal/client/vfs"
)

// The properties of RFC 4331. Directories have them, and allprop leaves them out.
const (
	availableBytesName = "quota-available-bytes"
	usedBytesName      = "quota-used-bytes"
)

// capacityLifetime is how long a report is reused, because file managers poll for it.
const capacityLifetime = 10 * time.Second

type capacityReport struct {
	vfs.Capacity
	expiry time.Time
}

// loadCapacity sets e.capacity if query names a quota property.
func (e *exchange) loadCapacity(query propertyQuery) error {
	if !query.hasName(availableBytesName) && !query.hasName(usedBytesName) {
		return nil
	}
	if e.capacity = e.cachedCapacity.Load(); e.capacity == nil || time.Now().After(e.capacity.expiry) {
		capacity, err := e.volume.Capacity(e.ctx)
		if err != nil {
			return err
		}
		e.capacity = &capacityReport{capacity, time.Now().Add(capacityLifetime)}
		e.cachedCapacity.Store(e.capacity)
	}
	return nil
}
