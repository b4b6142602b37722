package destination

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Jobs of one cluster share a root if their directories are disjoint. Each has its own claim, and the root has a shared
// record for as long as there is one. See journal/ownership-by-range.md.

func (c *destinationLocker) isWholeRoot() bool { return c.origin.Directories.IsWholeRoot() }

// readOwnRecord returns the record that a claim of the job would have written or replaced.
func (c *destinationLocker) readOwnRecord(ctx context.Context, target store.Metadata) (*receipt.Owner, error) {
	return receipt.ReadOwnerRecord(ctx, target, receipt.FormatOwnerName(c.config.JobID, c.isWholeRoot()))
}

// rangeClaims holds the claims below one root.
type rangeClaims struct {
	// all includes the job's own claim, and those without an owner record.
	all []receipt.RangeClaim
	// active and ended hold the other claims that have one.
	active, ended []receipt.RangeClaim
}

func (c *destinationLocker) listRangeClaims(
	ctx context.Context,
	target store.Metadata,
) (claims rangeClaims, err error) {
	if claims.all, err = receipt.ListRangeClaims(ctx, target); err != nil {
		return claims, err
	}
	others := slices.DeleteFunc(slices.Clone(claims.all),
		func(claim receipt.RangeClaim) bool { return claim.Owner == nil || c.isOwn(claim.Owner) })
	isEnded := make([]bool, len(others))
	err = pipeline.VisitIndexes(ctx, len(others), lookupConcurrency, func(ctx context.Context, i int) (err error) {
		if isEnded[i] = c.isStale(others[i].Owner); !isEnded[i] {
			isEnded[i], err = isReleased(ctx, target, others[i].Owner)
		}
		return err
	})
	for i, claim := range others {
		if isEnded[i] {
			claims.ended = append(claims.ended, claim)
		} else {
			claims.active = append(claims.active, claim)
		}
	}
	return claims, err
}

// listOwners returns the records of the other jobs, including those whose cleanup is still to be done.
func (r rangeClaims) listOwners() (owners []*receipt.Owner) {
	for _, claim := range slices.Concat(r.active, r.ended) {
		owners = append(owners, claim.Owner)
	}
	return owners
}

// checkRangeClaims returns ErrOwned if an active claim overlaps the job's range, or is of another cluster.
func (c *destinationLocker) checkRangeClaims(ctx context.Context, target store.Metadata) (rangeClaims, error) {
	claims, err := c.listRangeClaims(ctx, target)
	for i := 0; i < len(claims.active) && err == nil; i++ {
		owner := claims.active[i].Owner
		// A dry run claims nothing, and may quote what that job has left to do.
		if !c.isOfCluster(owner) ||
			owner.Directories.Overlaps(c.origin.Directories) && !c.config.Assignment.GetSpec().GetDryRun() {
			err = owner.DescribeConflict(owner.FormatPath() + " in the destination")
		}
	}
	return claims, err
}

// admitClaim follows the write of the job's record. It checks and fences the other range claims, and ends those of the
// jobs that have ended. It reports whether there was a writer that could delete the shared record.
func (c *destinationLocker) admitClaim(ctx context.Context, target, fenced store.Store) (hadCloser bool, _ error) {
	claims, err := c.checkRangeClaims(ctx, target)
	if err == nil {
		hadCloser, err = fenceClosers(ctx, target, claims.all)
	}
	for i := 0; i < len(claims.ended) && err == nil; i++ {
		err = c.endRangeClaim(ctx, fenced, claims.ended[i].Owner)
	}
	for _, claim := range claims.all {
		// A delayed request may have created a flag after the end of its job.
		if claim.Owner == nil && err == nil && c.hasEnded(claim.JobID) {
			err = fenced.DeleteMetadata(ctx, receipt.FormatRangeDirectory(claim.JobID))
		}
	}
	return hadCloser, err
}

// endRangeClaim is endStaleClaim that also removes the files of the claim, which no other job replaces.
func (c *destinationLocker) endRangeClaim(ctx context.Context, target store.Store, owner *receipt.Owner) error {
	err := c.endStaleClaim(ctx, target, owner)
	if directories := listJobDirectories(owner.JobID); err == nil {
		err = pipeline.RunEach(ctx, pipeline.StreamSlice(directories), len(directories), target.DeleteMetadata)
	}
	if err == nil {
		err = target.DeleteMetadata(ctx, receipt.FormatRangeDirectory(owner.JobID))
	}
	return err
}

// listJobDirectories returns what only the unfinished job with jobID needs.
func listJobDirectories(jobID string) []string {
	return []string{deletionsDirectory + "/" + jobID, receipt.ExpectationDirectory + "/" + jobID}
}

// fenceClosers revokes each writer that may write the root's marker or delete its shared record. Its job then looks at
// the claims again.
func fenceClosers(ctx context.Context, target store.Store, claims []receipt.RangeClaim) (hadCloser bool, _ error) {
	var closers []receipt.RangeFlag
	for _, claim := range claims {
		closers = append(closers,
			slices.DeleteFunc(slices.Clone(claim.Flags), func(flag receipt.RangeFlag) bool { return flag.WriterID == "" })...)
	}
	return len(closers) > 0, pipeline.RunEach(ctx, pipeline.StreamSlice(closers), fenceConcurrency,
		func(ctx context.Context, flag receipt.RangeFlag) error {
			return target.FenceWriter(ctx, scope{flag.JobID, flag.Pass}.formatFinishID(), flag.WriterID)
		})
}

