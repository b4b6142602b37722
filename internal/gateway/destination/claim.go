package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// A destinationLocker acquires a destination and all directories below it for one job. See journal/fencing-token.md.
type destinationLocker struct {
	config Config
	origin receipt.Origin
	// confirmedClaim is the record for which confirmRangeClaim has last succeeded. Only openWriter uses it.
	confirmedClaim *receipt.Owner
}

// isStale reports whether owner is of another job of this cluster that has ended. A recent job that the assignment lacks
// has started since, or is of another cluster with the same ID.
func (c *destinationLocker) isStale(owner *receipt.Owner) bool {
	assignment := c.config.Assignment
	return c.hasEnded(owner.JobID) ||
		c.isOfCluster(owner) && !slices.Contains(assignment.GetUnfinishedJobIds(), owner.JobID) &&
			owner.ClaimTime.Unix() < assignment.GetHistoryStartUnixSeconds()
}

func (c *destinationLocker) hasEnded(jobID string) bool {
	return slices.Contains(c.config.Assignment.GetExternalEndedJobIds(), jobID) ||
		slices.Contains(c.config.Assignment.GetEndedJobIds(), jobID)
}

// isOfCluster also recognizes a job that has claimed under the cluster's earlier credentials or work store.
func (c *destinationLocker) isOfCluster(owner *receipt.Owner) bool {
	return owner.ClusterID != "" && owner.ClusterID == c.config.ClusterID ||
		slices.Contains(c.config.Assignment.GetUnfinishedJobIds(), owner.JobID)
}

func (c *destinationLocker) listEnclosingJobIDs() (jobIDs []string) {
	for _, enclosing := range c.config.Assignment.GetEnclosingJobs() {
		jobIDs = append(jobIDs, enclosing.GetJobId())
	}
	return jobIDs
}

func (c *destinationLocker) isOwn(owner *receipt.Owner) bool {
	return owner != nil && owner.JobID == c.config.JobID
}

// isReleased reports whether the claim of owner has ended, as when a delayed request has created its record again.
func isReleased(ctx context.Context, target store.Metadata, owner *receipt.Owner) (bool, error) {
	checker, isChecker := target.(store.FinishChecker)
	if !isChecker {
		return false, nil
	}
	return checker.IsJobFinished(ctx, getScope(owner).formatFinishID())
}

// readOwner returns the owner record, which may be nil, or ErrOwned if the job cannot claim the destination.
// Only a listing may replace a stale record, so a gateway that wakes after its job has ended never does.
func (c *destinationLocker) readOwner(
	ctx context.Context,
	target store.Metadata,
	isListing bool,
) (*receipt.Owner, error) {
	owner, err := c.readOwnRecord(ctx, target)
	if owner == nil || c.isOwn(owner) {
		return owner, err
	}
	if owner.IsShared() {
		if _, err := c.checkRangeClaims(ctx, target); err != nil {
			return nil, err
		} else if !isListing {
			return nil, describeLateRecord("a job for some directories")
		}
		return owner, nil
	}
	return c.checkOwner(ctx, target, owner, isListing)
}

func describeLateRecord(author string) error {
	return outcome.WithClass(outcome.StateLost,
		fmt.Errorf("%w: %s has created %s since the listing", receipt.ErrOwned, author, receipt.OwnerPath))
}

// checkOwner is readOwner for the record of another job for the whole root.
func (c *destinationLocker) checkOwner(ctx context.Context, target store.Metadata, owner *receipt.Owner, isListing bool,
) (*receipt.Owner, error) {
	if isListing && c.isStale(owner) {
		return owner, nil
	}
	if isListing && c.config.Assignment.GetSpec().GetDryRun() && c.isOfCluster(owner) {
		return nil, nil // A dry run claims nothing, and may quote what that job has left to do.
	}
	switch isEnded, err := isReleased(ctx, target, owner); {
	case err != nil:
		return nil, err
	case !isEnded && !c.isStale(owner):
		return nil, owner.DescribeConflict(receipt.OwnerPath + " in the destination")
	case !isListing:
		return nil, describeLateRecord("a delayed request of job " + owner.JobID)
	}
	return owner, nil
}

