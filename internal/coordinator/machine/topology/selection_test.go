package topology

import (
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/solver/lp"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var comparedCountFlag = flag.Int("compared-vms", 0, "VMs per region of TestCompareSelections")

// computeFlowShare returns the maximum flow through the slots, in percent of the rate of the slowest region.
func computeFlowShare(t *testing.T, f *testFleet, rates map[*wire.Peer]float64) float64 {
	var program lp.Program
	var slotFlows []lp.Variable
	for range wire.SlotCount {
		slotFlows = append(slotFlows, program.AddColumn(-1, 0, math.Inf(1)))
	}
	bound := math.Inf(1)
	for _, region := range slices.Sorted(maps.Keys(f.plannedCounts)) {
		var slotRows []lp.Variable
		for _, flow := range slotFlows {
			slotRows = append(slotRows, program.AddRow(0, math.Inf(1), lp.Term{Variable: flow, Coefficient: -1}))
		}
		var regionRate float64
		for _, peer := range f.listPeers(region) {
			regionRate += rates[peer]
			rateRow := program.AddRow(0, rates[peer])
			for slot, row := range slotRows {
				if peer.GetSlots().Overlaps(1 << slot) {
					program.AddColumn(0, 0, math.Inf(1),
						lp.Term{Variable: row, Coefficient: 1}, lp.Term{Variable: rateRow, Coefficient: 1})
				}
			}
		}
		bound = min(bound, regionRate)
	}
	require.NoError(t, program.Solve())
	var total float64
	for _, flow := range slotFlows {
		total += program.Value(flow)
	}
	return 100 * total / bound
}

// compareSelection returns the columns of the table in journal/peer-selection.md for one seed.
func compareSelection(t *testing.T, count int, seed uint64) []float64 {
	random := rand.New(rand.NewPCG(seed, 0))
	regions := []string{"a", "b", "c", "d"}
	plannedCounts := map[string]int32{}
	for _, region := range regions {
		plannedCounts[region] = int32(count)
	}
	f := newTestFleet(plannedCounts)
	rates := map[*wire.Peer]float64{}
	setRates := func(computeRate func(peer *wire.Peer) float64) float64 {
		for _, region := range regions {
			for _, peer := range f.listPeers(region) {
				rates[peer] = computeRate(peer)
			}
		}
		return computeFlowShare(t, f, rates)
	}
	result := []float64{
		float64(f.countMaxNeighbors("a", "b")), setRates(func(*wire.Peer) float64 { return 1 }),
		setRates(func(*wire.Peer) float64 { return 1 + random.Float64() }),
	}
	for _, region := range regions {
		for _, index := range random.Perm(count)[:count/4] {
			rates[f.listPeers(region)[index]] = 0
		}
	}
	result = append(result, computeFlowShare(t, f, rates))
	f.members = slices.DeleteFunc(f.members, func(m Member) bool { return rates[m.Peer] == 0 })
	f.placeMembers(false)
	var knownCount int
	for _, peer := range f.listPeers("a") {
		knownCount = max(knownCount, len(listKnownPeers(f.listPeers("b"), peer)))
	}
	return append(result, computeFlowShare(t, f, rates), float64(f.countMaxNeighbors("a", "b")), float64(knownCount))
}

func TestCompareSelections(t *testing.T) {
	if *comparedCountFlag == 0 {
		t.Skip("-compared-vms is not set")
	}
	const seedCount = 10
	for _, SelectionName = range []string{"arcs2", "arcs4", "cells", "fixed", "arcs3"} {
		means := make([]float64, 7)
		for seed := range uint64(seedCount) {
			for index, value := range compareSelection(t, *comparedCountFlag, seed) {
				means[index] += value / seedCount
			}
		}
		t.Logf("%s: neighbors, even, uneven, silent, rebalanced, neighbors, known peers: %.1f", SelectionName, means)
	}
}
