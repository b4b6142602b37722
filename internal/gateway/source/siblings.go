package source

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A siblingGroup is the sentinels of one directory with several of them that a task publishes at one destination.
type siblingGroup struct {
	firstKey     string
	entryIndexes []int
}

// groupSiblings returns the groups of each destination in key order, or nil if the task has none.
func groupSiblings(entries []manifest.Entry, destinationCount int) (groups [][]siblingGroup) {
	for entryIndex := range entries {
		entry := &entries[entryIndex]
		for index := 0; entry.HasSiblings && index < destinationCount; index++ {
			if entry.GetNeedMask()&(1<<index) == 0 {
				continue
			} else if groups == nil {
				groups = make([][]siblingGroup, destinationCount)
			}
			last := len(groups[index]) - 1
			if last < 0 || manifest.GetParentPrefix(groups[index][last].firstKey) != manifest.GetParentPrefix(entry.Key) {
				groups[index], last = append(groups[index], siblingGroup{firstKey: entry.Key}), last+1
			}
			groups[index][last].entryIndexes = append(groups[index][last].entryIndexes, entryIndex)
		}
	}
	return groups
}

// checkSiblings precedes the first write. It fails the sentinels of each directory in which one has failed in another
// task, cannot be read, or would be rejected.
func (t *Transfer) checkSiblings(ctx context.Context) error {
	if t.siblings == nil {
		return nil
	}
	err := t.stores.reconciler.CheckSiblings(ctx, t.tracker.entries, func(entryIndex int, mask uint32, cause string) {
		t.tracker.recordError(entryIndex, mask, outcome.WithClass(outcome.ObjectFailed, errors.New(cause)))
	})
	if err != nil {
		return err
	}
	return t.withdrawSiblings(ctx, false)
}

// withdrawSiblings has the destinations withdraw the published siblings of the failed sentinels, and fails all siblings
// there. With needsFailure, it calls only those at which a sentinel of this task has failed. No operation may be open.
func (t *Transfer) withdrawSiblings(ctx context.Context, needsFailure bool) error {
	objectErrors := make([]map[uint32]*wire.DestinationError, len(t.siblings))
	var calls errgroup.Group
	for index, groups := range t.siblings {
		entries, hasFailure := describeGroups(groups), false
		for i, group := range groups {
			for _, entryIndex := range slices.Backward(group.entryIndexes) {
				if entry := &t.tracker.entries[entryIndex]; entry.Decisions[index].Action == decision.Fail {
					cause := entry.DescribeFailures(t.source.config.Assignment.GetSpec(), 1<<index)
					failure := decision.Decision{Action: decision.Fail, Cause: cause}
					entries[i], hasFailure = manifest.BuildKeyEntry(entry.Key, manifest.RoleWhole, failure), true
				}
			}
		}
		if needsFailure && !hasFailure {
			continue
		}
		published := slices.DeleteFunc(t.receipts.listReceipts(index),
			func(r receipt.Receipt) bool { return !r.IsWrittenByJob() })
		receipt.SetJobFields(published, t.source.config.JobID, t.source.config.Assignment.GetSpec())
		calls.Go(func() (err error) {
			objectErrors[index], err = t.sendSiblingCall(ctx, index, entries, published)
			return err
		})
	}
	err := calls.Wait()
	for index, groups := range t.siblings {
		for i, group := range groups {
			for _, entryIndex := range group.entryIndexes {
				cause := objectErrors[index][uint32(i)]
				if cause != nil && t.tracker.entries[entryIndex].Decisions[index].Action != decision.Fail {
					t.tracker.recordFailure(entryIndex, 1<<index, outcome.WithDestination(index, outcome.DecodeError(cause)))
					delete(t.tracker.oldestKeys, index) // It may be withdrawn.
				}
			}
		}
	}
	return err
}

// confirmSiblings follows the task's receipts. If another task has failed a sibling meanwhile, the destination withdraws
// their sentinels, and asks for another listing.
func (t *Transfer) confirmSiblings(ctx context.Context) error {
	var calls errgroup.Group
	for index, groups := range t.siblings {
		calls.Go(func() error {
			_, err := t.sendSiblingCall(ctx, index, describeGroups(groups), nil)
			return err
		})
	}
	return calls.Wait()
}

func describeGroups(groups []siblingGroup) (entries []manifest.Entry) {
	for _, group := range groups {
		entries = append(entries,
			manifest.BuildKeyEntry(group.firstKey, manifest.RoleWhole, decision.Decision{Action: decision.Send}))
	}
	return entries
}

func (t *Transfer) sendSiblingCall(
	ctx context.Context,
	index int,
	entries []manifest.Entry,
	published []receipt.Receipt,
) (map[uint32]*wire.DestinationError, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	request := &wire.WithdrawSiblingsRequest{
		Segment: manifest.EncodeSegment(
			manifest.Segment{Stage: t.stage, Entries: entries},
		),
		Receipts: receipt.Encode(published),
	}
	reply, err := t.source.destinations[index].sendCall(ctx, t.task.GetIndex(),
		&wire.DestinationRequest{Kind: &wire.DestinationRequest_WithdrawSiblings{WithdrawSiblings: request}})
	return reply.GetObjectErrors(), err
}
