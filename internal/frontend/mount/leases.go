package mount

import "github.com/blindfs/blindfs/internal/protocol/errcode"

// LeaseMode says whether a mount answers reads from its cache, under read leases.
type LeaseMode string

const (
	// LeasesAuto is LeasesOn on a physical machine. It is LeasesOff under a hypervisor, which can pause the machine
	// without a trace on its clocks, so that an expired lease would look valid (journal/read-leases.md).
	LeasesAuto LeaseMode = "auto"
	// LeasesOn saves the round trips of repeated reads. It is safe on a virtual machine whose clocks count every pause.
	LeasesOn LeaseMode = "on"
	// LeasesOff asks the cluster in every request.
	LeasesOff LeaseMode = "off"
)

// ParseLeaseMode validates text.
func ParseLeaseMode(text string) (LeaseMode, error) {
	switch mode := LeaseMode(text); mode {
	case LeasesAuto, LeasesOn, LeasesOff:
		return mode, nil
	}
	return "", errcode.New(errcode.InvalidArgument, "lease mode is %q, expected auto, on or off", text)
}
