package render

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestAdoptionsOfARepeatedListingMakeTheCountsInexact(t *testing.T) {
	for _, test := range []struct {
		pass         uint32
		adoptedCount int64
		isInexact    bool
	}{{1, 5, false}, {2, 0, false}, {2, 5, true}} {
		job := &hopcopyv1.Job{
			Pass: test.pass, Spec: &hopcopyv1.JobSpec{Destinations: []*hopcopyv1.Location{{}}},
			Destinations: []*hopcopyv1.DestinationProgress{{Counts: &hopcopyv1.ObjectCounts{Adopted: test.adoptedCount}}},
		}
		require.Equal(t, test.isInexact, buildDeliveryDocument(job, 0).HasInexactCounts, "%+v", test)
		var text strings.Builder
		printDeliveryDetails(&text, job, 0)
		require.Equal(t, test.isInexact, strings.Contains(text.String(), "the job's own writes"), "%+v", test)
	}
}
