//go:build linux

package audit

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/test/harness"
)

// The fields that each JSON document must have. "a.b" is the field b in every element of the non-empty array a.
const (
	planFields = "feasible throughput_gbps duration_seconds cost_usd optimality_gap solve_seconds vms " +
		"routes.gbps routes.links"
	refusalFields = "feasible reason min_cost_usd max_throughput_gbps"
	jobFields     = "id state reason max_cost_usd spent_usd required_cost_usd elapsed_seconds objects_total " +
		"objects_failed " +
		"bytes_total bytes_resent plan destinations.region destinations.objects_verified destinations.bytes_verified"
	statusFields  = "nodes.id nodes.role nodes.region nodes.pid nodes.leader nodes.bytes_sent nodes.buffered_bytes"
	invoiceFields = "total_usd egress_usd vm_usd links.src links.dst links.bytes links.usd"
)

// queryDocument runs a command with --json, and checks its exit code and the presence of the fields.
func (c *cluster) queryDocument(expectedExitCode int, fields string, arguments ...string) (document map[string]any) {
	result := c.RequireExitCode(expectedExitCode, append(arguments, "--json")...)
	require.NoError(c.T, json.Unmarshal([]byte(result.Stdout), &document), "%q printed %q", arguments, result.Stdout)
	for path := range strings.FieldsSeq(fields) {
		field, elementField, isArray := strings.Cut(path, ".")
		if assert.Contains(c.T, document, field, "%q", arguments) && isArray {
			require.NotEmpty(c.T, document[field], "%s of %q", field, arguments)
			for _, element := range document[field].([]any) {
				assert.Contains(c.T, element, elementField, "%s of %q", field, arguments)
			}
		}
	}
	return document
}

func formatField(document map[string]any, field string) string {
	return harness.FormatNumber(document[field].(float64))
}

func TestPlanFollowsTheContract(t *testing.T) {
	c := newCluster(t, 4)
	size := harness.FormatNumber(float64(1+c.random.IntN(900))) + "GB"
	for _, strategy := range []string{"multicast", "unicast", "direct"} {
		queryPlan := func(expectedExitCode int, fields string, flags ...string) map[string]any {
			arguments := []string{
				"plan", "--from", sourceRegion, "--to", westRegion, "--to", eastRegion, "--size", size, "--objects", "9000",
				"--strategy", strategy,
			}
			return c.queryDocument(expectedExitCode, fields, slices.Concat(arguments, c.profileFlags, flags)...)
		}
		refusal := queryPlan(3, refusalFields, "--max-cost", "0.001")
		assert.Equal(t, false, refusal["feasible"])
		cheapest := queryPlan(0, planFields, "--max-cost", formatField(refusal, "min_cost_usd"))
		assert.LessOrEqual(t, cheapest["cost_usd"], refusal["min_cost_usd"])

		refusal = queryPlan(3, refusalFields, "--min-gbps", "1000")
		fastest := queryPlan(0, planFields, "--min-gbps", formatField(refusal, "max_throughput_gbps"))
		assert.GreaterOrEqual(t, fastest["throughput_gbps"], refusal["max_throughput_gbps"])
		queryPlan(3, refusalFields, "--min-gbps", "0.001", "--max-cost", "0.001")
		assert.LessOrEqual(t, queryPlan(0, planFields, "--deadline", "200h", "--reserve", "0")["duration_seconds"],
			200*3600.0)

		restricted := queryPlan(0, planFields, "--max-cost", "1000", "--allow-region", "*:relay", "--compress", "off")
		assert.NotContains(t, restricted["vms"], offshoreRegion)
		assert.NotContains(t, restricted["vms"], spareRegion)
	}
	assert.NoDirExists(t, c.CLI.StateDirectory, "plan needs no cluster")
}

func TestInvalidInputExitsWithTwo(t *testing.T) {
	c := newCluster(t, 1)
	sourcePath := t.TempDir()
	replacer := strings.NewReplacer("SOURCE", "aws:us-east-1="+sourcePath, "DESTINATION",
		"gcp:europe-west1="+filepath.Join(c.Root, "copy"),
		"PLAN", "plan --from aws:us-east-1 --to gcp:europe-west1")
	for _, line := range []string{
		"unknown", "job unknown", "job status", "verify", "cluster link * *",
		"cluster link * * --cut --heal", "cluster up --coordinators 2",
		"profile validate --profile " + sourcePath, "coordinator", "gateway",
		"PLAN --size 1GB", "PLAN --size 1XB --max-cost 1", "PLAN --size -1GB --max-cost 1", "PLAN --size 1GB --max-cost NaN",
		"PLAN --size 1GB --max-cost 1 --scale 0", "PLAN --size 1GB --max-cost 1 --strategy other",
		"PLAN --size 1GB --max-cost 1 --reserve 2",
		"PLAN --size 1GB --max-cost 1 --to aws:unknown", "PLAN --size 1GB --max-cost 1 --allow-region unknown*",
		"cp SOURCE DESTINATION", "cp SOURCE --max-cost 1", "cp SOURCE SOURCE --max-cost 1",
		"cp SOURCE SOURCE/inner --max-cost 1",
		"cp SOURCE DESTINATION DESTINATION --max-cost 1", "cp SOURCE/absent DESTINATION --max-cost 1",
		"cp SOURCE DESTINATION --max-cost -1",
		"cp SOURCE DESTINATION --max-cost 1 --deny-region gcp:*", "cp SOURCE DESTINATION --max-cost 1 --compress other",
	} {
		result := c.RunCommand(strings.Fields(replacer.Replace(line))...)
		assert.Equal(t, 2, result.ExitCode, "%s: %s", line, result.Stderr)
		assert.NotEmpty(t, result.Stderr, line)
	}
	entries, err := os.ReadDir(sourcePath)
	require.NoError(t, err)
	assert.Empty(t, entries, "the source was written to")
}

