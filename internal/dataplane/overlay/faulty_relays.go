package overlay

import (
	"maps"
	"slices"
)

// maxRelayFaultCount is the number of corrupt chunks at which a relay is reported as faulty.
// It is below maxRejectionCount, so that one chunk suffices.
const maxRelayFaultCount = 3

// relayFaults counts, for each relay, the chunks that it carried and that then were corrupt. A faulty relay
// is on the path of all of them, so another reaches the limit only if it is too. See journal/untrusted-reports.md.
type relayFaults map[gatewayKey]int

func (f relayFaults) isFaulty(key gatewayKey) bool { return f[key] >= maxRelayFaultCount }

// recordFault counts one chunk, unless a known faulty relay explains it. It reports whether one of carriers is faulty.
func (f relayFaults) recordFault(carriers []gatewayKey) bool {
	if !slices.ContainsFunc(carriers, f.isFaulty) {
		for _, key := range carriers {
			f[key]++
		}
	}
	return slices.ContainsFunc(carriers, f.isFaulty)
}

// listFaultyIDs returns the faulty relays that are still in v.
func (f relayFaults) listFaultyIDs(v *view) (gatewayIDs []string) {
	for _, key := range slices.Sorted(maps.Keys(f)) {
		if peer := v.peers[key]; peer != nil && f.isFaulty(key) {
			gatewayIDs = append(gatewayIDs, peer.GetId())
		}
	}
	return gatewayIDs
}

// listCarriers returns the relays on l.path that have received the chunk since previous was collected.
// If all relays of a region on that path deny it, one of them lies, so it returns all of them.
func (l loss) listCarriers(v *view, previous map[gatewayKey]chunkState) (carriers []gatewayKey) {
	hasReceived := func(key gatewayKey) bool { return l.chunkStates[key].generation > previous[key].generation }
	relaysByRegion := map[string][]gatewayKey{}
	for _, key := range l.candidates {
		if region := v.peers[key].GetRegion(); v.isRelayRegion(region) && l.path.hasRegion(region) {
			relaysByRegion[region] = append(relaysByRegion[region], key)
		}
	}
	for _, relays := range relaysByRegion {
		if slices.ContainsFunc(relays, hasReceived) {
			relays = slices.DeleteFunc(relays, func(key gatewayKey) bool { return !hasReceived(key) })
		}
		carriers = append(carriers, relays...)
	}
	return carriers
}
