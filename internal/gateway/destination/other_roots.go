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
	url := d.config.getLocation().GetUrl()
	sourcePath, _ := storeurl.GetDirectory(d.config.Assignment.GetSpec().GetSource().GetUrl())
	sourcePath = strings.TrimSuffix(sourcePath, "/") + "/"
	for _, ancestor := range storeurl.ListAncestors(url) {
		prefix, _ := storeurl.CutLocation(ancestor, url)
		if sourceRoot, hasSuffix := strings.CutSuffix(sourcePath, "/"+prefix); hasSuffix || d.policy.DeletesExcluded {
			root := otherRoot{url: ancestor, sourceURL: sourceRoot, addedPrefix: prefix, hasOtherSource: !hasSuffix}
			if err := d.addOtherReceipts(ctx, root, keys, found); err != nil {
				return nil, err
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
			if err := d.addOtherReceipts(ctx, root, keys[start:end], found[start:end]); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

// An otherRoot is a directory above or below the destination, and the source of a job that corresponds to this one.
// One of the prefixes converts this job's keys to that job's.
type otherRoot struct {
	url, sourceURL, addedPrefix, removedPrefix string
	// hasOtherSource means that no source corresponds, so that sourceURL is meaningless.
	hasOtherSource bool
}

// addOtherReceipts appends to found, which is indexed like keys. It ignores a root that denies access.
func (d *Destination) addOtherReceipts(ctx context.Context, root otherRoot, keys []string, found [][]receipt.Receipt,
) error {
	if d.policy.HasDirectoryModes {
		if _, err := os.Lstat(filepath.Join(root.url, store.MetadataDirectory)); err != nil {
			return ctx.Err()
		}
	}
	receipts, err := d.lookUpInRoot(ctx, root, keys)
	if errors.Is(err, store.ErrOutage) || isInterrupted(ctx, err) {
		return fmt.Errorf("read the receipts in %q: %w", root.url, err)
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

func (d *Destination) lookUpInRoot(ctx context.Context, root otherRoot, keys []string) ([]receipt.Receipt, error) {
	opened, err := d.config.OpenAncestor(ctx, root.url)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	table, err := receipt.OpenTable(ctx, opened)
	if err != nil {
		return nil, err
	}
	converted := make([]string, len(keys))
	for i, key := range keys {
		converted[i] = root.addedPrefix + key[len(root.removedPrefix):]
	}
	return table.LookupKeys(ctx, converted)
}
