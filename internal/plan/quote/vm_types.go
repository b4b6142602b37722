package quote

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// ChooseVMTypes returns the endpoint regions that should not use their default VM type, with the type of each.
// Every choice is evaluated at its best transcoded share. A type holds for the whole job, which spends the savings of
// compression as it realizes them, so the comparison assumes them. The job must still be accepted as it is.
func ChooseVMTypes(request Request) (chosen map[string]string) {
	typeNames := map[string][]string{} // The empty name is the default type.
	sizeCount := 0
	for _, name := range request.Spec.ListEndpointRegions() {
		region, _ := request.Profile.LookupRegion(name)
		typeNames[name] = []string{""}
		for _, other := range region.OtherVMTypes {
			if other.MaxVMs > 0 {
				typeNames[name] = append(typeNames[name], other.Name)
			}
		}
		sizeCount = max(sizeCount, len(typeNames[name])-1)
	}
	if sizeCount == 0 {
		return nil
	}
	optimistic := request
	optimistic.Spec = proto.CloneOf(request.Spec)
	optimistic.Spec.AssumeCompression = true
	optimistic.Spec.DryRun = false // A trial needs no notes.
	isAccepted := func(next trial) bool {
		next.Spec = request.Spec
		return !next.hasUncertainSaving() || runTrial(next.Request, next.Transcoding.Share).quote != nil
	}
	best := findBestShare(optimistic)
	tryTypes := func(types map[string]string) {
		maps.DeleteFunc(types, func(_, typeName string) bool { return typeName == "" })
		if maps.Equal(types, chosen) {
			return
		}
		changed := optimistic
		changed.SelectVMTypes(types)
		if best.quote != nil {
			changed.InitialRoutes = best.quote.Routes
		}
		if next := findBestShare(changed); (next.isBetterThan(best) || next.isFasterThan(best)) && isAccepted(next) {
			best = next
			chosen = types
		}
	}
	// CPU and rate limits bind at all endpoints together, so the search first changes all of them.
	for size := 1; size <= sizeCount; size++ {
		candidate := map[string]string{}
		for name, names := range typeNames {
			candidate[name] = names[min(size, len(names)-1)]
		}
		tryTypes(candidate)
	}
	names := slices.Sorted(maps.Keys(typeNames))
	if len(request.Spec.GetDestinations()) > solver.MaxExactDestinations {
		// A trial for each destination would take too long, and the source's type matters most.
		names = []string{request.Spec.GetSource().GetRegion()}
	}
	for _, name := range names {
		for _, typeName := range typeNames[name] {
			candidate := map[string]string{}
			maps.Copy(candidate, chosen)
			candidate[name] = typeName
			tryTypes(candidate)
		}
	}
	return chosen
}

// isFasterThan reports whether t finishes earlier under the same cap, at whatever cost.
func (t trial) isFasterThan(other trial) bool {
	return t.quote != nil && other.quote != nil && !t.Spec.HasFloor() &&
		t.quote.undelayedSeconds < (1-minTranscodingGain)*other.quote.undelayedSeconds
}

// SelectVMTypes changes the VM type of the regions that types names. Their live VMs must be replaced.
func (r *Request) SelectVMTypes(types map[string]string) {
	r.Profile = r.Profile.SelectVMTypes(types)
	r.LinkRates = maps.Clone(r.LinkRates)
	maps.DeleteFunc(r.LinkRates, func(key profile.LinkKey, rate units.Gbps) bool {
		region, _ := r.Profile.LookupRegion(key.Src)
		return types[key.Src] != "" && region.GetLinkFactor() != 1 && rate > 0 // It was estimated for the default type.
	})
	r.LiveVMs = omitRegions(r.LiveVMs, types)
	r.VMEgress = omitRegions(r.VMEgress, types)
	r.VMIngress = omitRegions(r.VMIngress, types)
}

func omitRegions[V any](values map[string]V, types map[string]string) map[string]V {
	values = maps.Clone(values)
	maps.DeleteFunc(values, func(region string, _ V) bool { return types[region] != "" })
	return values
}
