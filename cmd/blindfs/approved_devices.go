package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// approvedDeviceCheck keeps a command that ends a person's access from succeeding while that person may hold a device under
// another name. Only the caller can tell such a device from a colleague's.
type approvedDeviceCheck struct {
	areKept     bool
	deviceCount int
}

func (c *approvedDeviceCheck) addFlag(command *cobra.Command) {
	command.Flags().BoolVar(&c.areKept, "keep-approved", false, "succeed although devices that NAME has approved under other names keep their access")
}

func (c *approvedDeviceCheck) reportDevice(command *cobra.Command, approverName string, device keyring.Device, volume string) {
	c.deviceCount++
	fmt.Fprintf(command.ErrOrStderr(), "Warning: %q approved device %q of %q in %q, which keeps its access: %v\n",
		approverName, device.Name, device.MemberName, volume, device.Fingerprint())
}

func (c *approvedDeviceCheck) checkKept(approverName string) error {
	if c.deviceCount == 0 || c.areKept {
		return nil
	}
	return errcode.New(errcode.Exists, "the command has applied, but %q may hold any of the %d devices above; disable or revoke each whose "+
		"fingerprint its member does not confirm, and repeat the command with --keep-approved", approverName, c.deviceCount)
}

// checkHidden fails for hiddenCount approvals whose devices the caller may not list.
func (c *approvedDeviceCheck) checkHidden(approverName string, hiddenCount int) error {
	if hiddenCount == 0 || c.areKept {
		return nil
	}
	return errcode.New(errcode.Exists, "the command has applied, but %d approvals that stem from %q keep invited devices in volumes that this device "+
		"does not administer; an operator must repeat the command, which then names them", hiddenCount, approverName)
}
