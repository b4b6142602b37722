//go:build linux

package faults

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
)

// TestInjectedViolationsAreDetected breaks each promise from outside a running cluster.
func TestInjectedViolationsAreDetected(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, schedule{
		CoordinatorCount: 1, DestinationRegions: []string{westRegion}, Strategy: "direct", CapFactor: 2,
		Dataset: dataset.Spec{TotalBytes: 24 * units.MB, ObjectCount: 400, Content: dataset.ContentBinary, Uniform: true},
		Faults:  []fault{{Kind: "prices", Phase: phaseRamp}},
	})
	b.startNodes()
	b.observeJob(map[string]injector{"prices": {inject: (*activeFault).raisePrices}})
	// A running job may list again, for example after its leases have expired, and would repair the damage.
	b.scanDestinations()
	b.damageVerifiedObjects()
	client, err := b.newAPIClient()
	require.NoError(t, err)
	damageTime := b.getTime()
	waitUntil(b.Ctx, func() bool {
		b.sampleJob(b.Ctx, client, b.coordinatorIDs[0])
		return b.getLastReply().Start > damageTime
	})
	b.scanDestinations()
	actual := checkRecord(&b.record)
	for _, expected := range []rule{ruleIntact, ruleDone, ruleVerified, ruleCap, ruleLedger, ruleNoLoss, ruleNoRecopy} {
		require.NotEmpty(t, actual[expected], expected)
	}
	require.Contains(t, actual[ruleNoRecopy][0], "has a receipt")
}

// raisePrices makes the provider bill 1,000 times the VM price.
func (f *activeFault) raisePrices() {
	f.markStart("prices")
	f.replaceFile(filepath.Join(f.CLI.StateDirectory, "profile", "regions.csv"), func(content []byte) []byte {
		return bytes.ReplaceAll(content, []byte(",0.005,"), []byte(",5,"))
	})
	f.killNodes(emulatorID)
	f.startNodes()
}

// damageVerifiedObjects truncates, removes and recopies one object each.
func (b *testbed) damageVerifiedObjects() {
	keys := slices.Sorted(maps.Keys(b.record.Source))
	root := b.scanners[0].root
	require.NoError(b.T, os.Truncate(filepath.Join(root, keys[0]), 1))
	require.NoError(b.T, os.Remove(filepath.Join(root, keys[1])))
	b.replaceFile(filepath.Join(root, keys[2]), bytes.Clone)
}

func (b *testbed) replaceFile(path string, convert func([]byte) []byte) {
	temporaryPath := filepath.Join(b.Root, "replacement")
	content, err := os.ReadFile(path)
	assert.NoError(b.T, err)
	assert.NoError(b.T, os.WriteFile(temporaryPath, convert(content), 0o644))
	assert.NoError(b.T, os.Rename(temporaryPath, path))
}

// TestAlteredRecordIsRejected covers the rules that cannot be broken from outside the product.
func TestAlteredRecordIsRejected(t *testing.T) {
	paused := jobStatus{State: statePaused, Reason: "the cap is exhausted", Required: 200}
	for name, test := range map[string]struct {
		expected rule
		alter    func(*record)
	}{
		"spend decreases":      {ruleMonotonic, func(r *record) { r.Replies[1].Job.Spent-- }},
		"count decreases":      {ruleMonotonic, func(r *record) { r.Replies[1].Job.Destinations = []destinationStatus{{}} }},
		"cap is overcommitted": {ruleCap, func(r *record) { r.Replies[1].Job.Committed = 101 }},
		"minority answers": {ruleMinority, func(r *record) {
			r.MinorityPeriods = []minorityPeriod{{interval: interval{15, 25}}}
		}},
		"minority renews": {ruleMinority, func(r *record) {
			r.MinorityPeriods = []minorityPeriod{{SurvivingGateways: []string{"gw"}}}
		}},
		"paused job is billed": {ruleIdle, func(r *record) { r.Invoices[1].Total++ }},
		"job pauses again": {ruleRequiredCost, func(r *record) {
			r.Pauses = append(r.Pauses, pause{interval: interval{50, 60}, Job: paused})
		}},
		"process remains": {ruleCleanup, func(r *record) { r.RemainingNodes = []string{"gw"} }},
		"part remains":    {ruleCleanup, func(r *record) { r.Destinations[0].StagedFiles = []string{"data"} }},
	} {
		t.Run(name, func(t *testing.T) {
			source := map[string]objectVersion{"key": {Digest: "digest", Size: 1}}
			job := jobStatus{State: stateRunning, Spent: 50, Committed: 60, Destinations: []destinationStatus{{1, 1, 1}}}
			r := &record{
				Source: source,
				Destinations: []*destinationRecord{
					{Previous: map[string]objectVersion{}, Scans: []scan{{interval: interval{30, 31}, Changes: source}}},
				},
				Replies:  []reply{{interval: interval{10, 11}, Job: job}, {interval: interval{20, 21}, Job: job}},
				Invoices: []invoiceSample{{interval: interval{31, 32}, Total: 50}, {interval: interval{33, 34}, Total: 50}},
				Caps:     []capChange{{Cap: 100}},
				Pauses:   []pause{{interval: interval{30, 40}, Job: paused}},
			}
			require.Empty(t, checkRecord(r))
			test.alter(r)
			require.Len(t, checkRecord(r), 1)
			require.Contains(t, checkRecord(r), test.expected)
		})
	}
}
