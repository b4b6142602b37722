package cli

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

func runPlanCommand(t *testing.T, expectedExitCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var output, errorOutput bytes.Buffer
	command := strings.Fields("plan --from aws:us-east-1 --to gcp:europe-west1 --to azure:koreacentral --size 100TB")
	require.Equal(t, expectedExitCode, Run(append(command, arguments...), &output, &errorOutput), errorOutput.String())
	return output.String(), errorOutput.String()
}

func runPlanCommandAsJSON(t *testing.T, expectedExitCode int, arguments ...string) map[string]any {
	t.Helper()
	stdout, _ := runPlanCommand(t, expectedExitCode, append(arguments, "--json")...)
	var document map[string]any
	require.NoError(t, json.Unmarshal([]byte(stdout), &document))
	return document
}

func TestPlanAcceptsCapStatedInRefusal(t *testing.T) {
	refusal := runPlanCommandAsJSON(t, exitRefused, "--max-cost", "100")
	require.Equal(t, false, refusal["feasible"])
	require.InEpsilon(t, 0.95*60, refusal["max_throughput_gbps"], 0.01,
		"the Azure account's limit, less the headroom and two boots")

	plan := runPlanCommandAsJSON(t, exitDone, "--max-cost", fmt.Sprint(refusal["min_cost_usd"]))
	require.Equal(t, true, plan["feasible"])
	require.Less(t, plan["cost_usd"], refusal["min_cost_usd"])
	for _, field := range []string{
		"throughput_gbps", "duration_seconds", "optimality_gap", "solve_seconds", "vms", "routes", "direct",
	} {
		require.Contains(t, plan, field)
	}
}

func TestPlanWritesFrontierImageAndModel(t *testing.T) {
	svgPath := filepath.Join(t.TempDir(), "plan.svg")
	lpPath := filepath.Join(t.TempDir(), "plan.lp")
	stdout, _ := runPlanCommand(t, exitDone, "--frontier", "--svg", svgPath, "--export-lp", lpPath)
	require.Contains(t, stdout, "Time (hours)")
	require.Regexp(t, `60 Gbps +3h51m56s`, stdout)

	content, err := os.ReadFile(svgPath)
	require.NoError(t, err)
	var image struct {
		Texts []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal(content, &image))
	require.Subset(t, image.Texts, []string{"Cost against time", "aws:us-east-1", "source, VMs: 8", "azure:koreacentral"})

	content, err = os.ReadFile(lpPath)
	require.NoError(t, err)
	require.Contains(t, string(content), "cost_cap:")
}

func TestPlanSaysWhetherItIncludesStoreLimits(t *testing.T) {
	stdout, _ := runPlanCommand(t, exitDone, "--max-cost", "20000", "--objects", "90M")
	require.Regexp(t, `\nIncluded: .*store limits, the time of the listing and the final check`, stdout)
	require.NotContains(t, stdout, "--realistic")

	t.Setenv("HOPCOPY_STATE_DIR", t.TempDir())
	stdout, _ = runPlanCommand(t, exitDone, "--max-cost", "20000", "--objects", "90M")
	require.Regexp(t, `\nNot included: .*store limits, the time of the listing and the final check`, stdout)
	require.Contains(t, stdout, "HOPCOPY_STATE_DIR and --scale select the local cloud")
}

func TestPlanIncludesTheTimeAndTheRequestsOfTheFinalCheck(t *testing.T) {
	const objectCount = 1_000_000
	request := quote.Request{Profile: profile.Builtin(), Spec: &hopcopyv1.JobSpec{}}
	request.Spec.SetRegions("aws:us-east-1", "gcp:europe-west1")
	assumeDataset(&request, objectCount, 0)
	require.Equal(t, 2*time.Second, request.EstimateCheckTime())
	require.Greater(t, request.Demands[0].WriteRequests, int64(objectCount+objectCount/1000))
}

func TestPlanRejectsInvalidInput(t *testing.T) {
	for arguments, cause := range map[string]string{
		"--max-cost -1":                      "not negative",
		"--max-cost 1 --size lots":           "invalid size",
		"--max-cost 1 --size 1,5TB":          "decimal point",
		"--max-cost 1 --size 9EB":            "--size is",
		"--max-cost 1 --objects -1":          `invalid count "-1"`,
		"--max-cost 1 --scale 0":             "--scale is 0",
		"--max-cost 1 --to gcp:europe-wset2": "gcp:europe-west2",
		"--max-cost 1 --profile missing":     "regions.csv",
	} {
		_, stderr := runPlanCommand(t, exitUsage, strings.Fields(arguments)...)
		require.Contains(t, stderr, cause)
	}
}

func TestExportedProfileValidatesAndIsNotOverwritten(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "profile")
	var output bytes.Buffer
	require.Equal(t, exitDone, Run([]string{"profile", "export", directory}, &output, &output))
	require.Equal(t, exitUsage, Run([]string{"profile", "export", directory}, &output, &output))
	output.Reset()
	require.Equal(t, exitDone, Run([]string{"profile", "validate", "--profile", directory}, &output, &output))
	require.Contains(t, output.String(), "150 regions, 22350 links")
}
