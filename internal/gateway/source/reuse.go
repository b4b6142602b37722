package source

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/gateway/reuse"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// copyConcurrency is the number of objects of one segment that a destination copies at a time.
const copyConcurrency = 16

func (s *Source) newFinder(source store.Store, terms *wire.ReuseTerms, isSentinel func(string) bool) *reuse.Finder {
	config := reuse.Config{
		Source: source, Terms: terms, IsSentinel: isSentinel, MemoryLimit: s.config.MemoryLimit,
		ReadRequestPrice: units.Money(s.config.Assignment.GetReadRequestPrice()),
	}
	for _, client := range s.destinations {
		config.Destinations = append(config.Destinations, client)
	}
	return reuse.NewFinder(config)
}

// MatchSizes makes no call if the inventory has shown that the destination has no receipt.
func (c *destinationClient) MatchSizes(ctx context.Context, request *wire.MatchSizesRequest) ([]int64, error) {
	if c.newestRunStart.Load() == 0 {
		return nil, nil
	}
	kind := &wire.DestinationRequest_MatchSizes{MatchSizes: request}
	reply, err := c.sendCall(ctx, 0, &wire.DestinationRequest{Kind: kind})
	return reply.GetMatchingSizes(), err
}

func (c *destinationClient) MatchSample(ctx context.Context, request *wire.MatchSampleRequest,
) ([]*wire.VerifiedObject, error) {
	kind := &wire.DestinationRequest_MatchSample{MatchSample: request}
	reply, err := c.sendCall(ctx, 0, &wire.DestinationRequest{Kind: kind})
	return reply.GetMatchingObjects(), err
}

// copyObject returns the version of the published object, or "" if its origin lacks the content.
func (c *destinationClient) copyObject(ctx context.Context, entry *manifest.Entry, attributes store.Attributes,
	original *wire.OriginalGuard,
) (store.Version, error) {
	reduced := manifest.Entry{Object: entry.Object, NeedMask: 1 << c.index, MayReplace: entry.MayReplace}
	reduced.Reuse(c.index, entry.Origins[c.index], entry.Checksum)
	request := &wire.CopyObjectRequest{
		Segment:       manifest.EncodeSegment(manifest.Segment{Entries: []manifest.Entry{reduced}}),
		OriginalGuard: original,
	}
	for name, value := range attributes {
		request.Attributes = append(request.Attributes, []byte(name), []byte(value))
	}
	kind := &wire.DestinationRequest_CopyObject{CopyObject: request}
	reply, err := c.sendCall(ctx, computeAffinity([]byte(entry.Key)), &wire.DestinationRequest{Kind: kind})
	if err != nil || len(reply.GetVersions()) == 0 {
		return "", err
	}
	return store.Version(reply.GetVersions()[0]), nil
}

// A segmentCopier has the destinations copy a segment's reused entries from their origins.
type segmentCopier struct {
	*Transfer
	// planned holds the entries as listed. A destination whose origin is unusable leaves their ReuseMask.
	planned []manifest.Entry
}

// copyFromOrigins returns a result if the coordinator must first plan and pay for sending what was not copied.
// A completion segment reports that as lost parts instead.
func (t *Transfer) copyFromOrigins(ctx context.Context) (*wire.TaskResult, error) {
	if !t.task.GetReusesContent() {
		return nil, nil
	}
	c := segmentCopier{t, slices.Clone(t.tracker.entries)}
	if err := pipeline.VisitIndexes(ctx, len(c.planned), copyConcurrency, c.copyEntry); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	if err := t.resolveConflicts(ctx); err != nil {
		return nil, err
	}
	var cause string
	for i := range c.planned {
		if entry := &t.tracker.entries[i]; entry.ReuseMask != c.planned[i].ReuseMask {
			entry.ReuseMask = c.planned[i].ReuseMask
			cause = fmt.Sprintf("sending %q, because the object with its content is changed or unreadable", entry.Key)
		}
	}
	if cause == "" || t.task.GetMaySendReused() || t.task.GetDependencyCount() > 0 {
		return nil, nil
	}
	summary := manifest.Output{Segment: manifest.Segment{Entries: c.planned}}.Summarize(t.source.layout,
		len(t.source.destinations))
	return &wire.TaskResult{
		Outcome: wire.TaskOutcome_TASK_OUTCOME_RETURNED, Cause: cause, FallbackDemands: summary.Demands,
	}, nil
}

func (c segmentCopier) copyEntry(ctx context.Context, entryIndex int) error {
	entry := &c.planned[entryIndex]
	mask := entry.NeedMask & entry.ReuseMask
	if mask == 0 {
		return nil
	}
	// The read also confirms that the source still has the version that the listing hashed.
	attributes, err := c.stores.source.ReadRange(ctx, entry.Object, 0, make([]byte, 1))
	if err != nil {
		return c.recordFailure(entryIndex, entry.NeedMask, err)
	}
	attributes.RestoreModTime(&entry.Object)
	destinations := c.source.destinations
	err = pipeline.VisitIndexes(ctx, len(destinations), len(destinations), func(ctx context.Context, index int) error {
		if mask&(1<<index) == 0 {
			return nil
		}
		version, err := destinations[index].copyObject(ctx, entry, attributes, c.tracker.originals.Guards[entryIndex])
		if version != "" {
			c.tracker.recordPublished(entryIndex, index, version)
		}
		return c.recordFailure(entryIndex, 1<<index, err)
	})
	entry.ReuseMask &^= c.tracker.getPendingMask(entryIndex) &^ c.tracker.getConflictMask(entryIndex)
	return err
}

// recordFailure returns err unless it concerns only the entry.
func (c segmentCopier) recordFailure(entryIndex int, mask uint32, err error) error {
	if class := outcome.ClassifyError(err); err == nil || class != outcome.ObjectFailed && class != outcome.Conflict {
		return err
	}
	c.tracker.recordError(entryIndex, mask, err)
	return nil
}