// openWriter returns a writer in the scope of the job's claim, which it makes in pass if there is none, and its record.
// wasClaimed means that pass has had a claim.
func (c *destinationLocker) openWriter(
	ctx context.Context, target store.Store, pass uint32, isListing, wasClaimed bool,
) (store.Writer, *receipt.Owner, error) {
	for {
		owner, err := c.readOwner(ctx, target, isListing)
		if err != nil {
			return nil, nil, err
		}
		if c.isOwn(owner) {
			claimed := getScope(owner)
			writer, err := c.openOwnWriter(ctx, target, owner, isListing)
			if !errors.Is(err, store.ErrFenced) || claimed.pass >= pass || !isRevoked(ctx, target, claimed) {
				return writer, owner, classifyOpenError(ctx, target, claimed, err)
			}
		}
		if !c.isWholeRoot() && !isListing { // Other jobs merge receipts on the premise that a claim precedes its listing.
			return nil, nil, describeClaimLoss("so the job must compare its directories again")
		}
		if err := c.checkNesting(ctx, target, !isListing); err != nil {
			return nil, nil, err
		}
		// The writer precedes the record, so a gateway of a revoked scope claims nothing.
		writer, err := c.openClaimingWriter(ctx, target, pass, owner == nil && !isListing)
		if err != nil {
			return nil, nil, c.explainFence(ctx, target, isListing, err)
		}
		record := receipt.Owner{
			Origin:            c.origin,
			ClusterID:         c.config.ClusterID,
			ClaimTime:         time.Now().UTC(),
			Pass:              pass,
			FollowsComparison: !isListing,
			FollowsLoss:       wasClaimed && !c.isOwn(owner),
			EnclosingJobIDs:   c.listEnclosingJobIDs(),
		}
		if c.isOwn(owner) {
			record.ClaimTime = owner.ClaimTime // It must precede all writes of the job.
		} else if pass > 1 {
			err = receipt.PreserveRecord(ctx, store.FenceMetadata(target, writer), c.config.JobID, pass)
		}
		if err == nil {
			err = c.writeClaim(ctx, target, writer, owner, record)
		}
		if err == nil {
			return writer, &record, nil
		}
		if err = errors.Join(err, writer.Close()); !errors.Is(err, store.ErrExists) && !errors.Is(err, store.ErrChanged) {
			return nil, nil, c.explainFence(ctx, target, isListing, err)
		}
	}
}

// openOwnWriter returns a writer in the scope of owner, which is the job's record.
func (c *destinationLocker) openOwnWriter(ctx context.Context, target store.Store, owner *receipt.Owner, isListing bool,
) (store.Writer, error) {
	writer, err := target.OpenWriter(ctx, getScope(owner).formatDataID(), c.config.GatewayID)
	if err != nil {
		return nil, err
	}
	shareClaimTime(writer, owner.ClaimTime)
	if isListing && !c.isWholeRoot() {
		err = c.confirmRangeClaim(ctx, target, writer, owner)
	} else if owner.ClusterID == "" {
		err = c.completeOldRecord(ctx, writer, *owner)
	}
	if err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	return writer, nil
}

// openClaimingWriter also runs checkUncomparedReceipts if checksReceipts is set.
func (c *destinationLocker) openClaimingWriter(
	ctx context.Context, target store.Store, pass uint32, checksReceipts bool,
) (store.Writer, error) {
	var receiptCheck errgroup.Group
	if checksReceipts {
		receiptCheck.Go(func() error { return c.checkUncomparedReceipts(ctx, target) })
	}
	next := scope{c.config.JobID, pass}
	if !c.isWholeRoot() {
		flag := receipt.RangeFlag{JobID: next.jobID, Kind: receipt.FlagClaiming, Pass: pass}
		if err := target.WriteMetadata(ctx, flag.FormatName(), nil); err != nil {
			return nil, err
		}
	}
	writer, err := target.OpenWriter(ctx, next.formatDataID(), c.config.GatewayID)
	if receiptErr := receiptCheck.Wait(); err == nil && receiptErr != nil {
		return nil, errors.Join(receiptErr, writer.Close())
	}
	return writer, classifyOpenError(ctx, target, next, err)
}

// explainFence names the owner instead of err if a concurrent claim has won, and has fenced this one as an orphan.
func (c *destinationLocker) explainFence(ctx context.Context, target store.Store, isListing bool, err error) error {
	if errors.Is(err, store.ErrFenced) {
		if _, conflict := c.readOwner(ctx, target, isListing); errors.Is(conflict, receipt.ErrOwned) {
			return conflict
		}
		if conflict := c.checkNesting(ctx, target, true); errors.Is(conflict, receipt.ErrOwned) {
			return conflict
		}
	}
	return err
}

