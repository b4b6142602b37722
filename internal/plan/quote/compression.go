package quote

import (
	"errors"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// A sample cannot prove that the rest of the content compresses. So unless a job assumes compression, it must be
// acceptable uncompressed, and at all times its cap must pay for sending the rest uncompressed on the chosen routes.
// See journal/unknown-costs.md.

// maxUsefulRatio is the compression ratio above which a refusal does not suggest assuming it.
const maxUsefulRatio = 0.99

// getCompressionRatio returns the wire bytes per payload byte.
func (r *Request) getCompressionRatio() float64 {
	if r.CompressionRatio == 0 || r.Spec.GetDisableCompression() {
		return 1
	}
	return r.CompressionRatio
}

// hasUncertainSaving reports whether the plan expects a saving that the job may not count on.
func (r *Request) hasUncertainSaving() bool {
	return r.getCompressionRatio() < 1 && !r.Spec.GetAssumeCompression()
}

// removeCompression returns the request for content that does not compress. A job that maximizes compression still
// spends the transcoder's CPU time.
func (r Request) removeCompression() Request {
	r.CompressionRatio = 1
	r.Transcoding.Saving = 0
	if !r.Spec.GetMaximizeCompression() {
		r.Transcoding = Transcoding{}
	}
	return r
}

// quoteUncompressed returns the quote or the refusal of the uncompressed job, and makes c leave the money for it.
func (c *calculator) quoteUncompressed(choosePlan planChooser) (*Quote, error) {
	if c.IsAdmitted {
		choosePlan = getCheapestPlan // A running job is not paused for a cost that it may never have.
	}
	uncompressed, err := computeQuote(c.removeCompression(), choosePlan)
	if err == nil {
		c.uncompressedCeiling = uncompressed.CheapestCost.Ceiling
	}
	return uncompressed, err
}

// withholdUncertainSaving returns the most that a plan may cost if the same routes, with uncompressed content, must
// not cost more than maxCeiling. The cheapest plan is allowed whenever it fits.
func (c *calculator) withholdUncertainSaving(maxCeiling units.Money) units.Money {
	if c.uncompressedCeiling == 0 {
		return maxCeiling
	}
	slack := max(maxCeiling-c.uncompressedCeiling, 0)
	return min(maxCeiling, c.cheapest.Cost.Ceiling+slack.Scale(c.getCompressionRatio()))
}

// coverUncompressed raises the caps that q derives or states to those of uncompressed.
func (q *Quote) coverUncompressed(uncompressed *Quote) {
	q.Reserve += max(uncompressed.MaxCost-q.MaxCost, 0)
	q.MaxCost = max(q.MaxCost, uncompressed.MaxCost)
	q.RequiredCost = max(q.RequiredCost, uncompressed.RequiredCost)
}

// suggestAssumedCompression adds the option to a refusal of a job whose sample compresses.
func (r *Request) suggestAssumedCompression(err error) error {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	bestRatio := r.getCompressionRatio() - (1-r.Transcoding.Share)*r.Transcoding.Saving
	if isRefusal && !refusal.IsUnreachable && !r.IsAdmitted && !r.Spec.GetAssumeCompression() &&
		!r.Spec.GetDisableCompression() && bestRatio < maxUsefulRatio {
		refusal.Reason += "; this is for uncompressed content, but the sample compresses, " +
			"and --assume-compression counts on that at the risk of a pause"
	}
	return err
}
