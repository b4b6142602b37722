package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var errDryRun = outcome.WithClass(outcome.Fatal, errors.New("a dry run may not write to a destination"))

var errReleased = fmt.Errorf("%w: the job has released the destination", store.ErrFenced)

// A writerProvider enforces the preconditions of every write: the job owns the destination, all lost gateways
// are fenced, and the completion marker is deleted.
type writerProvider struct {
	destinationLocker
	getTopology      func() *wire.Topology
	findOtherMarkers func(context.Context, *receipt.Owner) (otherMarkers, error)
	// heldPass is the last pass in which this gateway has used the claim, and lostPass the last that has replaced it.
	heldPass, lostPass atomic.Uint32

	mutex concurrent.IOMutex
	// current is nil before the first use, and after the writer reported store.ErrFenced.
	current *scopedWriter
	// opened includes replaced writers, which concurrent writes may still be using.
	opened []store.Writer
	// areClaimsDisabled is set once a FinishTask with ReleaseOnly has started.
	areClaimsDisabled bool
}

// A scopedWriter is a writer with the preconditions that it has already met.
type scopedWriter struct {
	store.Writer
	// owner is the record of the claim, unless the writer is a finisher's.
	owner            *receipt.Owner
	scopeID          string
	isFenced         map[string]bool
	hasDeletedMarker bool
	// otherMarkers is set with hasDeletedMarker, whose requests it overlaps.
	otherMarkers otherMarkers
}

// fenceConcurrency keeps the loss of many gateways from blocking the survivors' writes for as many store latencies.
const fenceConcurrency = 32

func (w *scopedWriter) fenceLostGateways(ctx context.Context, target store.Store, topology *wire.Topology) error {
	var gatewayIDs []string
	for _, gatewayID := range topology.GetFencedGatewayIds() {
		if !w.isFenced[gatewayID] {
			gatewayIDs = append(gatewayIDs, gatewayID)
		}
	}
	if len(gatewayIDs) == 0 {
		return nil
	}
	errs := make([]error, len(gatewayIDs))
	err := pipeline.VisitIndexes(ctx, len(gatewayIDs), fenceConcurrency, func(ctx context.Context, index int) error {
		errs[index] = target.FenceWriter(ctx, w.scopeID, gatewayIDs[index])
		return nil
	})
	if w.isFenced == nil {
		w.isFenced = map[string]bool{}
	}
	for index, gatewayID := range gatewayIDs {
		w.isFenced[gatewayID] = err == nil && errs[index] == nil
	}
	return cmp.Or(err, cmp.Or(errs...))
}

// FenceLostGateways fences the lost gateways without waiting for the next write, unless this gateway has no writer yet.
func (d *Destination) FenceLostGateways(ctx context.Context) error {
	p := d.writers
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return nil
	}
	return p.prepareWriter(ctx, false)
}

// useWriter calls write, which is idempotent, with this gateway's writer.
func (p *writerProvider) useWriter(ctx context.Context, write func(store.Writer) error) error {
	return p.useScopedWriter(ctx, func(writer *scopedWriter) error { return write(writer.Writer) })
}

func (p *writerProvider) useScopedWriter(ctx context.Context, write func(*scopedWriter) error) error {
	err := p.attemptWrite(ctx, write)
	if errors.Is(err, store.ErrFenced) {
		// A writer whose staging area was deleted also reports ErrFenced. Only a real fence fails the new writer too.
		return p.attemptWrite(ctx, write)
	}
	return err
}

func (p *writerProvider) attemptWrite(ctx context.Context, write func(*scopedWriter) error) error {
	pass := p.getTopology().GetPass()
	writer, err := p.prepareWrite(ctx)
	if err == nil {
		err = write(writer)
	}
	if err == nil {
		p.heldPass.Store(pass)
	}
	p.dropFencedWriter(writer, err)
	return err
}

// dropFencedWriter makes the next use open another writer if err, the result of using writer, is store.ErrFenced.
func (p *writerProvider) dropFencedWriter(writer *scopedWriter, err error) {
	if errors.Is(err, store.ErrFenced) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.current == writer {
			p.current = nil
		}
	}
}

