package e2e

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestImmutableContainerIsRefused(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("key", []byte("content"))
	b := f.startProxiedBucket("az")
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.Request.Method != http.MethodDelete {
			e.ForwardRequest()
			return
		}
		e.Request.Method = http.MethodHead
		if e.ForwardRequest(); e.Status == http.StatusOK {
			e.Status = http.StatusConflict
			e.Header = http.Header{"X-Ms-Error-Code": {"BlobImmutableDueToPolicy"}}
		}
		e.Request.Method = http.MethodDelete
	})
	f.requireCopyError("BlobImmutableDueToPolicy", sourceRegion+"="+f.source, b.formatLocation("copy"))
}

func TestContainerIsRecognizedWithAndWithoutItsAccount(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("az")
	objects := map[string][]byte{"lane/x": []byte("original"), "lane/lane/x": []byte("nested")}
	b.putObjects(objects)
	f.writeRemotes(b.FormatRemoteSection("lab"))
	f.requireCopyError("is inside", b.formatLocation("run/lane"), b.region+"=lab:data/run")
	f.requireCopyError("is inside", b.region+"=lab:data/run/lane", b.formatLocation("run"))
	b.requireObjects("run", objects)

	// Another server's container of that name is a store of its own.
	environment := slices.Clone(f.CLI.Environment)
	other := f.startProxiedBucket("az")
	f.CLI.Environment = environment
	f.writeRemotes(other.FormatRemoteSection("partner"))
	job := f.copyLocations(0, b.formatLocation("run"), b.region+"=partner:data/run")
	require.EqualValues(t, len(objects), job.ObjectsTotal)
	other.requireObjects("run", objects)
}
