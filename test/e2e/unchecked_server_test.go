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

func TestDeliverOnceJobOfTheAPIPausesAtAServerThatIgnoresAPrecondition(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("s3")
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.Request.Header.Del("If-Match")
		e.ForwardRequest()
	})
	caller := f.startAPICluster()
	request := fmt.Sprintf(`{"spec": {"source": {"region": "gcp:west", "url": %q}, "selection": {"deliverOnce": true},
		"destinations": [{"region": %q, "url": "s3://data/copy"}], "maxCostNanodollars": 1000000000}}`, f.source, b.region)
	var submitted struct{ ID string }
	response := caller.requireStatus(http.StatusOK, jobServicePath+"SubmitJob", request)
	require.NoError(t, json.Unmarshal([]byte(response), &submitted))
	job := f.RunJobCommand(harness.ExitPaused, "job", "wait", submitted.ID)
	require.Contains(t, job.Reason, "ignores If-Match on PUT")
	_, _, err := b.direct.OpenObject(f.Ctx, "copy/object")
	require.True(t, bucketserver.IsObjectAbsent(err), err)
	require.Equal(t, "canceled", f.RunJobCommand(0, "job", "cancel", submitted.ID).State)
}

func TestServerThatIgnoresPreconditionsGetsAWarningOrARefusal(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("s3")
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.Request.Header.Del("If-Match")
		e.Request.Header.Del("If-None-Match")
		e.ForwardRequest()
	})
	f.writeSourceFile("key", []byte("content"))
	arguments := []string{"cp", sourceRegion + "=" + f.source, b.formatLocation("copy"), "--max-cost", "1"}
	for _, flag := range []string{"--existing=skip", "--existing=fail", "--deliver-once"} {
		result := f.RunCommand(append(arguments, flag)...)
		require.Equal(t, 2, result.ExitCode, flag)
		require.Contains(t, result.Stdout+result.Stderr, "the server ignores", flag)
	}
	warnings := harness.RequireDocument[struct{ Warnings []string }](f, 0, append(arguments, "--json")...).Warnings
	require.Contains(t, fmt.Sprint(warnings), "each key is read just before its write")
	b.requireObjects("copy", map[string][]byte{"key": []byte("content")})
}
