package oracle

import (
	"slices"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// RecordMountLoss records that the destination at root no longer knows the mounts of any earlier job, nor a confirmation.
func (m *Model) RecordMountLoss(root history.Path) {
	for _, key := range m.listKeys(root) {
		m.getState(root + history.Path(key)).hasLostMount = yes
	}
	for _, job := range m.jobs {
		job.lostMountRoots = append(job.lostMountRoots, root)
	}
}

// isMountKnown reports whether --delete may rely on the absence of the source's file.
func (t *target) isMountKnown() certainty {
	if t.job.Source.GetBucket() != history.DirectoryBucket || t.isExcluded() || t.job.ConfirmsMounts {
		return yes
	}
	known := yes - t.copy.hasLostMount
	for _, earlier := range t.job.model.jobs {
		isInForce := slices.Contains(earlier.Destinations, t.root) && !slices.Contains(earlier.lostMountRoots, t.root)
		// A confirmation with globs holds only for the same ones.
		if isInForce && earlier.ConfirmsMounts && (len(earlier.Rules) == 0 || slices.Equal(earlier.Rules, t.job.Rules)) {
			known = max(known, maybe, convertToCertainty(earlier.isDone))
		}
	}
	return known
}
