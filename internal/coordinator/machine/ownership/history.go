package ownership

import (
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// MaxEndedJobCount bounds the size of an assignment.
const MaxEndedJobCount = 1024

// A JobEnd stands for a finished job that is no dry run, and whose record a Registry lacks.
type JobEnd struct {
	ID           string
	EndUnixNanos int64
}

// addEndedJob lists a job in assignment, or else starts the history of assignment after the job's end.
func addEndedJob(assignment *wire.Assignment, end JobEnd) {
	if len(assignment.EndedJobIds) < MaxEndedJobCount || end.EndUnixNanos == 0 {
		assignment.EndedJobIds = append(assignment.EndedJobIds, end.ID)
	} else {
		assignment.HistoryStartUnixSeconds = max(assignment.HistoryStartUnixSeconds, end.EndUnixNanos/1e9+1)
	}
}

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
