package ownership

import (
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// ListHistoryKeys returns distinct keys, of which spec shares one with each job in the history of one of its roots.
func ListHistoryKeys(spec *hopcopyv1.JobSpec) (keys []string) {
	for _, destination := range spec.GetDestinations() {
		keys = append(keys, "location "+destination.GetRegion()+" "+storeurl.NormalizeLocation(destination.GetUrl()))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
