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
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// refuseLinksIntoDestinations fails a listing that reaches one of its own destinations through a followed link or
// another mount, because the job could replace or delete that source object. A destination is recognized by its owner
// record. It has written that record before it returns the inventory of a range. The work files are refused alike.
// It also records the mounts of the keys.
func (c *Config) refuseLinksIntoDestinations(ranges pipeline.Stream[*keyRange]) pipeline.Stream[*keyRange] {
	root, isDirectory := storeurl.GetDirectory(c.spec.GetSource().GetUrl())
	if !isDirectory {
		return ranges
	}
	return pipeline.Map(ranges, prefetchedBatchCount, func(ctx context.Context, matched *keyRange) (*keyRange, error) {
		checker := linkChecker{root: root, Config: c, visited: map[string]bool{}}
		var selected []string
		for i := range matched.entries {
			if !matched.entries[i].IsSelected() {
				continue
			}
			selected = append(selected, matched.entries[i].Key)
			if err := checker.checkKey(ctx, matched.entries[i].Key); err != nil {
				return nil, err
			}
		}
		return matched, c.knownMounts.addKeys(ctx, selected)
	})
}

// A linkChecker looks for the owner record of the job above the resolved paths of keys below root.
type linkChecker struct {
	*Config
	root string
	// lastParent is the unresolved directory of the last key that is not a link itself.
	lastParent string
	// visited holds the resolved paths that have no such record.
	visited map[string]bool
}

// resolveKey returns the path to check for key, or "" if that is checked or cannot be resolved. The listing or the
// transfer fails the latter by name.
func (c *linkChecker) resolveKey(key string) string {
	unresolved := key
	if !c.selection.GetCopyLinks() || c.isOrdinaryFile(key) {
		if unresolved = path.Dir(key); unresolved == c.lastParent {
			return ""
		}
		c.lastParent = unresolved
	}
	resolved := filepath.Join(c.root, unresolved)
	if c.selection.GetCopyLinks() {
		resolved, _ = filepath.EvalSymlinks(resolved)
	}
	return resolved
}

func (c *linkChecker) isOrdinaryFile(key string) bool {
	info, err := os.Lstat(filepath.Join(c.root, key))
	return err == nil && info.Mode()&fs.ModeSymlink == 0
}

func (c *linkChecker) checkKey(ctx context.Context, key string) error {
	for resolved := c.resolveKey(key); resolved != "" && !c.visited[resolved]; resolved = filepath.Dir(resolved) {
		c.visited[resolved] = true
		if c.isOwnDestination(ctx, resolved) {
			return outcome.WithClass(outcome.Fatal, fmt.Errorf("source key %q is reached through a mount or a symbolic "+
				"link into %q, which is a destination of this job; exclude it, or choose another destination", key, resolved))
		}
		if c.hasOwnLimitRecords(resolved) {
			return outcome.WithClass(outcome.Fatal,
				fmt.Errorf("source key %q is among the files of the work store; exclude it with --exclude", key))
		}
	}
	return ctx.Err()
}

// hasOwnLimitRecords recognizes the metadata directory of the work store, which holds the keys of other jobs' objects.
func (c *linkChecker) hasOwnLimitRecords(directory string) bool {
	if filepath.Base(directory) != store.MetadataDirectory {
		return false
	}
	_, err := os.Lstat(filepath.Join(directory, identity.LimitRecordDirectory, c.JobID))
	return err == nil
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
	// The record of this job is intact and readable by all users.
	owner, _ := receipt.ReadOwnerRecord(ctx, opened,
		receipt.FormatOwnerName(c.JobID, c.matcher.GetDirectories().IsWholeRoot()))
	return owner != nil && owner.JobID == c.JobID
}