func (p *writerProvider) prepareWrite(ctx context.Context) (*scopedWriter, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.prepareWriter(ctx, false)
	if err == nil && !p.current.hasDeletedMarker {
		var target store.Store
		if target, err = p.config.GetStore(); err == nil {
			writer := p.current
			err = pipeline.RunTogether(func() error { return announceChange(ctx, target, writer.Writer, writer.owner) },
				func() (err error) {
					writer.otherMarkers, err = p.findOtherMarkers(ctx, writer.owner)
					return err
				})
		}
		p.current.hasDeletedMarker = err == nil
	}
	return p.current, err
}

// prepareWriter requires mutex.
func (p *writerProvider) prepareWriter(ctx context.Context, isListing bool) error {
	if p.config.Assignment.GetSpec().GetDryRun() {
		return errDryRun
	}
	target, err := p.config.GetStore()
	if err != nil {
		return err
	}
	if p.current == nil {
		if p.areClaimsDisabled {
			return errReleased
		}
		pass := p.getTopology().GetPass()
		writer, owner, err := p.openWriter(ctx, target, pass, isListing, p.wasClaimed())
		if err != nil {
			return err
		}
		p.heldPass.Store(pass)
		if owner.FollowsLoss {
			p.lostPass.Store(owner.Pass)
		}
		p.current = &scopedWriter{Writer: writer, owner: owner, scopeID: getScope(owner).formatDataID()}
		p.opened = append(p.opened, writer)
	}
	return p.current.fenceLostGateways(ctx, target, p.getTopology())
}

// claimDestination claims the destination unless its owner record already names the job.
func (p *writerProvider) claimDestination(ctx context.Context, isListing bool) (*scopedWriter, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current = nil
	err := p.prepareWriter(ctx, isListing)
	return p.current, err
}

// disableClaims waits for a claim in progress and rejects later ones. A listing call can outlast its task, as when it
// waits for a grant, and would otherwise write the owner record after the release has found none.
func (p *writerProvider) disableClaims() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.areClaimsDisabled = true
}

// prepareListing keeps other jobs and lost gateways from replacing an object that the listing accepts as current.
// It returns the writer of the claim, or nil if it makes none.
// A listing accepts nothing in an empty destination, whose claim waits for the first write, so that a refused job
// does not create it.
func (p *writerProvider) prepareListing(ctx context.Context, target store.Store) (*scopedWriter, error) {
	isDryRun := p.config.Assignment.GetSpec().GetDryRun()
	// The source gateway's checks for an enclosing job, and for an alias of the source, rely on the claim.
	needsClaim := !p.isWholeRoot() || len(p.config.Assignment.GetEnclosingJobs()) > 0 ||
		identity.MayAliasSource(p.config.Assignment.GetSpec(), p.config.getLocation())
	var listing sync.WaitGroup
	var wasEmpty bool
	isListed := !isDryRun && !needsClaim && !p.wasClaimed() // Otherwise an owner record is likely.
	if isListed {
		listing.Go(func() { wasEmpty = isDestinationEmpty(ctx, target) })
	}
	owner, err := p.checkListingAccess(ctx, target)
	if listing.Wait(); err != nil {
		return nil, err
	}
	if isDryRun {
		return nil, p.checkNesting(ctx, target, false)
	}
	if owner == nil && !needsClaim && (wasEmpty || !isListed && isDestinationEmpty(ctx, target)) {
		return nil, nil
	}
	return p.claimDestination(ctx, true)
}

// getListingWriter returns the writer of the job's claim without deleting the marker, or nil if the job has no claim.
func (p *writerProvider) getListingWriter(ctx context.Context, target store.Store) (*scopedWriter, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		if owner, err := p.readOwner(ctx, target, true); owner == nil || err != nil {
			return nil, err
		}
	}
	err := p.prepareWriter(ctx, true)
	return p.current, err
}

func isDestinationEmpty(ctx context.Context, target store.Store) bool {
	var hasNoReceipts bool
	var listing sync.WaitGroup
	listing.Go(func() { hasNoReceipts = isEmpty(receipt.ListFiles(target).Iterate(ctx)) })
	hasNoObjects := isEmpty(target.List(ctx, store.KeyRange{}))
	listing.Wait()
	return hasNoObjects && hasNoReceipts
}

func isEmpty[T any](listing iter.Seq2[T, error]) bool {
	for _, err := range listing {
		return errors.Is(err, store.ErrNotFound)
	}
	return true
}

func (p *writerProvider) close() (err error) {
	for _, writer := range p.opened {
		err = errors.Join(err, writer.Close())
	}
	return err
}
