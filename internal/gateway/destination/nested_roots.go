package destination

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// The listing records each subdirectory that has been another job's destination in a working file. That holds its prefix,
// and is named by the hash of the prefix.

func formatShortHash(text string) string {
	digest := checksum.HashObject([]byte(text))
	return fmt.Sprintf("%x", digest[:16])
}

func (d *Destination) locateNestedRoots() string {
	return path.Join(receipt.ExpectationDirectory, d.config.JobID, "nested")
}

func (d *Destination) locateNestedRoot(prefix string) string {
	return d.locateNestedRoots() + "/" + formatShortHash(prefix)
}

// inspectSubdirectory implements compare.Policy.CheckNestedFilter, which gets each subdirectory that may be a root.
func (d *Destination) inspectSubdirectory(ctx context.Context, subdirectory string) error {
	return pipeline.RunTogether(func() error { return d.writers.checkNestedFilter(ctx, subdirectory) },
		func() error { return d.recordNestedRoot(ctx, subdirectory+"/") })
}

func (d *Destination) recordNestedRoot(ctx context.Context, prefix string) error {
	name := d.locateNestedRoot(prefix)
	if _, isRecorded := d.recordedNestedRoots.Load(name); isRecorded {
		return nil
	}
	target, err := d.config.GetStore()
	if err != nil {
		return err
	}
	metadataPrefix := prefix + store.MetadataDirectory
	if isEmpty(target.List(ctx, store.KeyRange{StartAfter: metadataPrefix + "/", LastKey: metadataPrefix + "0"})) {
		return nil
	}
	if d.hasNestedRoot.Store(true); d.config.Assignment.GetSpec().GetDryRun() {
		d.countNestedRoot(name)
		return nil
	}
	writer, err := d.writers.getListingWriter(ctx, target)
	if writer == nil || err != nil {
		return err // The nested job has started after the listing of an empty destination, and has none of its keys.
	}
	if err = writer.WriteMetadata(ctx, name, []byte(prefix)); err == nil {
		d.countNestedRoot(name)
	}
	return err
}

func (d *Destination) countNestedRoot(name string) {
	if _, isCounted := d.recordedNestedRoots.LoadOrStore(name, true); !isCounted {
		d.nestedRootCount.Add(1)
	}
}

// hasOtherRoots reports whether the listing has met a nested root so far, or an enclosing one may have receipts from the
// job's source.
func (d *Destination) hasOtherRoots(ctx context.Context) (bool, error) {
	if d.hasNestedRoot.Load() {
		return true, nil
	}
	if cached := d.hasEnclosingRoot.Load(); cached != nil {
		return *cached, nil
	}
	isFound := false
	for _, root := range d.listEnclosingRoots() {
		if isFound || d.computeSourceID(root) == "" {
			continue
		}
		isListed := false
		err := d.useOtherRoot(ctx, root, func(opened store.Store) error {
			for _, err := range receipt.ListFiles(opened).Iterate(ctx) {
				isFound, isListed = err == nil, err == nil
				return err
			}
			isListed = true
			return nil
		})
		if err == nil && !isListed {
			isFound, err = d.mayHaveDeletions(ctx, root)
		}
		if err != nil {
			return false, err
		}
	}
	d.hasEnclosingRoot.Store(&isFound)
	return isFound, nil
}

// listNestedRoots returns the files of recordNestedRoot. A job that has found the destination empty has none.
func (d *Destination) listNestedRoots(ctx context.Context, owner *receipt.Owner) (map[string]bool, error) {
	names := map[string]bool{}
	target, err := d.config.GetStore()
	if err != nil || owner.FollowsComparison && d.tokens.getTopology().GetPass() <= 1 {
		return names, err
	}
	for name, err := range target.ListMetadata(ctx, d.locateNestedRoots()) {
		if err != nil {
			return nil, err
		}
		names[name] = true
	}
	return names, nil
}

// readNestedRoots makes its requests once for each task.
func (f *finisher) readNestedRoots(ctx context.Context) ([]otherRoot, error) {
	if f.nestedRoots != nil {
		return f.nestedRoots, nil
	}
	names, err := f.listNestedRoots(ctx, f.owner)
	if err != nil {
		return nil, err
	}
	roots := []otherRoot{}
	contents := pipeline.Map(pipeline.StreamSlice(slices.Collect(maps.Keys(names))), lookupConcurrency,
		f.target.ReadMetadata)
	err = contents(ctx, func(content []byte) error {
		if prefix := string(content); names[f.locateNestedRoot(prefix)] {
			roots = append(roots, f.describeNestedRoot(prefix))
		}
		return nil
	})
	if err == nil {
		f.nestedRoots = roots
	}
	return roots, err
}

// useOtherRoot ignores a root that denies use, because the job's credentials need not grant access to it.
func (d *Destination) useOtherRoot(ctx context.Context, root otherRoot, use func(store.Store) error) error {
	opened, err := d.openOtherRoot(ctx, root)
	if err == nil {
		defer opened.Close()
		err = use(opened)
	}
	if err != nil && !isPermanentFailure(ctx, err) {
		return fmt.Errorf("directory %q: %w", root.url, err)
	}
	return nil
}

// openOtherRoot follows no symbolic link to a nested root.
func (d *Destination) openOtherRoot(ctx context.Context, root otherRoot) (store.Store, error) {
	if root.removedPrefix != "" {
		return d.writers.openSubdirectory(ctx, strings.TrimSuffix(root.removedPrefix, "/"))
	}
	return d.config.OpenAncestor(ctx, root.url)
}
