package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestPlanUsesLargeVMsAndMoreEgressOnlyWithAStatedQuota(t *testing.T) {
	type planDocument struct {
		ThroughputGbps float64           `json:"throughput_gbps"`
		Bottleneck     string            `json:"bottleneck"`
		VMTypes        map[string]string `json:"vm_types"`
	}
	f := newFixture(t)
	builtin, raised := t.TempDir(), filepath.Join(t.TempDir(), "raised")
	require.NoError(t, profile.Builtin().Save(builtin))
	arguments := []string{"plan", "--from=gcp:us-east4", "--to=aws:us-east-1", "--size=1PB", "--max-cost=200000"}
	f.CLI.Flags = []string{"--profile", builtin}
	plan := harness.RequireDocument[planDocument](f, 0, arguments...)
	require.Empty(t, plan.VMTypes)
	require.Equal(t, "egress quota of gcp:us-east4", plan.Bottleneck)
	require.InDelta(t, 75/1.046, plan.ThroughputGbps, 0.1)

	harness.RequireDocument[struct{}](f, 0, "profile", "export", raised, "--egress-quota=gcp:*=600",
		"--max-vms=gcp:us-east4/n2-standard-80=8", "--max-vms=aws:us-east-1/c6in.32xlarge=2")
	f.CLI.Flags = []string{"--profile", raised}
	plan = harness.RequireDocument[planDocument](f, 0, arguments...)
	require.Equal(t, map[string]string{"gcp:us-east4": "n2-standard-80", "aws:us-east-1": "c6in.32xlarge"}, plan.VMTypes)
	require.InDelta(t, 200/1.046, plan.ThroughputGbps, 0.5)
}
