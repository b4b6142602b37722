//go:build linux

package faults

import (
	"slices"
	"strconv"
	"syscall"

	"github.com/hopcopy/hopcopy/test/harness"
)

// chooseRegionGateways returns the gateways of one region, so that sources, relays and destinations are equally likely.
// Without a leader their regions are unknown, and it returns all gateways.
func (f *activeFault) chooseRegionGateways() (ids []string) {
	f.waitForTarget(func() bool { ids = f.CLI.ListGatewayIDs(); return len(ids) > 0 })
	idsByRegion := map[string][]string{}
	for _, node := range f.listNodes() {
		if slices.Contains(ids, node.ID) {
			idsByRegion[node.Region] = append(idsByRegion[node.Region], node.ID)
		}
	}
	for _, index := range f.random.Perm(len(regions)) {
		if regionIDs := idsByRegion[regions[index]]; len(regionIDs) > 0 {
			f.logEvent("%s has %v", regions[index], regionIDs)
			return regionIDs
		}
	}
	return ids
}

func (f *activeFault) chooseGateway() (id string, isFound bool) {
	if ids := f.chooseRegionGateways(); len(ids) > 0 {
		return chooseElement(f.random, ids...), true
	}
	return "", false
}

// chooseLink returns selectors that are likely to match traffic of the job.
func (f *activeFault) chooseLink() (src, dst string) {
	destination := chooseElement(f.random, f.schedule.DestinationRegions...)
	link := chooseElement(f.random,
		[2]string{sourceRegion, destination}, [2]string{sourceRegion, relayRegion}, [2]string{relayRegion, destination},
		[2]string{chooseElement(f.random, regions...), destination}, [2]string{chooseElement(f.random, regions...), "*"},
		[2]string{"*", destination})
	return link[0], link[1]
}

func (f *activeFault) killGateway() {
	if id, isFound := f.chooseGateway(); isFound {
		f.markStart("%s", id)
		f.killNodes(id)
	}
}

func (f *activeFault) killRegion() {
	if ids := f.chooseRegionGateways(); len(ids) > 0 {
		f.markStart("%v", ids)
		f.killNodes(ids...)
	}
}

func (f *activeFault) freezeNodes(ids ...string) {
	f.markStart("%v for %v", ids, f.Duration)
	f.signalNodes(syscall.SIGSTOP, ids...)
	f.waitForDuration()
	f.signalNodes(syscall.SIGCONT, ids...)
}

func (f *activeFault) freezeGateway() {
	if id, isFound := f.chooseGateway(); isFound {
		f.freezeNodes(id)
	}
}

// changeLinks applies change to each link, calls wait, and heals the links.
func (f *activeFault) changeLinks(links [][2]string, wait func(), change ...string) {
	for _, link := range links {
		f.changeLink(link[0], link[1], change...)
	}
	wait()
	for _, link := range links {
		f.changeLink(link[0], link[1], "--heal")
	}
}

func (f *activeFault) injectLinkFaults(links [][2]string, change ...string) {
	f.markStart("%v %v for %v", links, change, f.Duration)
	f.changeLinks(links, f.waitForDuration, change...)
}

// cutBetween cuts one direction between two selectors, or both.
func (f *activeFault) cutBetween(first, second string) {
	links := [][2]string{{first, second}, {second, first}}
	f.injectLinkFaults(chooseElement(f.random, links[:1], links[1:], links), "--cut")
}

func (f *activeFault) cutRegions() { f.cutBetween(f.chooseLink()) }

func (f *activeFault) cutGateway() {
	if id, isFound := f.chooseGateway(); isFound {
		f.cutBetween(id, chooseElement(f.random, "*", "control", sourceRegion, f.schedule.DestinationRegions[0]))
	}
}

func (f *activeFault) slowLink() {
	src, dst := f.chooseLink()
	f.injectLinkFaults([][2]string{{src, dst}},
		"--rate-factor", harness.FormatNumber(chooseElement(f.random, 0.01, 0.1, 0.3)))
}

func (f *activeFault) corruptWire() {
	src, dst := f.chooseLink()
	link := chooseElement(f.random, [2]string{src, dst}, [2]string{sourceRegion, "*"}, [2]string{"control", sourceRegion})
	f.injectLinkFaults([][2]string{link}, "--corrupt", strconv.Itoa(1+f.random.IntN(30)))
}
