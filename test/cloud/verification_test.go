package cloud

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestVerificationRentsItsVMsInTheRegionOfTheCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	f.runInit("")
	f.requireDone(f.RunJobCommand(0, f.buildCopyArguments()...))
	earlierCount, earlierInvoice := len(f.cloud.ListVMs()), f.computeVMInvoice()

	verified := harness.RequireDocument[struct {
		ObjectsVerified int         `json:"objects_verified"`
		Job             harness.Job `json:"job"`
	}](f, 0, "verify", f.locations[1], "--max-cost", "20")
	require.Equal(t, 60, verified.ObjectsVerified)
	require.NoError(t, verified.Job.CheckBill(f.computeVMInvoice()-earlierInvoice))
	require.Empty(t, f.listExistingVMs())
	require.Len(t, slices.DeleteFunc(f.cloud.ListVMs()[earlierCount:], isStandby), 2, "a coordinator and a gateway")
	for _, vm := range f.cloud.ListVMs()[earlierCount:] {
		require.Equal(t, gcpRegion, vm.Region, vm.Name)
	}
	require.Contains(t, f.RunCommand("job", "report", verified.Job.ID).Stdout, "Verified 60 objects")
}