// checkUncomparedReceipts ends a pass that lacks a claim if the destination has receipts of another job. Its listing
// has then not seen them, as on a bare mount point, or the claim was deleted.
func (c *destinationLocker) checkUncomparedReceipts(ctx context.Context, target store.Store) error {
	table, err := receipt.OpenTable(ctx, target)
	if err != nil {
		return err
	}
	return table.RejectForeignRuns(c.config.JobID, "")
}

// shareClaimTime lets writer keep the equal objects that the job published before it was opened.
func shareClaimTime(writer store.Writer, claimTime time.Time) {
	if setter, isSetter := writer.(store.ClaimTimeSetter); isSetter {
		setter.SetClaimTime(claimTime)
	}
}

// completeOldRecord adds what release c4617ce omitted from the job's own record, so that a later job of the cluster
// can take it over.
func (c *destinationLocker) completeOldRecord(ctx context.Context, writer store.Writer, owner receipt.Owner) error {
	owner.Origin = c.origin
	owner.ClusterID = c.config.ClusterID
	return receipt.WriteOwner(ctx, writer.WriteMetadata, owner)
}

// classifyOpenError asks for another pass if err, which may be nil, means that the scope is revoked for all gateways.
// A coordinator that was restored from a backup does not know that the pass has ended.
func classifyOpenError(ctx context.Context, target store.Store, opened scope, err error) error {
	if errors.Is(err, store.ErrFenced) && isRevoked(ctx, target, opened) {
		return outcome.WithClass(outcome.StateLost, err)
	}
	return err
}

// isRevoked distinguishes a revoked scope from a fenced gateway, by an ID that is never fenced.
func isRevoked(ctx context.Context, target store.Store, claimed scope) bool {
	writer, err := target.OpenWriter(ctx, claimed.formatDataID(), "probe")
	if err == nil {
		err = writer.Close()
	}
	return errors.Is(err, store.ErrFenced)
}

// writeClaim checks the enclosing and nested destinations again after it writes record. Of two jobs that claim
// nested destinations concurrently, at least one therefore sees the other.
func (c *destinationLocker) writeClaim(
	ctx context.Context, target store.Store, writer store.Writer, previous *receipt.Owner, record receipt.Owner,
) error {
	if !c.isWholeRoot() {
		return c.writeRangeClaim(ctx, target, writer, previous, record)
	}
	fenced := store.FenceMetadata(target, writer)
	if previous.IsShared() { // Its last job may still be deleting it.
		if _, err := c.admitClaim(ctx, target, fenced); err != nil {
			return err
		}
	}
	if err := c.writeRecord(ctx, fenced, writer, previous, record); err != nil {
		return err
	}
	err := pipeline.RunTogether(func() error {
		_, err := c.admitClaim(ctx, target, fenced)
		return err
	}, func() error {
		return c.confirmClaim(ctx, target, fenced, &record, previous == nil || previous.IsShared())
	})
	if err != nil {
		return errors.Join(err, receipt.DeleteOwner(ctx, fenced))
	}
	return nil
}

// writeRecord creates record, or replaces previous.
func (c *destinationLocker) writeRecord(
	ctx context.Context, fenced store.Store, writer store.Writer, previous *receipt.Owner, record receipt.Owner,
) error {
	if previous == nil {
		return receipt.WriteOwner(ctx, fenced.CreateMetadata, record)
	}
	if !previous.IsShared() {
		if err := c.endStaleClaim(ctx, fenced, previous); err != nil {
			return err
		}
	}
	return replaceOwner(ctx, writer, previous, record)
}

// confirmClaim follows the write of record. isNew means that no earlier record has named a job.
func (c *destinationLocker) confirmClaim(
	ctx context.Context,
	target, fenced store.Store,
	record *receipt.Owner,
	isNew bool,
) error {
	checks, checkCtx := errgroup.WithContext(ctx)
	checks.Go(func() error { return c.checkNesting(checkCtx, fenced, record.FollowsComparison) })
	if isNew {
		checks.Go(func() error { return c.revokeOrphanedWriters(checkCtx, target) })
	}
	ancestors := listAncestors(c.config.getLocation().GetUrl())
	err := pipeline.VisitIndexes(ctx, len(ancestors), len(ancestors), func(ctx context.Context, i int) error {
		return c.revokeOrphanedAncestorWriters(ctx, ancestors[i], checks.Wait)
	})
	return cmp.Or(checks.Wait(), err)
}

