package cli

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/sizing"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// listingMargin is the part of a transfer's cost that is added for the listing that precedes it.
const listingMargin = 0.1

// maxComparisonCount is how often a job compares a copy in place: under a tight cap, it lists twice.
const maxComparisonCount = 2

// completeRequiredCost replaces the partial required cost of a job that could not afford its listing with an upper
// bound. That is possible only for a directory on this machine, which costs nothing to list.
// The source does not reveal what --delete removes, so the cost of such a job stays partial.
func (o *globalOptions) completeRequiredCost(command *cobra.Command, job *hopcopyv1.Job) error {
	_, isDirectory := storeurl.GetDirectory(job.GetSpec().GetSource().GetUrl())
	if !isDirectory || job.GetState() != hopcopyv1.JobState_JOB_STATE_REFUSED || !job.GetIsRequiredCostPartial() ||
		o.isRemote() || job.GetSpec().GetSelection().GetDeleteRemoved() {
		return nil
	}
	fmt.Fprintln(command.ErrOrStderr(),
		"The cap does not cover the listing. Measuring the source locally to state a sufficient cap.")
	demand, demandErr := measureFullDemand(command.Context(), job.GetSpec())
	network, _, profileErr := o.loadClusterProfile(command)
	if err := errors.Join(demandErr, profileErr); err != nil {
		return err
	}
	_, err := quote.Compute(quote.Request{
		Profile: network, Spec: job.GetSpec(), Demands: []*wire.Demand{demand},
		MaxCost: new(units.Money(0)),
	}.SelectLargerReserve())
	refusal, isRefusal := errors.AsType[*quote.RefusalError](err)
	if !isRefusal || refusal.IsUnreachable {
		return err
	}
	required := job.RequiredCostNanodollars + int64(refusal.MinCost.Scale(1+listingMargin))
	request := &hopcopyv1.RecordRequiredCostRequest{Id: job.GetId(), RequiredCostNanodollars: required}
	return o.runWithClient(command, localcloud.PurposeInspect, func(jobs *client.Client) error {
		response, err := jobs.RecordRequiredCost(command.Context(), connect.NewRequest(request))
		if err == nil {
			job.RequiredCostNanodollars = response.Msg.RequiredCostNanodollars
			job.IsRequiredCostPartial = response.Msg.IsRequiredCostPartial
			job.Reason = response.Msg.Reason
			job.NextStep = response.Msg.NextStep
		}
		return err
	})
}

// measureFullDemand returns the demand of replacing every key that the globs select at every destination, in the
// smallest chunks. If a destination may have copies, the demand includes their comparison.
func measureFullDemand(ctx context.Context, spec *hopcopyv1.JobSpec) (*wire.Demand, error) {
	matcher, err := selection.Compile(spec.GetSelection())
	if err != nil {
		return nil, err
	}
	layout := manifest.NewLayout(&wire.Assignment{Spec: spec, ChunkBytes: int64(sizing.MinChunkBytes)})
	counter := manifest.NewDemandCounter(layout, len(spec.GetDestinations()))
	comparisons := manifest.NewDemandCounter(layout, len(spec.GetDestinations()))
	addedCount := 0
	addObject := func(object store.Object) {
		counter.AddObject(object, decision.Send)
		addedCount++
	}
	err = visitObjects(ctx, spec.GetSource().GetUrl(), func(object store.Object) {
		if matcher.IsIncluded(object.Key, false) {
			addObject(object)
			comparisons.AddObject(object, decision.Inspect)
		}
	})
	if err != nil {
		return nil, err
	}
	mayHaveCopies := false
	// listingMargin covers an inventory no larger than the source. Each further object counts as the transfer of its key.
	for _, destination := range spec.GetDestinations() {
		if _, isDirectory := storeurl.GetDirectory(destination.GetUrl()); !isDirectory {
			mayHaveCopies = true // Listing a bucket would be billed outside the cap.
			continue
		}
		objectCount := 0
		err := visitObjects(ctx, destination.GetUrl(), func(object store.Object) {
			mayHaveCopies = true
			objectCount++
			if objectCount > addedCount {
				addObject(store.Object{Key: object.Key})
			}
		})
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			return nil, err
		}
	}
	demand := counter.ComputeTotal()
	if mayHaveCopies {
		demand.AddScaled(comparisons.ComputeTotal(), maxComparisonCount)
	}
	return demand, nil
}

// visitObjects calls visit for each object that can be listed at url.
func visitObjects(ctx context.Context, url string, visit func(store.Object)) error {
	opened, err := backend.Open(ctx, url, store.Options{})
	if err != nil {
		return err
	}
	defer opened.Close()
	for object, err := range opened.List(ctx, store.KeyRange{}) {
		if err == nil {
			visit(object)
		} else if !store.IsObjectError(err) {
			return err
		}
	}
	return nil
}
