package compare

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// refuseLinksIntoDestinations fails a listing that reaches one of its own destinations through a followed link, because
// the job could replace or delete that source object. A destination is recognized by its owner record, under any mount
// path. It has written that record before it returns the inventory of a range.
func (c *Config) refuseLinksIntoDestinations(ranges pipeline.Stream[*keyRange]) pipeline.Stream[*keyRange] {
	root, isDirectory := storeurl.GetDirectory(c.spec.GetSource().GetUrl())
	if !isDirectory || !c.selection.GetCopyLinks() {
		return ranges
	}
	return pipeline.Map(ranges, prefetchedBatchCount, func(ctx context.Context, matched *keyRange) (*keyRange, error) {
		checker := linkChecker{root: root, jobID: c.JobID, visited: map[string]bool{}}
		for i := range matched.entries {
			if err := checker.checkKey(ctx, matched.entries[i].Key); err != nil {
				return nil, err
			}
		}
		return matched, nil
	})
}

// A linkChecker looks for the owner record of jobID above the resolved paths of keys below root.
type linkChecker struct {
	root, jobID string
	// lastParent is the unresolved directory of the last key that is not a link itself.
	lastParent string
	// visited holds the resolved paths that have no such record.
	visited map[string]bool
}

// checkKey ignores a key that cannot be resolved. Its listing or transfer fails it by name.
func (c *linkChecker) checkKey(ctx context.Context, key string) error {
	unresolved := filepath.Join(c.root, key)
	if info, err := os.Lstat(unresolved); err == nil && info.Mode()&fs.ModeSymlink == 0 {
		if unresolved = filepath.Join(c.root, path.Dir(key)); unresolved == c.lastParent {
			return nil
		}
		c.lastParent = unresolved
	}
	resolved, err := filepath.EvalSymlinks(unresolved)
	for ; err == nil && !c.visited[resolved]; resolved = filepath.Dir(resolved) {
		c.visited[resolved] = true
		if c.isOwnDestination(ctx, resolved) {
			return outcome.WithClass(outcome.Fatal, fmt.Errorf("source key %q is reached through a symbolic link into "+
				"%q, which is a destination of this job; remove or exclude the link", key, resolved))
		}
	}
	return ctx.Err()
}

func (c *linkChecker) isOwnDestination(ctx context.Context, directory string) bool {
	if _, err := os.Lstat(filepath.Join(directory, receipt.OwnerPath)); err != nil {
		return false
	}
	opened, err := local.Open(directory, local.SyncHedged)
	if err != nil {
		return false
	}
	defer opened.Close()
	owner, _ := receipt.ReadOwner(ctx, opened) // The record of this job is intact and readable by all users.
	return owner != nil && owner.JobID == c.jobID
}
