package receipt

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const unfinishedPath = store.MetadataDirectory + "/" + unfinishedDirectory + "/"

// NestedSummary totals the results of one nested destination.
type NestedSummary struct {
	Prefix string `json:"-"`
	Summary
	// IsSuperseded means that its last job ended unfinished, and that an enclosing destination has completed since.
	IsSuperseded bool `json:"superseded,omitempty"`
}

// cutProofPrefix returns the directory of key if key is the marker, a receipt file or an unfinished delivery there.
func cutProofPrefix(key string) (prefix string, isProof bool) {
	directory, name, _ := strings.Cut(key, "/"+store.MetadataDirectory+"/")
	isUnfinished := strings.HasPrefix(name, unfinishedDirectory+"/") && !strings.HasSuffix(name, "/")
	return directory + "/", name == markerName || isUnfinished || fileNamePattern.MatchString(name)
}

// CutJobRecord returns the subdirectory whose marker, suspended marker, owner record or unfinished delivery is at key.
func CutJobRecord(key string) (subdirectory string, isRecord bool) {
	subdirectory, name, _ := strings.Cut(key, "/"+store.MetadataDirectory+"/")
	return subdirectory, name == markerName || name == ownerName || name == suspendedMarkerName ||
		strings.HasPrefix(name, unfinishedDirectory+"/")
}

// proofKeys holds, by prefix, the newest receipt file, or another file if there is none.
type proofKeys map[string]string

// addKey must get the keys of one prefix in order.
func (p proofKeys) addKey(key string) {
	if prefix, _ := cutProofPrefix(key); p[prefix] == "" || !strings.Contains(key, "/"+unfinishedPath) {
		p[prefix] = strings.Clone(key)
	}
}

// ListSearchSteps returns the steps that list the root to find its nested deliveries. They do not list a directory to
// which no job has delivered.
func (r *TreeRun) ListSearchSteps() []*scan.Step {
	search := &scan.Step{
		Open: func(ctx context.Context) (scan.Space, error) {
			for _, err := range r.root.ListMetadata(ctx, "") {
				if err != nil {
					return nil, err
				}
				return r.openTable(ctx, "")
			}
			return nil, nil
		},
		Scan: func(ctx context.Context, slice *scan.Slice) error {
			var unlisted []Finding
			err := slice.RetryIfUnordered(func() (err error) {
				unlisted, err = r.searchSlice(ctx, slice)
				return err
			})
			if err != nil {
				return fmt.Errorf("search for nested deliveries: %w", err)
			}
			return pipeline.StreamSlice(unlisted)(ctx, func(finding Finding) error { return r.Report(ctx, finding) })
		},
	}
	return []*scan.Step{search, {Run: r.selectNested, EndsTask: true}}
}

// searchSlice returns the directories that may hide a nested delivery.
func (r *TreeRun) searchSlice(ctx context.Context, slice *scan.Slice) (unlisted []Finding, _ error) {
	proofs := proofKeys{}
	for object, err := range r.root.List(ctx, slice.Keys) {
		if failure, isObjectError := errors.AsType[*store.ObjectError](err); isObjectError {
			object.Key = failure.Key
			if strings.HasSuffix(object.Key, "/") {
				unlisted = append(
					unlisted,
					Finding{Result: Result{Receipt{Key: object.Key}, StatusNotSearched, failure.Err.Error()}},
				)
			}
		} else if err != nil {
			return nil, err
		}
		// The verification fails on a metadata directory that cannot be listed.
		if _, isProof := cutProofPrefix(object.Key); isProof ||
			err != nil && strings.Contains(object.Key, "/"+store.MetadataDirectory+"/") {
			proofs.addKey(object.Key)
		}
		if slice.Keys.Contains(object.Key) && slice.EndsAfter(object.Key, 1) {
			break
		}
	}
	slice.Found.Verify = &wire.VerifyState{}
	for _, key := range proofs {
		slice.Found.Verify.ProofKeys = append(slice.Found.Verify.ProofKeys, []byte(key))
	}
	return unlisted, nil
}

// selectNested turns the results of the search into the prefixes of the nested deliveries.
func (r *TreeRun) selectNested(ctx context.Context) error {
	proofs := proofKeys{}
	for _, key := range slices.SortedFunc(slices.Values(r.State.ProofKeys), bytes.Compare) {
		proofs.addKey(string(key))
	}
	r.State.ProofKeys = nil
	for _, prefix := range slices.Sorted(maps.Keys(proofs)) {
		isData, err := r.isDelivered(ctx, proofs[prefix])
		if err != nil {
			return err
		}
		if !isData {
			r.State.NestedPrefixes = append(r.State.NestedPrefixes, []byte(prefix))
		}
	}
	return nil
}

