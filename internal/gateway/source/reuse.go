package source

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/gateway/reuse"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// copyConcurrency is the number of objects of one segment that a destination copies at a time.
const copyConcurrency = 64

// buildOriginStage returns compare.Config.FindOrigins. Suppliers come first, because they need no read of the source.
func (s *Source) buildOriginStage(stores *stores, terms *wire.ReuseTerms, listing *compare.Config,
) func(pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry] {
	suppliers := &reuse.SupplyFinder{
		Assignment: s.config.Assignment, Terms: terms, IsSentinel: listing.PublishLast,
		Record: history.NewIndex(stores.work, s.historyJob.SourceID),
	}
	config := reuse.Config{
		Source: stores.source, Terms: terms, IsSentinel: listing.PublishLast, MemoryLimit: listing.HashMemory,
		ReadRequestPrice: units.Money(s.config.Assignment.GetReadRequestPrice()),
	}
	for _, client := range s.destinations {
		config.Destinations = append(config.Destinations, client)
	}
	return func(batches pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry] {
		return reuse.NewFinder(config).FindOrigins(suppliers.FindOrigins(batches))
	}
}

// MatchSizes makes no call if the inventory has shown that the destination has no receipt.
func (c *destinationClient) MatchSizes(ctx context.Context, request *wire.MatchSizesRequest) ([]int64, error) {
	if c.newestRunStart.Load() == 0 {
		return nil, nil
	}
	kind := &wire.DestinationRequest_MatchSizes{MatchSizes: request}
	reply, err := c.sendCall(ctx, getShardAffinity(ctx), &wire.DestinationRequest{Kind: kind})
	return reply.GetMatchingSizes(), err
}

func (c *destinationClient) MatchSample(ctx context.Context, request *wire.MatchSampleRequest,
) ([]*wire.VerifiedObject, error) {
	kind := &wire.DestinationRequest_MatchSample{MatchSample: request}
	reply, err := c.sendCall(ctx, getShardAffinity(ctx), &wire.DestinationRequest{Kind: kind})
	return reply.GetMatchingObjects(), err
}

// copyObject returns the version of the published object, or "" if its origin lacks the content.
func (c *destinationClient) copyObject(ctx context.Context, entry *manifest.Entry, attributes store.Attributes,
) (store.Version, error) {
	request := &wire.CopyObjectRequest{Segment: manifest.EncodeEntries([]manifest.Entry{entry.SelectDestination(c.index)})}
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

// copyFromOrigins has the destinations copy a segment's reused entries from their origins. It returns a result if the
// coordinator must first plan and pay for sending what was not copied. A completion segment reports that as lost parts.
// After dispatchCtx ends, it starts no copy.
func (t *Transfer) copyFromOrigins(ctx, dispatchCtx context.Context) (*wire.TaskResult, error) {
	if !t.task.GetReusesContent() {
		return nil, nil
	}
	planned := slices.Clone(t.tracker.entries)
	for i := range planned {
		planned[i] = planned[i].Clone()
		// A returned task records no failure, so the next one must meet it again.
		for index := range bitmask.IterateIndexes(t.tracker.getFailedMask(i)) {
			planned[i].Decisions[index] = t.tracker.planned[i][index]
		}
	}
	err := pipeline.VisitIndexes(dispatchCtx, len(planned), copyConcurrency,
		func(_ context.Context, i int) error { return t.copyEntry(ctx, i, &planned[i]) })
	if err == nil && len(t.tracker.conflictCounts) > 0 {
		_, err = t.reconcileEntries(dispatchCtx)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(dispatchCtx), err)
	}
	var cause string
	for i := range planned {
		for index := range bitmask.IterateIndexes(planned[i].GetMask(decision.Reuse) & t.tracker.getPendingMask(i)) {
			planned[i].Decisions[index].Action, t.tracker.planned[i][index].Action = decision.Send, decision.Send
			cause = fmt.Sprintf("sending %q, because the object with its content is changed or unreadable", planned[i].Key)
		}
	}
	if cause == "" || t.task.GetMaySendReused() || t.task.GetDependencyCount() > 0 {
		return nil, nil
	}
	summary := manifest.Output{Segment: manifest.Segment{Entries: planned}}.Summarize(t.source.layout)
	return &wire.TaskResult{
		Outcome: wire.TaskOutcome_TASK_OUTCOME_RETURNED, Cause: cause, FallbackDemands: summary.Demands,
	}, nil
}

// copyEntry takes a copy of the entry at entryIndex, as it was listed.
func (t *Transfer) copyEntry(ctx context.Context, entryIndex int, entry *manifest.Entry) error {
	mask := entry.GetMask(decision.Reuse) & t.tracker.getPendingMask(entryIndex)
	if mask == 0 {
		return nil
	}
	// The read also confirms that the source still has the version that the listing hashed.
	attributes, err := t.stores.source.ReadRange(ctx, entry.Object, 0, make([]byte, 1))
	if err == nil {
		err = t.addSourceMD5(ctx, entry)
	}
	if err != nil {
		return t.recordCopyError(entryIndex, entry.GetNeedMask(), err)
	}
	t.tracker.recordAttributes(entryIndex, attributes)
	attributes.RestoreModTime(&entry.Object)
	destinations := t.source.destinations
	return pipeline.VisitIndexes(ctx, len(destinations), len(destinations), func(ctx context.Context, index int) error {
		if mask&(1<<index) == 0 {
			return nil
		}
		t.tracker.recordAttempt(entryIndex, 1<<index)
		version, err := destinations[index].copyObject(ctx, entry, attributes)
		if version != "" {
			t.tracker.recordPublished(entryIndex, index, version)
		} else if err == nil {
			t.tracker.clearAttempt(entryIndex, 1<<index)
		}
		return t.recordCopyError(entryIndex, 1<<index, err)
	})
}

// addSourceMD5 gives entry the MD5 of its source if a destination stores one, because that of a supplier is no proof.
func (t *Transfer) addSourceMD5(ctx context.Context, entry *manifest.Entry) error {
	reporter, isSupported := t.stores.source.(store.MD5Reporter)
	if !isSupported || entry.ListedMD5 != "" || !t.source.layout.IsMultipart(entry.Size) {
		return nil
	}
	for index, origin := range entry.Origins {
		if origin.SupplierNumber != 0 && storeurl.GetFeatures(t.source.destinations[index].url).StoresMD5 {
			sum, err := reporter.ReadMD5(ctx, entry.Object)
			entry.ListedMD5 = keylist.Digest(sum)
			return err
		}
	}
	return nil
}

// recordCopyError returns err unless it concerns only the entry.
func (t *Transfer) recordCopyError(entryIndex int, mask uint32, err error) error {
	if class := outcome.ClassifyError(err); err == nil || class != outcome.ObjectFailed && class != outcome.Conflict {
		return err
	}
	t.tracker.recordError(entryIndex, mask, err)
	return nil
}