// readRootOwner returns the root's record, which may be nil, unless that is of an unfinished job for the whole root.
func (c *destinationLocker) readRootOwner(ctx context.Context, target store.Metadata) (*receipt.Owner, error) {
	owner, err := receipt.ReadOwner(ctx, target)
	if owner == nil || owner.IsShared() {
		return owner, err
	}
	return c.checkOwner(ctx, target, owner, true)
}

// writeRangeClaim is writeClaim for a job for some directories. previous is nil, or its record of an earlier pass.
func (c *destinationLocker) writeRangeClaim(
	ctx context.Context, target store.Store, writer store.Writer, previous *receipt.Owner, record receipt.Owner,
) error {
	if err := c.writeRecord(ctx, store.FenceMetadata(target, writer), writer, previous, record); err != nil {
		return err
	}
	err := c.confirmRangeClaim(ctx, target, writer, &record)
	// After any other error the record stays, so that the job's cleanup finds the shared record that it may have written.
	if errors.Is(err, receipt.ErrOwned) && previous == nil {
		err = errors.Join(err, c.abandonRangeClaim(ctx, target, writer, &record))
	}
	return err
}

// confirmRangeClaim makes the job's record exclude other jobs. Each gateway repeats it before it lists, because the
// one that wrote the record may have stopped.
func (c *destinationLocker) confirmRangeClaim(
	ctx context.Context,
	target store.Store,
	writer store.Writer,
	own *receipt.Owner,
) error {
	if last := c.confirmedClaim; last != nil && last.Pass == own.Pass && last.ClaimTime.Equal(own.ClaimTime) {
		return nil
	}
	fenced := store.FenceMetadata(target, writer)
	hadCloser, err := c.admitClaim(ctx, target, fenced)
	if err == nil {
		err = c.shareRoot(ctx, target, writer, own, hadCloser)
	}
	if err == nil {
		err = c.confirmClaim(ctx, target, fenced, own, true)
	}
	if err == nil {
		c.confirmedClaim = own
	}
	return err
}

// shareRoot gives the root a shared record that no earlier request can delete.
func (c *destinationLocker) shareRoot(
	ctx context.Context, target store.Store, writer store.Writer, own *receipt.Owner, hadCloser bool,
) error {
	for {
		owner, err := c.readRootOwner(ctx, target)
		switch {
		case err != nil || owner.IsShared() && !hadCloser:
			return err
		case owner == nil:
			err = receipt.WriteOwner(ctx, target.CreateMetadata, own.BuildSharedRecord())
		case owner.IsShared():
			err = replaceOwner(ctx, writer, owner, own.BuildSharedRecord())
		default:
			if err = c.endStaleClaim(ctx, store.FenceMetadata(target, writer), owner); err == nil {
				err = replaceOwner(ctx, writer, owner, own.BuildSharedRecord())
			}
		}
		if !errors.Is(err, store.ErrExists) && !errors.Is(err, store.ErrChanged) {
			return err
		}
	}
}

// findEnclosingRange returns an owner that has not delegated the destination, whose keys in ancestor start with prefix.
func (c *destinationLocker) findEnclosingRange(
	ctx context.Context,
	ancestor store.Store,
	prefix string,
) (*receipt.Owner, error) {
	claims, err := c.listRangeClaims(ctx, ancestor)
	for _, claim := range claims.active {
		if claim.Owner.Directories.OverlapsPrefix(prefix) && !slices.Contains(c.listEnclosingJobIDs(), claim.JobID) {
			return claim.Owner, nil
		}
	}
	return nil, err
}

// checkNestedRanges is checkNestedOwner for a subdirectory with a shared record.
func (c *destinationLocker) checkNestedRanges(ctx context.Context, subdirectory string) (isDelegated bool, _ error) {
	nested, err := c.openSubdirectory(ctx, subdirectory)
	if err != nil {
		return false, err
	}
	defer nested.Close()
	claims, err := c.listRangeClaims(ctx, nested)
	for i := 0; i < len(claims.ended) && err == nil && !c.config.Assignment.GetSpec().GetDryRun(); i++ {
		err = c.endRangeClaim(ctx, nested, claims.ended[i].Owner)
	}
	for _, claim := range claims.active {
		if !c.isOfCluster(claim.Owner) {
			return true, claim.Owner.DescribeConflict(strconv.Quote(subdirectory + "/" + claim.Owner.FormatPath()))
		}
	}
	return len(claims.active) > 0, err
}

// announceChange precedes the first change that writer makes under the claim of owner. The root then has no marker, and
// gets none before the job is complete or has ended.
func announceChange(ctx context.Context, target store.Store, writer store.MetadataWriter, owner *receipt.Owner) error {
	if owner.Directories.IsWholeRoot() {
		return receipt.RetireMarker(ctx, target, writer)
	}
	if err := writer.WriteMetadata(ctx, buildFlag(owner, receipt.FlagWriting).FormatName(), nil); err != nil {
		return err
	}
	claims, err := receipt.ListRangeFlags(ctx, target)
	if err == nil {
		_, err = fenceClosers(ctx, target, claims)
	}
	if err != nil {
		return err
	}
	return pipeline.RunTogether(func() error { return receipt.RetireMarker(ctx, target, writer) },
		func() error { return store.DeleteMetadataFile(ctx, writer, receipt.FormatCompletionName(owner.Origin)) })
}

func buildFlag(owner *receipt.Owner, kind receipt.FlagKind) receipt.RangeFlag {
	return receipt.RangeFlag{JobID: owner.JobID, Kind: kind, Pass: owner.Pass}
}
