package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestJobOfTheAPIPausesAtAServerThatIgnoresAPrecondition(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("s3")
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.Request.Header.Del("If-Match")
		e.ForwardRequest()
	})
	caller := f.startAPICluster()
	request := fmt.Sprintf(`{"spec": {"source": {"region": "gcp:west", "url": %q},
		"destinations": [{"region": %q, "url": "s3://data/copy"}], "maxCostNanodollars": 1000000000}}`, f.source, b.region)
	var submitted struct{ ID string }
	response := caller.requireStatus(http.StatusOK, jobServicePath+"SubmitJob", request)
	require.NoError(t, json.Unmarshal([]byte(response), &submitted))
	job := fetchDocument[harness.Job](f, harness.ExitPaused, "job", "wait", submitted.ID)
	require.Contains(t, job.Reason, "ignores If-Match on PUT")
	_, _, err := b.direct.OpenObject(f.ctx, "copy/object")
	require.True(t, bucketserver.IsObjectAbsent(err), err)
	require.Equal(t, "canceled", fetchDocument[harness.Job](f, 0, "job", "cancel", submitted.ID).State)
}