func TestCommandsFollowTheContract(t *testing.T) {
	c := newCluster(t, 1)
	sourcePath := filepath.Join(c.Root, "run=42")
	copyPath := filepath.Join(c.Root, "copy")
	require.NoError(t, dataset.Generate(sourcePath,
		dataset.Spec{Seed: *seed, TotalBytes: 10e6, ObjectCount: 50, Content: dataset.ContentBinary}))
	copyCommand := []string{"cp", sourceRegion + "=" + sourcePath, westRegion + "=" + copyPath, "--min-gbps", "0.003"}
	c.queryDocument(0, "", append([]string{"profile", "validate"}, c.profileFlags...)...)
	c.startNodes(1)
	c.queryDocument(0, statusFields, "cluster", "status")
	c.queryDocument(0, jobFields, append(copyCommand, "--dry-run")...)
	assert.NoDirExists(t, copyPath, "a dry run wrote to the destination")
	assert.Equal(t, "refused", c.queryDocument(3, jobFields, append(copyCommand, "--max-cost", "0.000001")...)["state"])

	c.queryDocument(0, "", "cluster", "link", sourceRegion, "*", "--rate-factor", "0.5")
	id := c.queryDocument(0, jobFields, append(copyCommand, "--detach")...)["id"].(string)
	assert.Equal(t, id, c.queryDocument(0, jobFields, append(copyCommand, "--detach")...)["id"])
	c.WaitUntil("the job has spent money, so that a cap can be too low", func() bool {
		return c.queryDocument(0, jobFields, "job", "status", id)["spent_usd"].(float64) > 0
	})
	c.queryDocument(0, jobFields, "job", "pause", id)
	assert.Equal(t, "paused", c.queryDocument(4, jobFields, "job", "wait", id)["state"])
	paused := c.queryDocument(0, jobFields, "job", "status", id)
	for _, arguments := range [][]string{
		{"job", "resume", id, "--detach", "--max-cost", harness.FormatNumber(paused["committed_usd"].(float64) / 2)},
		{"cp", sourceRegion + "=" + t.TempDir(), copyCommand[2], "--detach", "--max-cost", "1"},
		append(copyCommand, "--detach", "--exclude", "*.log"),
	} {
		assert.Positive(t, c.RunCommand(arguments...).ExitCode, "exit code of %q", arguments)
		assert.Equal(t, paused["max_cost_usd"], c.queryDocument(4, jobFields, "job", "wait", id)["max_cost_usd"],
			"cap after %q", arguments)
	}
	c.queryDocument(0, "", "cluster", "link", "*", "*", "--heal")
	c.queryDocument(0, jobFields, "job", "resume", id, "--max-cost", "0.05")
	assert.Equal(t, "done", c.queryDocument(0, jobFields, "job", "status", id)["state"])
	c.queryDocument(0, "jobs.id jobs.state", "job", "list")
	c.queryDocument(0, jobFields+" bill objects.key objects.status objects.blake3", "job", "report", id)
	require.NoError(t, dataset.CompareTrees(sourcePath, copyPath))

	// The next job repairs exactly the objects that verify names, under the cap that its floor implies.
	keys := slices.Sorted(maps.Keys((&directoryScanner{root: copyPath}).scanFiles(t)))
	require.NoError(t, os.Remove(filepath.Join(copyPath, keys[0])))
	require.NoError(t, os.WriteFile(filepath.Join(copyPath, keys[1]), []byte("altered"), 0o644))
	assert.Len(t, c.queryDocument(1, "complete marker", "verify", westRegion+"="+copyPath)["problems"], 2)
	repair, err := harness.FetchDocument[harness.Job](c.Ctx, c.CLI, "cp", copyCommand[1], copyCommand[2],
		"--deadline", "1m", "--existing", "replace")
	require.NoError(t, err)
	assert.NotEqual(t, id, repair.ID)
	assert.EqualValues(t, 2, repair.Destinations[0].ObjectsNeeded)
	require.NoError(t, dataset.CompareTrees(sourcePath, copyPath))
	assert.NoDirExists(t, filepath.Join(sourcePath, ".hopcopy"))

	measuredPath := filepath.Join(c.Root, "measured")
	c.queryDocument(0, "", "profile", "measure", "--max-cost", "0.05", "--allow-region", "aws:s*",
		"--output", measuredPath)
	c.RequireExitCode(0, "profile", "validate", "--profile", measuredPath)
	c.queryDocument(0, "", "cluster", "down")
	assert.LessOrEqual(t, c.queryDocument(0, invoiceFields, "cluster", "invoice", "--job", repair.ID)["total_usd"],
		repair.MaxCostUSD)
	require.NoError(t, os.RemoveAll(sourcePath))
	c.RequireExitCode(0, "verify", copyPath)
}

func TestDemoSucceeds(t *testing.T) {
	newCluster(t, 1).RequireExitCode(0, "demo")
}
