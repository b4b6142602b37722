package compare

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
)

func TestListedNestedRecordFailsWhereNoRuleExcludesIt(t *testing.T) {
	const marker, displaced = "run/.hopcopy/complete.json", "run/.hopcopy/displaced/a"
	unrelated := []*hopcopyv1.FilterRule{{Glob: "*.tmp", Exclude: true}}
	matching := []*hopcopyv1.FilterRule{{Glob: ".hopcopy/", Exclude: true}}
	for name, test := range map[string]struct {
		jobRules, destinationRules []*hopcopyv1.FilterRule
		expectedMask               uint32
	}{
		"no rule":          {nil, nil, 0b11},
		"unrelated glob":   {unrelated, nil, 0b11},
		"unrelated filter": {nil, unrelated, 0b11},
		"matching glob":    {matching, nil, 0},
		"matching filter":  {nil, matching, 0b10},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, key := range []string{marker, displaced, "run/.hopcopy/unlisted", "run/reads"} {
				f.source.PutObject(key, "x")
			}
			f.setFileList([]string{"run/.hopcopy", marker, displaced, "run/reads"})
			require.NoError(t, f.config.ApplySelection(&hopcopyv1.JobSpec{
				Selection:    &hopcopyv1.Selection{FileList: f.config.FileList, Rules: test.jobRules},
				Destinations: []*hopcopyv1.Location{{Rules: test.destinationRules}, {}},
			}))
			f.listJob()
			failedMasks := map[string]uint32{}
			for _, segment := range f.readSegments() {
				for _, entry := range segment.Entries {
					if entry.Role == manifest.RoleAbsent { // The withdrawal of the marker, whose directory changes.
						continue
					}
					failedMasks[entry.Key] = entry.GetMask(decision.Fail)
					if entry.Key != "run/reads" {
						require.Equal(t, failedMasks[entry.Key], entry.SelectMask(decision.Selecting), entry.Key)
					}
				}
			}
			expected := map[string]uint32{"run/reads": 0}
			if test.expectedMask != 0 {
				expected[marker], expected[displaced] = test.expectedMask, test.expectedMask
			}
			require.Equal(t, expected, failedMasks)
		})
	}
}