// replaceOwner compares and swaps wherever isReleased lets the jobs of several clusters replace one record.
func replaceOwner(ctx context.Context, writer store.Writer, previous *receipt.Owner, record receipt.Owner) error {
	if replacer, isReplacer := writer.(store.MetadataReplacer); isReplacer {
		return receipt.ReplaceOwner(ctx, replacer, previous, record)
	}
	return receipt.WriteOwner(ctx, writer.WriteMetadata, record)
}

// endStaleClaim does the cleanup that the owner could not.
func (c *destinationLocker) endStaleClaim(ctx context.Context, target store.Store, owner *receipt.Owner) error {
	for _, id := range []string{getScope(owner).formatDataID(), getScope(owner).formatFinishID()} {
		if err := target.FinishJob(ctx, id); err != nil {
			return err
		}
	}
	if c.isOwn(owner) {
		return nil
	}
	return recordUnfinishedDelivery(ctx, target, owner)
}

// checkNesting returns ErrOwned if a directory above the destination has an owner that has not delegated it, or, with
// listsObjects, if a job of another cluster owns one below it. Otherwise the inventory finds the owners below.
func (c *destinationLocker) checkNesting(ctx context.Context, target store.Store, listsObjects bool) error {
	listingCtx, cancelListing := context.WithCancel(ctx)
	defer cancelListing()
	return pipeline.RunTogether(func() error {
		ancestors := listAncestors(c.config.getLocation().GetUrl())
		err := pipeline.VisitIndexes(ctx, len(ancestors), len(ancestors),
			func(ctx context.Context, i int) error { return c.checkAncestorOwner(ctx, ancestors[i]) })
		if err != nil {
			cancelListing()
		}
		return err
	}, func() error {
		if !listsObjects {
			return nil
		}
		return c.checkLateNestedOwners(listingCtx, target)
	})
}

func (c *destinationLocker) checkLateNestedOwners(ctx context.Context, target store.Store) error {
	for object, err := range target.List(ctx, store.KeyRange{}) {
		var owner *receipt.Owner
		if err == nil {
			owner, err = receipt.ReadNestedOwner(ctx, target, object)
		}
		if owner != nil {
			err = c.checkLateNestedOwner(ctx, owner, object.Key)
		}
		if err != nil && !store.IsObjectError(err) && !errors.Is(err, store.ErrNotFound) {
			return err
		}
	}
	return nil
}

// checkLateNestedOwner is checkNestedOwner for a claim that follows the listing. If the owner has not compared its keys
// with this job's, as under another name of the store, this job must list again to do so.
func (c *destinationLocker) checkLateNestedOwner(ctx context.Context, owner *receipt.Owner, recordKey string) error {
	isDelegated, err := c.checkNestedOwner(ctx, owner, recordKey)
	if err != nil || !isDelegated || c.isOwn(owner) || !owner.IsShared() && c.isStale(owner) ||
		slices.Contains(owner.EnclosingJobIDs, c.config.JobID) {
		return err
	}
	return outcome.WithClass(outcome.StateLost,
		fmt.Errorf("job %s has written %q since the listing", cmp.Or(owner.JobID, "for some directories"), recordKey))
}

// listAncestors follows the symbolic links in the path of a directory.
func listAncestors(url string) []string { return storeurl.ListAncestors(resolveRoot(url)) }

func resolveRoot(url string) string {
	if path, isDirectory := storeurl.GetDirectory(url); isDirectory {
		if resolved, err := jobspec.ResolvePath(path); err == nil {
			return resolved
		}
	}
	return url
}

