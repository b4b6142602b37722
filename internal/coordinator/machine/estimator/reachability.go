package estimator

import (
	"maps"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// reachability finds cut links from failed handshakes. A cut applies to both directions,
// because each needs the other for its acknowledgements.
type reachability struct {
	// cuts is keyed by the direction that was reported first.
	cuts map[profile.LinkKey]*outage
	// unconfirmed holds the links that only the previous window reported.
	unconfirmed map[profile.LinkKey]bool
	// reachableSince holds when each dialed link was first observed without a failure.
	reachableSince map[profile.LinkKey]time.Time
	// failingSince holds when each link was first cut, until it is confirmed. It outlives a cut that has expired.
	failingSince map[profile.LinkKey]time.Time
	// confirmed holds the links whose handshake has succeeded since their last cut.
	confirmed map[profile.LinkKey]bool
}

func newReachability() reachability {
	return reachability{
		cuts:         map[profile.LinkKey]*outage{},
		failingSince: map[profile.LinkKey]time.Time{},
		confirmed:    map[profile.LinkKey]bool{},
	}
}

func reverseLink(key profile.LinkKey) profile.LinkKey {
	return profile.LinkKey{Src: key.Dst, Dst: key.Src}
}

func sortLinks[V any](links map[profile.LinkKey]V) []profile.LinkKey {
	return slices.SortedFunc(maps.Keys(links), profile.LinkKey.Compare)
}

func (r *reachability) isCut(key profile.LinkKey) bool {
	return r.cuts[key] != nil || r.cuts[reverseLink(key)] != nil
}

// applyWindow returns the links that were newly cut and those that healed.
func (r *reachability) applyWindow(o *Observation, w *timeWindow) (cut, healed []profile.LinkKey) {
	unconfirmed := map[profile.LinkKey]bool{}
	reachableSince := map[profile.LinkKey]time.Time{}
	for _, key := range sortLinks(o.DialedLinks) {
		isFailing := w.isUnreachable(key) || w.isUnreachable(reverseLink(key))
		switch known := r.cuts[key]; {
		case !w.isObservable(key):
		case isFailing && known != nil:
			known.lastSeen = o.Now
		case isFailing && r.unconfirmed[key] && !r.isCut(key):
			r.addCut(key, o.Now, o.Now)
			cut = append(cut, key)
		case isFailing:
			unconfirmed[key] = true
		default:
			since, wasReachable := r.reachableSince[key]
			if !wasReachable {
				since = o.Now
			}
			reachableSince[key] = since
			// The gateways that reported the cut stop doing so only after a handshake.
			hasJustHealed := known != nil && o.Now.Sub(known.lastSeen) < 2*WindowDuration && w.isSettled(key)
			if hasJustHealed || w.links[key].rate > 0 || o.Now.Sub(since) >= o.Timers.Handshake {
				r.confirmed[key] = true
				delete(r.failingSince, key)
			}
		}
	}
	r.unconfirmed = unconfirmed
	r.reachableSince = reachableSince
	recovered := r.findRecoveredRegions(o.Now)
	for _, key := range sortLinks(r.cuts) {
		isObsolete := (recovered[key.Src] || recovered[key.Dst]) && !w.isObservable(key)
		if r.confirmed[key] || isObsolete || r.cuts[key].hasExpired(o.Now, minOutageMemory+o.Timers.FleetChangeDelay) {
			delete(r.cuts, key)
			healed = append(healed, key)
		}
	}
	return cut, healed
}

// findRecoveredRegions returns the regions with many cuts of which one has healed. The others had the same cause,
// and no gateway may be left to test them.
func (r *reachability) findRecoveredRegions(now time.Time) map[string]bool {
	recovered := map[string]bool{}
	for key := range r.cuts {
		for _, region := range []string{key.Src, key.Dst} {
			recovered[region] = recovered[region] || r.confirmed[key] && r.countCuts(now, 0)[region] > commonCutCount
		}
	}
	return recovered
}

func (r *reachability) addCut(key profile.LinkKey, start, now time.Time) {
	if r.failingSince[key].IsZero() {
		r.failingSince[key] = start
	}
	r.cuts[key] = &outage{start: r.failingSince[key], lastSeen: now}
	delete(r.confirmed, key)
	delete(r.confirmed, reverseLink(key))
}

// countCuts returns the number of cuts of at least minAge at each region.
func (r *reachability) countCuts(now time.Time, minAge time.Duration) map[string]int {
	counts := map[string]int{}
	for key, cut := range r.cuts {
		if now.Sub(cut.start) >= minAge {
			counts[key.Src]++
			counts[key.Dst]++
		}
	}
	return counts
}

// needsHandshake reports whether a link is untested and leads to a region that another link fails to reach.
func (r *reachability) needsHandshake(key profile.LinkKey) bool {
	for cut := range r.cuts {
		if cut.Dst == key.Dst && !r.confirmed[key] {
			return true
		}
	}
	return false
}
