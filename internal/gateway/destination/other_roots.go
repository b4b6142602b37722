package destination

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sort"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// A source is the full location of each object, whatever root a job had. So a job from A to B and one from A/run1 to
// B/run1 accept each other's receipts, which are in the metadata directories of B and of B/run1.

// findOtherReceipts implements compare.Policy.FindOtherReceipts. keys ascend.
func (d *Destination) findOtherReceipts(ctx context.Context, keys []string) ([][]receipt.Receipt, error) {
	found := make([][]receipt.Receipt, len(keys))
	return found, d.visitOtherRoots(keys, func(root otherRoot, start, end int) error {
		return d.addOtherReceipts(ctx, root, keys[start:end], found[start:end])
	})
}

// findOtherDeletions implements compare.Policy.FindOtherDeletions. keys ascend.
func (d *Destination) findOtherDeletions(ctx context.Context, keys []string) ([]compare.OtherDeletions, error) {
	found := make([]compare.OtherDeletions, len(keys))
	return found, d.visitOtherRoots(keys, func(root otherRoot, start, end int) error {
		deletions, err := d.lookUpInRoot(ctx, root, keys[start:end], receipt.LookupDeletions)
		for i, deletion := range deletions {
			if deletion.Key != "" {
				found[start+i].Receipts = append(found[start+i].Receipts, deletion)
			}
		}
		if !isPermanentFailure(ctx, err) {
			return err
		}
		if mayHaveDeletions, checkErr := d.mayHaveDeletions(ctx, root); !mayHaveDeletions {
			return checkErr
		}
		d.warnOfUnreadableRoot(root, err)
		for i := start; i < end; i++ {
			found[i].HasUnreadableRoot = true
		}
		return nil
	})
}

// removeOtherClaims precedes the deletions among entries. A claim in the root whose job wrote such a copy would show it
// as consumed. receipts is indexed like entries.
func (d *Destination) removeOtherClaims(
	ctx context.Context,
	entries []manifest.Entry,
	receipts []receipt.Receipt,
) error {
	var keys []string
	for i := range entries {
		isWrittenHere := d.policy.HasOwnReceipt(&receipts[i]) && receipts[i].Flags&receipt.FlagAdopted == 0
		if entries[i].Decisions[0].Action == decision.Delete && !isWrittenHere {
			keys = append(keys, entries[i].Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return d.visitOtherRoots(keys, func(root otherRoot, start, end int) error {
		return d.useOtherRoot(ctx, root, func(opened store.Store) error {
			if remover, isSupported := opened.(store.ClaimRemover); isSupported {
				return remover.RemoveClaims(ctx, root.convertKeys(keys[start:end]))
			}
			return nil
		})
	})
}

// visitOtherRoots calls visit for each directory that may have been the root of a job for keys[start:end].
func (d *Destination) visitOtherRoots(keys []string, visit func(root otherRoot, start, end int) error) error {
	url := d.config.getLocation().GetUrl()
	sourcePath, _ := storeurl.GetDirectory(d.config.Assignment.GetSpec().GetSource().GetUrl())
	sourcePath = strings.TrimSuffix(sourcePath, "/") + "/"
	for _, ancestor := range storeurl.ListAncestors(url) {
		prefix, _ := storeurl.CutLocation(ancestor, url)
		if sourceRoot, hasSuffix := strings.CutSuffix(sourcePath, "/"+prefix); hasSuffix || d.policy.DeletesExcluded {
			root := otherRoot{url: ancestor, sourceURL: sourceRoot, addedPrefix: prefix, hasOtherSource: !hasSuffix}
			if err := visit(root, 0, len(keys)); err != nil {
				return err
			}
		}
	}
	path, _ := storeurl.GetDirectory(url)
	for start, key := range keys {
		for prefix := manifest.GetParentPrefix(key); prefix != ""; prefix = manifest.GetParentPrefix(prefix) {
			if start > 0 && keys[start-1] > prefix {
				break // An earlier key has covered this directory and those above it.
			}
			end := start + sort.Search(len(keys)-start, func(i int) bool { return !strings.HasPrefix(keys[start+i], prefix) })
			root := otherRoot{
				url: strings.TrimSuffix(path, "/") + "/" + strings.TrimSuffix(prefix, "/"), sourceURL: sourcePath + prefix,
				removedPrefix: prefix,
			}
			if err := visit(root, start, end); err != nil {
				return err
			}
		}
	}
	return nil
}

// An otherRoot is a directory above or below the destination, and the source of a job that corresponds to this one.
// One of the prefixes converts this job's keys to that job's.
type otherRoot struct {
	url, sourceURL, addedPrefix, removedPrefix string
	// hasOtherSource means that no source corresponds, so that sourceURL is meaningless.
	hasOtherSource bool
}

// convertKeys returns the keys that root has for keys, which start with its removedPrefix.
func (r otherRoot) convertKeys(keys []string) []string {
	converted := make([]string, len(keys))
	for i, key := range keys {
		converted[i] = r.addedPrefix + key[len(r.removedPrefix):]
	}
	return converted
}

// addOtherReceipts appends to found, which is indexed like keys.
func (d *Destination) addOtherReceipts(ctx context.Context, root otherRoot, keys []string, found [][]receipt.Receipt,
) error {
	receipts, err := d.lookUpInRoot(ctx, root, keys, lookUpReceipts)
	if isPermanentFailure(ctx, err) {
		return nil // The credentials need not grant access to root, and a missing receipt permits no deletion.
	} else if len(receipts) == 0 {
		return err
	}
	source := proto.CloneOf(d.config.Assignment.GetSpec().GetSource())
	source.Url = root.sourceURL
	sourceID := receipt.ComputeSourceID(source)
	for i, stored := range receipts {
		switch {
		case stored.Key == "" || stored.State.IsTombstone():
		case stored.SourceID == sourceID && !root.hasOtherSource:
			stored.Key, stored.SourceID = keys[i], d.policy.SourceID
			found[i] = append(found[i], stored)
		case d.policy.DeletesExcluded:
			found[i] = append(found[i], receipt.Receipt{Key: keys[i]})
		}
	}
	return nil
}

// lookUpInRoot returns the result of lookUp for keys, converted to those of root.
func (d *Destination) lookUpInRoot(ctx context.Context, root otherRoot, keys []string,
	lookUp func(context.Context, store.Metadata, []string) ([]receipt.Receipt, error),
) (receipts []receipt.Receipt, _ error) {
	if d.policy.HasDirectoryModes {
		if _, err := os.Lstat(filepath.Join(root.url, store.MetadataDirectory)); err != nil {
			return nil, ctx.Err()
		}
	}
	opened, err := d.config.OpenAncestor(ctx, root.url)
	if err == nil {
		defer opened.Close()
		receipts, err = lookUp(ctx, opened, root.convertKeys(keys))
	}
	if err != nil {
		return nil, fmt.Errorf("read the receipts in %q: %w", root.url, err)
	}
	return receipts, nil
}

// isPermanentFailure reports whether err, from another root, is an error that no retry of the task would remove.
func isPermanentFailure(ctx context.Context, err error) bool {
	return err != nil && !errors.Is(err, store.ErrOutage) && !isInterrupted(ctx, err)
}

func lookUpReceipts(ctx context.Context, destination store.Metadata, keys []string) ([]receipt.Receipt, error) {
	table, err := receipt.OpenTable(ctx, destination)
	if err != nil {
		return nil, err
	}
	return table.LookupKeys(ctx, keys)
}