// checkAncestorOwner accepts a running job only if the coordinator knows that it encloses the destination, because the
// source gateway compares the keys of just those jobs. The coordinator does not recognize a store under another name.
func (c *destinationLocker) checkAncestorOwner(ctx context.Context, url string) error {
	owner, err := c.readAncestorOwner(ctx, url)
	if errors.Is(err, store.ErrOutage) || errors.Is(err, receipt.ErrOwned) {
		return fmt.Errorf("enclosing directory %q: %w", url, err)
	}
	if errors.Is(err, store.ErrUnavailable) && mayHaveOwnerRecord(url) {
		return fmt.Errorf("%w: enclosing directory %q may have an owner, because %s cannot be read there (%s); "+
			"make that path readable, or delete it if no job is writing there", receipt.ErrOwned, url, receipt.OwnerPath,
			err.Error())
	}
	// The job's credentials need not grant access to anything outside a destination in a bucket.
	if owner == nil || c.isStale(owner) && !c.isOwn(owner) {
		return ctx.Err()
	}
	if slices.Contains(c.listEnclosingJobIDs(), owner.JobID) {
		return nil
	}
	return owner.DescribeConflict(strconv.Quote(strings.TrimSuffix(url, "/") + "/" + owner.FormatPath()))
}

// mayHaveOwnerRecord reports whether url is a directory with an owner record, or with a metadata directory that denies
// the lookup of one. It needs no permission to read either.
func mayHaveOwnerRecord(url string) bool {
	directory, isDirectory := storeurl.GetDirectory(url)
	if !isDirectory {
		return false
	}
	if _, err := os.Lstat(filepath.Join(directory, receipt.OwnerPath)); !errors.Is(err, fs.ErrPermission) {
		return err == nil
	}
	_, err := os.Lstat(filepath.Join(directory, store.MetadataDirectory))
	return err == nil
}

func (c *destinationLocker) readAncestorOwner(ctx context.Context, url string) (*receipt.Owner, error) {
	ancestor, err := c.config.OpenAncestor(ctx, url)
	if err != nil {
		return nil, err
	}
	defer ancestor.Close()
	owner, err := receipt.ReadOwner(ctx, ancestor)
	if owner.IsShared() {
		prefix, _ := storeurl.CutLocation(url, resolveRoot(c.config.getLocation().GetUrl()))
		return c.findEnclosingRange(ctx, ancestor, prefix)
	}
	if owner != nil && !c.isOwn(owner) {
		// A record whose state cannot be read still counts.
		if isEnded, _ := isReleased(ctx, ancestor, owner); isEnded {
			return nil, nil
		}
	}
	return owner, err
}

// checkNestedOwner accepts the jobs of this cluster, whose coordinator admits only those that share no key.
// It also accepts a released claim, which delegates nothing.
func (c *destinationLocker) checkNestedOwner(ctx context.Context, owner *receipt.Owner, recordKey string,
) (isDelegated bool, _ error) {
	if owner.IsShared() {
		return c.checkNestedRanges(ctx, strings.TrimSuffix(recordKey, "/"+receipt.OwnerPath))
	}
	if nested, err := c.openSubdirectory(ctx, strings.TrimSuffix(recordKey, "/"+receipt.OwnerPath)); err == nil {
		defer nested.Close()
		if isEnded, _ := isReleased(ctx, nested, owner); isEnded {
			return false, nil
		}
	}
	if c.isOfCluster(owner) || c.isStale(owner) {
		return true, nil
	}
	return true, owner.DescribeConflict(strconv.Quote(recordKey))
}

// resolveNestedOwner implements compare.Policy.CheckNestedOwner. The first listing ends the claim of an ended job.
func (d *Destination) resolveNestedOwner(ctx context.Context, owner *receipt.Owner, recordKey string,
) (isDelegated bool, _ error) {
	c := &d.writers.destinationLocker
	if owner.IsShared() || !c.isStale(owner) || c.isOwn(owner) || d.tokens.getTopology().GetPass() > 1 {
		return c.checkNestedOwner(ctx, owner, recordKey)
	}
	if d.config.Assignment.GetSpec().GetDryRun() {
		return false, nil
	}
	nested, err := c.openSubdirectory(ctx, strings.TrimSuffix(recordKey, "/"+receipt.OwnerPath))
	if err != nil {
		return false, err
	}
	defer nested.Close()
	if err := c.endStaleClaim(ctx, nested, owner); err != nil {
		return false, err
	}
	return false, receipt.DeleteOwner(ctx, nested)
}

func (c *destinationLocker) openSubdirectory(ctx context.Context, subdirectory string) (store.Store, error) {
	url := c.config.getLocation().GetUrl()
	if root, isDirectory := storeurl.GetDirectory(url); isDirectory {
		return local.OpenBelow(root, subdirectory, local.SyncFiles)
	}
	return c.config.OpenAncestor(ctx, strings.TrimSuffix(url, "/")+"/"+subdirectory)
}
