package receipt

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
)

const unfinishedPath = store.MetadataDirectory + "/" + unfinishedDirectory + "/"

// OpenFunc opens the subdirectory of a destination whose keys start with prefix, which ends in "/".
type OpenFunc func(ctx context.Context, prefix string) (store.Store, error)

// A Tree is a destination together with its subdirectories that were the destinations of other jobs.
type Tree struct {
	// Ancestors are read only if an object differs from its receipt.
	Ancestors []Ancestor

	root store.Store
	open OpenFunc
	// prefixes ascends from "", which stands for root.
	prefixes []string
	// unlisted holds the directories that may hide a nested destination.
	unlisted []Result
}

// NestedSummary totals the results of one nested destination.
type NestedSummary struct {
	Prefix string `json:"-"`
	Summary
	// IsSuperseded means that its last job ended unfinished, and that an enclosing destination has completed since.
	IsSuperseded bool `json:"superseded,omitempty"`
}

// FindTree lists root to find its nested destinations. It does not list a directory to which no job has delivered.
func FindTree(ctx context.Context, root store.Store, open OpenFunc) (*Tree, error) {
	t := &Tree{root: root, open: open, prefixes: []string{""}}
	for _, err := range root.ListMetadata(ctx, "") {
		if err == nil {
			err = t.findNested(ctx)
		}
		return t, err
	}
	return t, nil
}

// cutProofPrefix returns the directory of key if key is the marker, a receipt file or an unfinished delivery there.
func cutProofPrefix(key string) (prefix string, isProof bool) {
	directory, name, _ := strings.Cut(key, "/"+store.MetadataDirectory+"/")
	isUnfinished := strings.HasPrefix(name, unfinishedDirectory+"/") && !strings.HasSuffix(name, "/")
	return directory + "/", name == markerName || isUnfinished || fileNamePattern.MatchString(name)
}

// CutJobRecord returns the subdirectory whose marker, owner record or unfinished delivery is at key.
func CutJobRecord(key string) (subdirectory string, isRecord bool) {
	subdirectory, name, _ := strings.Cut(key, "/"+store.MetadataDirectory+"/")
	return subdirectory, name == markerName || name == ownerName || strings.HasPrefix(name, unfinishedDirectory+"/")
}

func (t *Tree) findNested(ctx context.Context) error {
	// proofKeys holds, by prefix, the newest receipt file, or another file if there is none.
	proofKeys := map[string]string{}
	for object, err := range t.root.List(ctx, store.KeyRange{}) {
		if failure, isObjectError := errors.AsType[*store.ObjectError](err); isObjectError {
			object.Key = failure.Key
			if strings.HasSuffix(object.Key, "/") {
				t.unlisted = append(t.unlisted, Result{Receipt{Key: object.Key}, StatusNotSearched, failure.Err.Error()})
			}
		} else if err != nil {
			return fmt.Errorf("search for nested deliveries: %w", err)
		}
		prefix, isProof := cutProofPrefix(object.Key)
		// The verification fails on a metadata directory that cannot be listed.
		isProof = isProof || err != nil && strings.Contains(object.Key, "/"+store.MetadataDirectory+"/")
		if isProof && (proofKeys[prefix] == "" || !strings.Contains(object.Key, "/"+unfinishedPath)) {
			proofKeys[prefix] = strings.Clone(object.Key)
		}
	}
	rootTable, err := OpenTable(ctx, t.root)
	if err != nil {
		return err
	}
	for _, prefix := range slices.Sorted(maps.Keys(proofKeys)) {
		isData, err := t.isDelivered(ctx, proofKeys[prefix], rootTable)
		if err != nil {
			return err
		}
		if !isData {
			t.prefixes = append(t.prefixes, prefix)
		}
	}
	return nil
}

// isDelivered reports whether a job has copied key from its source. The receipts in such a file describe the source's
// store, and the file is verified as data.
func (t *Tree) isDelivered(ctx context.Context, key string, rootTable *Table) (isDelivered bool, _ error) {
	for _, prefix := range t.prefixes {
		relativeKey, isBelow := strings.CutPrefix(key, prefix)
		if !isBelow || isDelivered {
			continue
		}
		err := t.useStore(ctx, prefix, func(destination store.Store) (err error) {
			table := rootTable
			if prefix != "" {
				if table, err = OpenTable(ctx, destination); err != nil {
					return err
				}
			}
			found, err := table.LookupKeys(ctx, []string{relativeKey})
			isDelivered = err == nil && found[0].Key != "" && !found[0].State.IsTombstone()
			return err
		})
		if err != nil {
			return false, err
		}
	}
	return isDelivered, nil
}

func (t *Tree) useStore(ctx context.Context, prefix string, use func(store.Store) error) error {
	if prefix == "" {
		return use(t.root)
	}
	nested, err := t.open(ctx, prefix)
	if err == nil {
		defer nested.Close()
		err = use(nested)
	}
	if err != nil {
		return fmt.Errorf("nested delivery %q: %w", prefix, err)
	}
	return nil
}

// MeasureVolume reads the receipts of all destinations, and none of their objects.
func (t *Tree) MeasureVolume(ctx context.Context) (volume Volume, err error) {
	for _, prefix := range t.prefixes {
		err := t.useStore(ctx, prefix, func(destination store.Store) error {
			return volume.addReceipts(ctx, destination, prefix)
		})
		if err != nil {
			return volume, err
		}
	}
	return volume, nil
}

// Verify runs the function Verify on each destination, and reports keys relative to the root. A key that the jobs of
// several destinations have written or deleted must match the newest of their receipts.
func (t *Tree) Verify(
	ctx context.Context, scope Scope, readerCount int, report func(Result) error,
) (root Summary, nested []NestedSummary, err error) {
	var summaries []NestedSummary
	for _, prefix := range t.prefixes {
		err := t.useStore(ctx, prefix, func(destination store.Store) error {
			v := newVerifier(destination, scope, readerCount)
			v.findSuccessors = func(ctx context.Context, outdated []Receipt) ([][]Receipt, error) {
				return t.findSuccessors(ctx, prefix, outdated)
			}
			for _, ancestor := range t.Ancestors {
				v.ancestors = append(v.ancestors, Ancestor{ancestor.RootPrefix + prefix, ancestor.Open})
			}
			summary, err := v.verifyDestination(ctx, func(result Result) error {
				result.Key = prefix + result.Key
				return report(result)
			})
			current := NestedSummary{Prefix: prefix, Summary: summary}
			if err == nil && summary.Marker == nil && slices.ContainsFunc(summaries, current.precedesCompletion) {
				owner, ownerErr := readDocument[Owner](ctx, destination, ownerName)
				current.IsSuperseded = owner == nil && ownerErr == nil
			}
			summaries = append(summaries, current)
			return err
		})
		if err != nil {
			return root, nil, err
		}
	}
	for _, result := range t.unlisted {
		if err := report(result); err != nil {
			return root, nil, err
		}
	}
	return summaries[0].Summary, summaries[1:], nil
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
func (t *Tree) findSuccessors(ctx context.Context, prefix string, outdated []Receipt) ([][]Receipt, error) {
	successors := make([][]Receipt, len(outdated))
	for _, other := range t.prefixes {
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
		err := t.useStore(ctx, other, func(destination store.Store) error {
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
	if len(mismatches) == 0 || v.findSuccessors == nil {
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
