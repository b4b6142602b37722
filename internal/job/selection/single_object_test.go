package selection

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestSingleObjectIsRejectedWithSentinels(t *testing.T) {
	for _, url := range []string{"/run/sample.bam", "s3://data/run/sample.bam"} {
		spec := &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: url}}
		_, err := ConvertToSingleObject(spec)
		require.NoError(t, err)
		spec.Selection = &hopcopyv1.Selection{PublishLast: []string{"DONE"}}
		_, err = ConvertToSingleObject(spec)
		require.ErrorContains(t, err, `--include "/sample.bam"`)
	}
}
