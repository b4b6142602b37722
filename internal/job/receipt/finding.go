package receipt

import (
	"context"
	"errors"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
)

// A Finding is one result of the steps of a TreeRun.
type Finding struct {
	// Prefix is that of the delivery, to which the key of Result is relative.
	Prefix string
	Result
	// InvalidFileName is set if the content is altered or lost although the version is not, which comparison cannot
	// detect. That file holds the receipt.
	InvalidFileName string
	// Conclusion is set, instead of Result, in the last finding of each delivery.
	Conclusion *Conclusion
}

// A Conclusion is the Summary of a delivery, without what a Collector and an Invalidator add.
type Conclusion struct {
	Summary
	// IsUnowned is set only for a nested delivery without a marker.
	IsUnowned bool `json:"unowned,omitempty"`
	// DeletesIndex means that the next job would skip keys or files that it must repair.
	DeletesIndex bool `json:"deletes_index,omitempty"`
}

// A Collector turns the findings of all steps, in their order, into results and summaries.
type Collector struct {
	// Report gets each result, with its key relative to the root. Those of objects ascend within a delivery.
	Report func(Result) error
	// Summaries starts with that of the root.
	Summaries []NestedSummary

	// losses are those of the current delivery. Several slices may report one file.
	losses    []Result
	isLostKey map[string]bool
	unlisted  []Result
}

// AddFinding returns the error of Report.
func (c *Collector) AddFinding(ctx context.Context, finding Finding) error {
	finding.Key = finding.Prefix + finding.Key
	switch {
	case finding.Conclusion != nil:
		return c.concludeDelivery(ctx, finding.Prefix, finding.Conclusion)
	case finding.Status == StatusNotSearched:
		c.unlisted = append(c.unlisted, finding.Result)
	case finding.Status != StatusCorruptMetadata:
		return c.Report(finding.Result)
	case !c.isLostKey[finding.Key]:
		if c.isLostKey == nil {
			c.isLostKey = map[string]bool{}
		}
		c.isLostKey[finding.Key] = true
		c.losses = append(c.losses, finding.Result)
	}
	return nil
}

func (c *Collector) concludeDelivery(ctx context.Context, prefix string, conclusion *Conclusion) error {
	summary := NestedSummary{Prefix: prefix, Summary: conclusion.Summary}
	summary.CorruptMetadataFiles = int64(len(c.losses))
	summary.IsSuperseded = conclusion.IsUnowned && slices.ContainsFunc(c.Summaries, summary.precedesCompletion)
	c.Summaries = append(c.Summaries, summary)
	losses := c.losses
	c.losses = nil
	slices.SortStableFunc(losses, func(a, b Result) int { return compareKeys(a.Receipt, b.Receipt) })
	return pipeline.StreamSlice(losses)(ctx, c.Report)
}

// Finish reports the directories that could not be searched. It follows the last finding.
func (c *Collector) Finish(ctx context.Context) error {
	return pipeline.StreamSlice(c.unlisted)(ctx, c.Report)
}

// IsComplete reports whether all deliveries are complete and intact.
func (c *Collector) IsComplete() bool {
	return len(c.Summaries) > 0 && !slices.ContainsFunc(c.Summaries, func(s NestedSummary) bool { return !s.IsComplete() })
}

// An Invalidator makes the next job repair what a verification has found. It rewrites receipt files, so only one may run.
type Invalidator struct {
	Tree *Tree
	// rewriter is nil unless the current delivery has a receipt to invalidate.
	rewriter *rewriter
}

// AddFinding must get the findings of all steps in their order. It sets the InvalidationFailure of a Conclusion.
func (v *Invalidator) AddFinding(ctx context.Context, finding Finding) error {
	conclusion := finding.Conclusion
	if finding.InvalidFileName == "" && (conclusion == nil || v.rewriter == nil && !conclusion.DeletesIndex) {
		return nil
	}
	d, err := v.Tree.openDelivery(ctx, finding.Prefix)
	if err != nil {
		return err
	}
	if conclusion == nil {
		if v.rewriter == nil {
			v.rewriter = newRewriter(d.Store)
		}
		// Without a destination version, the receipt matches no object but still states the expected checksum.
		invalid := finding.Receipt
		invalid.CorruptVersion, invalid.DestinationVersion = invalid.DestinationVersion, ""
		v.rewriter.addReplacement(ctx, replacement{locatedReceipt{new(finding.Receipt), finding.InvalidFileName}, invalid})
		return nil
	}
	err = v.Flush(ctx)
	if conclusion.DeletesIndex {
		err = errors.Join(err, deleteIndex(ctx, d.Store))
	}
	if err != nil {
		conclusion.InvalidationFailure = err.Error()
	}
	return ctx.Err()
}

// Flush writes the pending changes of the current delivery, and returns its first failure.
func (v *Invalidator) Flush(ctx context.Context) error {
	pending := v.rewriter
	if v.rewriter = nil; pending == nil {
		return nil
	}
	pending.flushPending(ctx)
	return pending.err
}
