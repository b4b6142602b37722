package compare

import (
	"context"
	"errors"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/gateway/split"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// Policy is how one job treats the receipts of one destination. The zero value retires no receipt.
type Policy struct {
	decision.Options
	JobID    string
	SourceID receipt.SourceID
	// HasDirectoryModes means that the destination is a directory.
	HasDirectoryModes bool
	// HasDirectorySource means that the source is a directory, whose mounts the destination records.
	HasDirectorySource bool
	// confirmsMounts is that field of the selection, and confirmationName the result of FormatConfirmationName.
	confirmsMounts   bool
	confirmationName string
	// IsSelected applies the globs. It is nil with a file list, because the job then does not show what its source
	// lacks.
	IsSelected func(key string) bool
	// directories is the job's key range.
	directories selection.Directories
	// IsExcluded, if set, reports whether an exclude rule of the job or the destination names key.
	IsExcluded func(key string) bool
	// MatchesSentinel applies the globs of --publish-last. It is nil if the job has none.
	MatchesSentinel func(key string) bool
	// Directories is the job's range at the destination. No key outside it is listed or changed.
	Directories selection.Directories
	// StartAfter precedes the first key that the globs of the job select.
	StartAfter string
	// CheckNestedOwner, if set, returns an error unless the job may share the destination with the owner of a
	// subdirectory. It reports whether that owner keeps the subdirectory.
	CheckNestedOwner func(ctx context.Context, owner *receipt.Owner, recordKey string) (isDelegated bool, err error)
	// CheckNestedFilter, if set, returns an error if the job lacks a filter that earlier jobs in subdirectory had.
	CheckNestedFilter func(ctx context.Context, subdirectory string) error
	// ObserveReceipt, if set, receives each receipt that the inventory reads.
	ObserveReceipt func(*receipt.Receipt)
	// FindOtherReceipts, if set, returns the receipts of each of keys that jobs from this source have left in the
	// directories above and below the destination's root, as if they were its own. With DeletesExcluded, each receipt
	// from another source adds one that has only its key.
	FindOtherReceipts func(ctx context.Context, keys []string) ([][]receipt.Receipt, error)
	// FindOtherDeletions, if set, returns one result for each of keys in those directories.
	FindOtherDeletions func(ctx context.Context, keys []string) ([]OtherDeletions, error)
}

// NewPolicy returns the policy of spec at one destination.
func NewPolicy(spec *hopcopyv1.JobSpec, destinationIndex int) (Policy, error) {
	selected := spec.GetSelection()
	policy := Policy{Options: decision.NewOptions(selected), SourceID: receipt.ComputeSourceID(spec.GetSource())}
	_, policy.HasDirectoryModes = storeurl.GetDirectory(spec.GetDestinations()[destinationIndex].GetUrl())
	_, policy.HasDirectorySource = storeurl.GetDirectory(spec.GetSource().GetUrl())
	policy.Directories = selection.FindDestinationRange(spec, destinationIndex)
	policy.confirmsMounts = selected.GetConfirmMounts()
	policy.confirmationName = FormatConfirmationName(spec, destinationIndex)
	jobMatcher, jobErr := selection.Compile(selected)
	ownMatcher, ownErr := selection.CompileDestination(spec.GetDestinations()[destinationIndex])
	if selected.GetFileList() == nil {
		policy.IsSelected = func(key string) bool {
			return jobMatcher.IsIncluded(key, false) && ownMatcher.IsIncluded(key, false) && !isTransientKey(key)
		}
		policy.IsExcluded = func(key string) bool { return jobMatcher.IsExcludedByRule(key) || ownMatcher.IsExcludedByRule(key) }
	}
	policy.directories = selection.GetDirectories(selected)
	if jobErr == nil {
		policy.StartAfter = findSelectionStart(selectRetirable(jobMatcher, policy.Options))
	}
	if len(selected.GetPublishLast()) > 0 {
		policy.MatchesSentinel = jobMatcher.IsPublishedLast
	}
	return policy, errors.Join(jobErr, ownErr)
}

func (p *Policy) isSentinel(key string) bool {
	return p.MatchesSentinel != nil && !strings.HasSuffix(key, "/") && p.MatchesSentinel(key)
}

// countsWithoutObject reports whether stored proves a delivery although its object is missing.
func (p *Policy) countsWithoutObject(stored *receipt.Receipt) bool {
	return p.DeliversOnce && mayBeConsumed(stored)
}

// mayBeConsumed reports whether the absence of the object of stored means that the recipient has taken a valid copy.
func mayBeConsumed(stored *receipt.Receipt) bool {
	return stored.DestinationVersion != "" && stored.Flags&receipt.FlagDeleting == 0 &&
		(!stored.State.IsTombstone() || stored.State == receipt.StateConsumed)
}

// IsDeliveredOnce reports whether this job, or the one that wrote stored, lets the recipient take the object.
func (p *Policy) IsDeliveredOnce(stored *receipt.Receipt) bool {
	return p.DeliversOnce || stored.Flags&receipt.FlagDeliverOnce != 0
}

// needsModeCheck reports whether this job may set the mode and time that the job of stored had to keep.
func (p *Policy) needsModeCheck(stored *receipt.Receipt) bool {
	return stored.Flags&receipt.FlagKeptMode != 0 && !p.IsConditional()
}

// listSkippedRanges returns the key ranges in which the job has no receipt to retire, and no copy to delete or report.
func (p *Policy) listSkippedRanges(table *receipt.Table) receipt.KeyRanges {
	return table.OmitJobRetirements(table.ListRetiredRanges(!p.DeletesRemoved), p.JobID)
}

// CoversKey reports whether the job may retire the receipt of key: it would list that key, or deletes it as excluded.
func (p *Policy) CoversKey(key string) bool {
	if p.IsSelected == nil {
		return false
	}
	// Any rule omits the records of a nested copy, but only one that matches them withdraws them.
	mayWithdraw := p.DeletesExcluded && p.directories.ContainsKey(key) &&
		(!selection.IsNestedMetadata(key) || p.IsExcluded != nil && p.IsExcluded(key))
	return mayWithdraw || p.IsSelected(key)
}

// deletesAsExcluded reports whether the job deletes the copy of key, whether or not the source has it.
func (p *Policy) deletesAsExcluded(key string) bool {
	return p.DeletesExcluded && p.CoversKey(key) && !p.IsSelected(key)
}

// selectRetirable returns a matcher that includes each key that a job with matcher and options may retire.
func selectRetirable(matcher *selection.Matcher, options decision.Options) *selection.Matcher {
	if options.DeletesExcluded {
		matcher, _ = selection.Compile(&hopcopyv1.Selection{Directories: matcher.GetDirectories()}) // Only a glob can fail.
	}
	return matcher
}

// SelectMissingState returns the next state of a receipt whose key neither the destination nor the listing has.
func (p *Policy) SelectMissingState(stored *receipt.Receipt) receipt.State {
	mayBeOwn := stored.SourceID == "" || stored.SourceID == p.SourceID
	// Only a job from the receipt's own source can tell that this source lacks the key.
	isGoneFromOtherSource := stored.State == receipt.StateRemovedAtSource && stored.Flags&receipt.FlagDeliverOnce == 0
	switch {
	case p.IsSelected == nil || !mayBeOwn && !isGoneFromOtherSource:
		return stored.State
	case p.CoversKey(stored.Key) && p.IsDeliveredOnce(stored) && mayBeConsumed(stored):
		return receipt.StateConsumed
	case p.CoversKey(stored.Key):
		return receipt.StateAbsent
	case mayBeOwn && !p.DeliversOnce && p.IsExcluded != nil && p.IsExcluded(stored.Key):
		return receipt.StateExcluded
	}
	return stored.State
}

func describeCopy(stored *receipt.Receipt) store.Object {
	return store.Object{Key: stored.Key, Size: stored.Size, Kind: stored.Kind, Version: stored.DestinationVersion}
}

// findSelectionStart returns a string that precedes all keys that matcher includes.
func findSelectionStart(matcher *selection.Matcher) string {
	candidate, _ := matcher.FindCandidate("")
	return split.FindPredecessor(candidate)
}
