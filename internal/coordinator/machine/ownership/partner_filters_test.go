package ownership

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// buildPartnerSpec takes destinations of the form PARTNER:DIRECTORY:GLOB, separated by spaces.
func buildPartnerSpec(destinations string) *hopcopyv1.JobSpec {
	spec := &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: "/runs"}}
	for destination := range strings.FieldsSeq(destinations) {
		fields := strings.Split(destination, ":")
		location := &hopcopyv1.Location{Partner: fields[0], Url: "/" + fields[1]}
		if fields[2] != "" {
			location.Rules = []*hopcopyv1.FilterRule{{Glob: fields[2]}}
		}
		spec.Destinations = append(spec.Destinations, location)
	}
	return spec
}

func TestRestrictedPartnerChangesItsFilterOnlyUnderTheSameNameAndDestination(t *testing.T) {
	last := &wire.JobRecord{Job: &hopcopyv1.Job{
		Spec: buildPartnerSpec("a:A:x b:B:y c:C:**"), State: hopcopyv1.JobState_JOB_STATE_DONE,
	}}
	for next, expected := range map[string]string{
		"b:B:y a:A:z":       "",
		"a:A:**":            "",
		"a:A:y":             "",
		"a:N:x":             "",
		"n:A:x":             "",
		"n:N:**":            "",
		"c:N:z":             "",
		"a:N:**":            "partner a has another destination and another filter",
		"a:N:":              "its last job had a filter",
		"a:B:x b:A:y":       "partner a has the destination that partner b had",
		"a:A:y b:B:x c:C:z": "partner a has the filter that another destination had",
	} {
		err := CheckFilters(buildPartnerSpec(next), slices.Values([]*wire.JobRecord{last}))
		if expected == "" {
			require.NoError(t, err, next)
		} else {
			require.ErrorContains(t, err, expected, next)
		}
	}
}
