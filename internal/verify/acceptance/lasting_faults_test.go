//go:build linux

package acceptance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/verify/chaos"
	"github.com/blindfs/blindfs/internal/verify/longtest"
)

// Each pair of faults takes a cluster for 38 s, so only two run here. 'blindfs chaos lasting' runs all kinds.
func TestNoCallFailsOrStallsUnderLastingFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for metaKind, storageKind := range map[string]string{chaos.KindBrokenLink: chaos.KindWriteErrors, chaos.KindForeignDisk: chaos.KindSlowClientLink} {
		t.Run(metaKind+","+storageKind, func(t *testing.T) {
			t.Parallel()
			report, err := chaos.Run(t.Context(), chaos.Options{
				Executable: devclustertest.GetExecutable(t), Directory: t.TempDir(), MetaCount: 3, StorageCount: 4, ClientCount: 4, Seed: 1, Progress: t.Output(),
				Lasting: &chaos.LastingOptions{MetaKinds: []string{metaKind}, StorageKinds: []string{storageKind}},
			})
			require.NoError(t, err)
			requireOnlyKnownViolations(t, report)
			require.Len(t, report.Faults, 2)
			for _, fault := range report.Faults {
				require.Greater(t, fault.End.Sub(fault.Start), chaos.PromisedDelay, fault.Kind)
			}
			if len(report.Omissions) > 0 {
				t.Skipf("not checked: %v", report.Omissions)
			}
			for _, method := range []string{"Lock", "fcntl", "flock", "WriteFile", "WriteFileIfUnchanged", "RemoveIfUnchanged", "Dial and ReadFile"} {
				require.Positive(t, report.MethodCounts[method], method)
			}
			t.Logf("longest call: %v", report.LongestCall)
		})
	}
}
