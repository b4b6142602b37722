package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// lookupConcurrency bounds the concurrent requests of confirmAbsences.
const lookupConcurrency = 64

// confirmAbsences looks up each key of a source bucket whose copies are to be deleted, because a server's listing can
// omit a key. If one exists, the job lists again.
func confirmAbsences(ctx context.Context, source store.Store, entries []manifest.Entry) error {
	if _, isBucket := source.(store.ProviderChecker); !isBucket {
		return nil
	}
	needsAbsence := func(d decision.Decision) bool { return d.Action == decision.Delete && !d.IsExcluded }
	var keys []string
	for i := range entries {
		// A server on a file system also finds a directory that has no marker.
		if e := &entries[i]; slices.ContainsFunc(e.Decisions, needsAbsence) && !strings.HasSuffix(e.Key, "/") {
			keys = append(keys, e.Key)
		}
	}
	return pipeline.RunEach(ctx, pipeline.StreamSlice(keys), lookupConcurrency,
		func(ctx context.Context, key string) error {
			object, err := source.Stat(ctx, key)
			switch {
			case errors.Is(err, store.ErrNotFound), err == nil && object.Kind == store.KindDirectory:
				return nil
			case err != nil:
				return fmt.Errorf("confirm that the source lacks %q: %w", key, err)
			}
			return outcome.WithClass(outcome.StateLost, fmt.Errorf("the source has %q, which its listing lacks", key))
		})
}

// retireReceipts has each destination apply its share of the segment's absent keys.
// It precedes the segment's objects, of which one may take the name of a deleted file or directory.
func retireReceipts(
	ctx context.Context, destinations []*destinationClient, segmentIndex uint64, segment manifest.Segment,
) (retirements, error) {
	retired := make(retirements, len(destinations))
	shares := make([][]manifest.Entry, len(destinations))
	for index := range retired {
		retired[index].deletions = map[string]history.Change{}
	}
	for i := range segment.Entries {
		for index := range bitmask.IterateIndexes(segment.Entries[i].SelectMask(decision.Retiring)) {
			shares[index] = append(shares[index], segment.Entries[i].SelectDestination(index))
		}
	}
	calls, ctx := errgroup.WithContext(ctx)
	for index, entries := range shares {
		if len(entries) == 0 {
			continue
		}
		calls.Go(func() error {
			encoded := manifest.EncodeSegment(manifest.Segment{Stage: segment.Stage, Entries: entries})
			request := &wire.RetireReceiptsRequest{SegmentIndex: segmentIndex, Segment: encoded}
			reply, err := destinations[index].sendCall(ctx, segmentIndex, &wire.DestinationRequest{
				Kind: &wire.DestinationRequest_RetireReceipts{RetireReceipts: request},
			})
			retired[index].counts = reply.GetCounts()
			for i := range entries {
				if _, isDeleted := slices.BinarySearch(reply.GetDeletedIndexes(), uint32(i)); isDeleted {
					retired[index].deletions[entries[i].Key] = history.Deleted
				} else if err != nil && entries[i].Decisions[0].Action == decision.Delete {
					retired[index].deletions[entries[i].Key] = history.UnconfirmedDeletion
				}
				if cause := destinations[index].decodeError(reply.GetObjectErrors()[uint32(i)]); cause != nil {
					retired[index].refusals = append(retired[index].refusals,
						&hopcopyv1.ObjectFailure{Key: []byte(entries[i].Key), Cause: cause.Error()})
				}
			}
			return err
		})
	}
	return retired, calls.Wait()
}

// retirements holds the replies of retireReceipts, by destination index.
type retirements []struct {
	counts *hopcopyv1.ObjectCounts
	// refusals holds the sentinels that stay visible over a deferred object.
	refusals []*hopcopyv1.ObjectFailure
	// deletions is keyed by key.
	deletions map[string]history.Change
}

// addOutcomes adds the counts to result, and each refused key once as a failed object.
func (r retirements) addOutcomes(result *wire.TaskResult) {
	countedKeys := map[string]bool{}
	for destinationIndex, retired := range r {
		result.Counts[destinationIndex] = result.Counts[destinationIndex].AddCounts(retired.counts)
		for _, failure := range retired.refusals {
			result.UnaffectedMask &^= 1 << destinationIndex
			if countedKeys[string(failure.GetKey())] {
				continue
			}
			countedKeys[string(failure.GetKey())] = true
			result.FailedObjects++
			if len(result.Failures) < maxReportedFailureCount {
				result.Failures = append(result.Failures, failure)
			}
		}
	}
}
