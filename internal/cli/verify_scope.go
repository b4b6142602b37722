package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

func addScopeFlags(command *cobra.Command, scope *receipt.Scope) {
	addParsedFlag(command.Flags(), &scope.SampleFraction, "sample",
		"check a random `percentage` of the objects, such as 1%", func(text string) (float64, error) {
			number, hasSign := strings.CutSuffix(text, "%")
			percentage, err := strconv.ParseFloat(number, 64)
			if !hasSign || err != nil || !(percentage/100 > 0 && percentage <= 100) {
				return 0, errors.New("expected a percentage above 0% and up to 100%")
			}
			return percentage / 100, nil
		})
	command.Flags().BoolVar(&scope.SkipsContent, "sizes-only", false, "compare sizes and versions, and read no content")
}

// prepareVerification finds the deliveries in and below location, and prints what a full read of a bucket costs.
func (o *globalOptions) prepareVerification(command *cobra.Command, location *hopcopyv1.Location, target store.Store,
) (*receipt.LocalTree, error) {
	if path, isDirectory := storeurl.GetDirectory(location.GetUrl()); isDirectory {
		if _, err := os.Stat(path); err != nil {
			return nil, errors.Unwrap(err)
		}
		return receipt.FindTree(command.Context(), target, func(_ context.Context, prefix string) (store.Store, error) {
			return local.OpenBelow(path, strings.TrimSuffix(prefix, "/"), local.SyncFiles)
		})
	}
	tree, err := receipt.FindTree(
		command.Context(),
		target,
		func(ctx context.Context, prefix string) (store.Store, error) {
			return o.openRelative(ctx, location, strings.TrimSuffix(location.GetUrl(), "/")+"/"+strings.TrimSuffix(prefix, "/"))
		},
	)
	if err != nil {
		return nil, err
	}
	return tree, o.printReadCost(command, location, tree)
}

// listAncestors returns the directories above location, after it resolves symbolic links. It opens none of them.
func (o *globalOptions) listAncestors(location *hopcopyv1.Location) []receipt.Ancestor {
	rootURL := location.GetUrl()
	if path, isDirectory := storeurl.GetDirectory(rootURL); isDirectory {
		var err error
		if rootURL, err = filepath.EvalSymlinks(path); err != nil {
			return nil
		}
	}
	return receipt.ListAncestors(rootURL,
		func(ctx context.Context, url string) (store.Store, error) { return o.openRelative(ctx, location, url) })
}

// openRelative opens url, which is above or below location, with the access of location.
func (o *globalOptions) openRelative(
	ctx context.Context,
	location *hopcopyv1.Location,
	url string,
) (store.Store, error) {
	relative := proto.CloneOf(location)
	relative.Url = url
	opened, err := o.getRemotes().OpenStore(ctx, relative, relative.GetRegion())
	if err == nil {
		backend.ProbeListingOrder(ctx, opened, url, relative.GetEndpoint())
	}
	return opened, err
}

func (o *globalOptions) printReadCost(
	command *cobra.Command, location *hopcopyv1.Location, tree *receipt.LocalTree,
) error {
	network, err := o.loadUnscaledProfile()
	if err != nil {
		return err
	}
	located := proto.CloneOf(location)
	// The verification needs no region, so a failed lookup only makes the prices an assumption.
	_ = jobspec.LookupRegion(command.Context(), located, o.getRemotes())
	region, err := network.LookupRegion(located.GetRegion())
	isAssumed := err != nil
	if isAssumed {
		network = profile.Builtin()
		provider, _, _ := backend.FindProvider(location.GetUrl())
		if region, err = network.LookupRegion(provider.RegionPrefix + provider.TypicalRegion); err != nil {
			return err
		}
	}
	state, err := tree.MeasureVolume(command.Context())
	total := state.GetTotal()
	if err != nil || total.GetObjectCount() == 0 {
		return err
	}
	size := units.Bytes(total.ByteCount)
	cost := quote.Verification{
		ObjectCount:  total.ObjectCount,
		RangeCount:   total.RangeCount,
		Size:         size,
		RetrievalFee: units.Money(state.RetrievalFee),
	}.ComputeStoreCost(region)
	fmt.Fprintf(command.ErrOrStderr(), "A full read of %s (%v) costs about %v within %s, and %v from outside.\n",
		render.FormatObjectCount(total.ObjectCount), size, cost, region.Name,
		cost+network.HighestPrice(region.Name).ComputeCost(size))
	if isAssumed {
		fmt.Fprintf(command.ErrOrStderr(),
			"These prices assume %s, because the bucket's region is unknown or not in the profile.\n", region.Name)
	}
	return nil
}
