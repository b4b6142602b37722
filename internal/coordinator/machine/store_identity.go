package machine

import (
	"maps"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/job/identity"
)

// applyStoreIdentities pins the first identity that is reported for each store, and pauses the job at a different one.
func applyStoreIdentities(j *job, g *fleet.Gateway, identities map[uint64]uint64) {
	if len(identities) == 0 {
		return
	}
	record := j.record
	urls := []string{j.getSpec().Source.Url, j.cluster.config.WorkStoreURL, identity.SourceFingerprintURL}
	for _, destination := range j.getSpec().Destinations {
		urls = append(urls, identity.FormatUniqueURL(j.getSpec(), destination))
	}
	for _, url := range urls {
		key := identity.ComputeKey(g.Region, url)
		storeIdentity, isReported := identities[key]
		pinned, isPinned := record.StoreIdentities[key]
		switch {
		case !isReported:
		case !isPinned && !record.IsAdmitted && isIdentityInUse(j, urls, storeIdentity):
			if j.isWorking() {
				j.end(stateFailed, causeOther, identity.DescribeOverlap(url, g.Region))
			} else if record.Phase == phaseFinish {
				skipUnopenedDestination(j, key)
			}
		case !isPinned:
			pinIdentity(j, key, storeIdentity)
		case storeIdentity != pinned && !record.HasStoreMismatch && url != identity.SourceFingerprintURL:
			record.HasStoreMismatch = true
			j.markRecordChanged()
			if j.needsGateways() || record.Phase == phaseDrain && record.Outcome == stateDone {
				j.pause(causeOther, identity.DescribeMismatch(url, g.Record.Peer.Address))
			}
		}
	}
}

// skipUnopenedDestination ends the cleanup of the destination whose identity has key, and is never pinned. Its gateway
// waits for that pin before it opens the store, so it has no claim to release.
func skipUnopenedDestination(j *job, key uint64) {
	for index, destination := range j.getSpec().Destinations {
		if identity.ComputeKey(destination.Region, identity.FormatUniqueURL(j.getSpec(), destination)) == key {
			j.record.FinishedMask |= 1 << index
			j.markRecordChanged()
		}
	}
}

// pinIdentity pins storeIdentity unless key has a pin.
func pinIdentity(j *job, key, storeIdentity uint64) {
	// Topologies that have been output share the map, so it is replaced.
	extended := map[uint64]uint64{key: storeIdentity}
	maps.Copy(extended, j.record.StoreIdentities)
	j.record.StoreIdentities = extended
	j.publisher.InvalidateOverlay()
	j.markRecordChanged()
}

func computeFingerprintKey(j *job) uint64 {
	return identity.ComputeKey(j.getSpec().GetSource().GetRegion(), identity.SourceFingerprintURL)
}

// getSourceFingerprint returns nil if the job has pinned no fingerprint.
func getSourceFingerprint(j *job) *uint64 {
	if fingerprint, isPinned := j.record.StoreIdentities[computeFingerprintKey(j)]; isPinned {
		return &fingerprint
	}
	return nil
}

// restoreSourceFingerprint pins the fingerprint of a limit record, which may be nil. A cancel rents no source gateway
// that would.
func restoreSourceFingerprint(j *job, fingerprint *uint64) {
	if fingerprint != nil {
		pinIdentity(j, computeFingerprintKey(j), *fingerprint)
	}
}

// isIdentityInUse reports whether storeIdentity is pinned for one of urls. The record may also have the pins of an
// earlier work store URL, or of a release with other keys.
func isIdentityInUse(j *job, urls []string, storeIdentity uint64) bool {
	for _, location := range j.getSpec().ListLocations() {
		for _, url := range urls {
			pinned, isPinned := j.record.StoreIdentities[identity.ComputeKey(location.Region, url)]
			if isPinned && pinned == storeIdentity {
				return true
			}
		}
	}
	return false
}

// forgetMismatchedStores lets a resumed job accept whichever stores the operator has kept.
// Nothing that the job knew about the earlier ones is trusted.
func forgetMismatchedStores(j *job) {
	if j.record.HasStoreMismatch {
		j.record.HasStoreMismatch = false
		j.record.StoreIdentities = nil
		j.startPass()
	}
}
