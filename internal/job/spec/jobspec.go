// Package spec parses and validates the locations of a job.
package spec

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// Validate checks everything about spec that needs no access to its stores. The gateways compare
// buckets with different endpoints and, if hasSeparateMachines is set, directories in different regions.
func Validate(spec *hopcopyv1.JobSpec, network *profile.Profile, hasSeparateMachines bool) error {
	for _, location := range spec.ListLocations() {
		if err := validateLocation(location); err != nil {
			return err
		}
	}
	if spec.GetVerification() != nil {
		return validateVerification(spec, network)
	}
	if err := selection.ValidateObjectKey(spec); err != nil {
		return err
	}
	if err := errors.Join(quote.ValidateSpec(spec, network), selection.Validate(spec.GetSelection())); err != nil {
		return err
	}
	if err := cmp.Or(validatePartners(spec), validateDelivery(spec), ValidateLabels(spec.GetLabels())); err != nil {
		return err
	}
	for _, location := range spec.ListLocations() {
		if location.GetInternetAccess() != nil {
			return fmt.Errorf("%q has internet_access, which only a cluster may set", location.GetUrl())
		}
	}
	if spec.GetProbe() != nil {
		return validateProbe(spec)
	}
	return validatePaths(spec, hasSeparateMachines)
}

func validatePaths(spec *hopcopyv1.JobSpec, hasSeparateMachines bool) error {
	locations := spec.ListLocations()
	describeLocation := func(index int) string {
		if index == 0 {
			return fmt.Sprintf("source %q", locations[index].GetUrl())
		}
		return fmt.Sprintf("destination %q", locations[index].GetUrl())
	}
	for innerIndex, inner := range locations {
		if path, ok := storeurl.GetDirectory(inner.GetUrl()); ok && (!filepath.IsAbs(path) || filepath.Clean(path) != path) {
			return fmt.Errorf("%s is neither a URL nor a clean absolute path", describeLocation(innerIndex))
		}
		for outerIndex, outer := range locations {
			if innerIndex == outerIndex || identity.HaveDifferentEndpoints(inner, outer) ||
				hasSeparateMachines && identity.CanDiffer(inner, outer) {
				continue
			}
			if storeurl.ContainsLocation(GetContentURL(outer), GetContentURL(inner)) {
				relation := "is inside"
				if storeurl.IsSameLocation(GetContentURL(outer), GetContentURL(inner)) {
					relation = "is the same location as"
				}
				return fmt.Errorf("%s %s %s", describeLocation(innerIndex), relation, describeLocation(outerIndex))
			}
		}
	}
	return cmp.Or(rejectAbsoluteGlobs(spec.GetSelection(), spec.GetSource().GetUrl()),
		rejectAbsoluteGlobs(spec.GetSelection(), spec.GetSelection().GetWrittenSourcePath()))
}

func validateDelivery(spec *hopcopyv1.JobSpec) error {
	err := cmp.Or(selection.ValidateDelivery(spec), validateOmittedDestinations(spec))
	for _, destination := range spec.GetDestinations() {
		err = cmp.Or(err, rejectAbsoluteGlobs(&hopcopyv1.Selection{Rules: destination.GetRules()}, spec.GetSource().GetUrl()))
	}
	return err
}

// validateOmittedDestinations bounds their number. No job compiles their rules or opens their stores.
func validateOmittedDestinations(spec *hopcopyv1.JobSpec) error {
	count := len(spec.GetDestinations()) + len(spec.GetOmittedDestinations())
	for index := range spec.GetOmittedDestinations() {
		if count > manifest.MaxDestinationCount || int64(index) >= int64(count) {
			return fmt.Errorf("omitted_destinations has the index %d among %d destinations, expected a lower index and "+
				"at most %d destinations", index, count, manifest.MaxDestinationCount)
		}
	}
	return nil
}

func validateProbe(spec *hopcopyv1.JobSpec) error {
	const maxProbeBytes = units.TB
	if !spec.GetDryRun() || spec.MaxCostNanodollars == nil || len(spec.GetDestinations()) != 1 ||
		spec.GetDestinations()[0].GetRegion() == spec.GetSource().GetRegion() ||
		units.Bytes(spec.GetProbe().GetMaxBytes()) > maxProbeBytes {
		return fmt.Errorf("a probe needs dry_run, a cap, one destination outside the source region, and "+
			"max_bytes of at most %v", maxProbeBytes)
	}
	return nil
}

func validateVerification(spec *hopcopyv1.JobSpec, network *profile.Profile) error {
	source := spec.GetSource()
	allowed := &hopcopyv1.JobSpec{
		Source: source, Verification: spec.Verification, MaxCostNanodollars: spec.MaxCostNanodollars,
		RetryForSeconds: spec.RetryForSeconds, HighPriority: spec.HighPriority, Labels: spec.Labels,
	}
	if !proto.Equal(spec, allowed) || spec.MaxCostNanodollars == nil || source.GetObjectKey() != "" ||
		source.GetInternetAccess() != nil {
		return errors.New("a verification needs a source and a cap, and takes no destination and no option of a copy")
	}
	if fraction := spec.GetVerification().GetSampleFraction(); !(fraction >= 0 && fraction <= 1) {
		return fmt.Errorf("sample_fraction is %v, expected 0 to 1", fraction)
	}
	// Its region and its cap have the limits of a copy within that region.
	allowed.Destinations = []*hopcopyv1.Location{source}
	return cmp.Or(quote.ValidateSpec(allowed, network), ValidateLabels(spec.GetLabels()), validatePaths(spec, false))
}
