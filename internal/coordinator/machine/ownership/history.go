package ownership

import (
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// ListHistoryKeys returns distinct keys, of which spec shares one with each job that CheckFilters or a root's history
// relates it to.
func ListHistoryKeys(spec *hopcopyv1.JobSpec) (keys []string) {
	for _, destination := range spec.GetDestinations() {
		m := findMapping(spec.GetSource().GetUrl(), destination.GetUrl())
		region := destination.GetRegion()
		keys = append(keys, "location "+region+" "+storeurl.NormalizeLocation(destination.GetUrl()),
			"mapping "+region+" "+storeurl.NormalizeLocation(m.sourceURL)+" "+storeurl.NormalizeLocation(m.destinationURL))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