// isDelivered reports whether a job has copied key from its source. The receipts in such a file describe the source's
// store, and the file is verified as data.
func (r *TreeRun) isDelivered(ctx context.Context, key string) (isDelivered bool, _ error) {
	for _, prefix := range r.listPrefixes() {
		relativeKey, isBelow := strings.CutPrefix(key, prefix)
		if !isBelow || isDelivered {
			continue
		}
		table, err := r.openTable(ctx, prefix)
		if err != nil {
			return false, err
		}
		found, err := table.LookupKeys(ctx, []string{relativeKey})
		if err != nil {
			return false, annotateError(prefix, err)
		}
		isDelivered = found[0].Key != "" && !found[0].State.IsTombstone()
	}
	return isDelivered, nil
}

// precedesCompletion reports whether other encloses s, and has completed after all of its unfinished deliveries.
func (s *NestedSummary) precedesCompletion(other NestedSummary) bool {
	return strings.HasPrefix(s.Prefix, other.Prefix) && other.Marker != nil && len(s.Unfinished) > 0 &&
		!slices.ContainsFunc(s.Unfinished, func(d Delivery) bool { return d.EndTime.After(other.Marker.CompletionTime) })
}

// IsComplete reports whether a job has completed the directory or one above it, and all that was checked is intact.
func (s *NestedSummary) IsComplete() bool { return (s.Marker != nil || s.IsSuperseded) && s.isIntact() }

// findSuccessors returns, for each of the outdated receipts of the destination at prefix, the receipts and deletions of
// the same object that the other destinations have and that are not older. The keys of outdated ascend.
func (r *TreeRun) findSuccessors(ctx context.Context, prefix string, outdated []Receipt) ([][]Receipt, error) {
	successors := make([][]Receipt, len(outdated))
	for _, other := range r.listPrefixes() {
		if other == prefix || !strings.HasPrefix(other, prefix) && !strings.HasPrefix(prefix, other) {
			continue
		}
		start := sort.Search(len(outdated), func(i int) bool { return prefix+outdated[i].Key > other })
		var keys []string
		for i := start; i < len(outdated) && strings.HasPrefix(prefix+outdated[i].Key, other); i++ {
			keys = append(keys, (prefix + outdated[i].Key)[len(other):])
		}
		if len(keys) == 0 {
			continue
		}
		err := r.useStore(ctx, other, func(destination store.Store) error {
			// Compaction drops a deletion from the table, and the delivery record keeps it.
			history, err := OpenHistory(ctx, destination)
			if err != nil {
				return err
			}
			_, err = history.LookupMatches(ctx, keys, func(i int, stored *Receipt) bool {
				if stored.UnixSeconds >= outdated[start+i].UnixSeconds {
					successor := stored.cloneStrings()
					successor.Key = outdated[start+i].Key
					successors[start+i] = append(successors[start+i], successor)
				}
				return false
			})
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return successors, nil
}

// acceptSuccessors clears the problems of batch that a job of an enclosing or nested destination has caused.
func (v verifier) acceptSuccessors(ctx context.Context, batch []verification) error {
	var mismatches []*verification
	var outdated []Receipt
	for i := range batch {
		if m := &batch[i]; m.Status == StatusMissing || m.Status == StatusAltered && !m.isSilent {
			mismatches = append(mismatches, m)
			outdated = append(outdated, m.Receipt)
		}
	}
	if len(mismatches) == 0 {
		return nil
	}
	successors, err := v.findSuccessors(ctx, outdated)
	if err != nil {
		return err
	}
	for i, mismatch := range mismatches {
		for _, successor := range successors[i] {
			isExplained := mismatch.Status == StatusMissing && successor.State == StateDeleted
			if mismatch.Status == StatusAltered && !successor.State.IsTombstone() {
				verified, err := v.verifyObject(ctx, locatedReceipt{Receipt: &successor})
				if err != nil {
					return err
				}
				isExplained = !verified.Status.IsProblem()
			}
			if isExplained {
				mismatch.Status, mismatch.Cause = StatusSuperseded, ""
			}
		}
	}
	return nil
}
