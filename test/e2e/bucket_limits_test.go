package e2e

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestObjectAboveTheLimitOfOneDestinationFailsOnlyThere(t *testing.T) {
	const size = 12 * units.TiB
	f := newFixture(t)
	source, west, east := f.startProxiedBucket("s3"), f.startProxiedBucket("gs"), f.startProxiedBucket("az")
	source.putObjects(map[string][]byte{"cohort.tar": {1}})
	source.SetHandler(func(e *bucketserver.Exchange) {
		if e.ForwardRequest(); e.IsListing() {
			e.Body = bytes.Replace(e.Body, []byte("<Size>1</Size>"), fmt.Appendf(nil, "<Size>%d</Size>", size), 1)
		}
	})
	job := f.RunJobCommand(1, "cp", "--json", "--dry-run", "--max-cost", "10000", "--compress", "off",
		source.formatLocation("run"), west.formatLocation("copy"), east.formatLocation("copy"))
	require.EqualValues(t, 1, job.ObjectsFailed)
	require.Zero(t, job.Destinations[0].ObjectsNeeded)
	require.EqualValues(t, 1, job.Destinations[1].ObjectsNeeded)
}

// archiveMetadata archives every file below prefix/.hopcopy/ of an Azure container.
func (b proxiedBucket) archiveMetadata(prefix string) {
	versions, err := b.direct.ListVersions(b.f.Ctx)
	require.NoError(b.f.T, err)
	for key := range versions {
		if strings.HasPrefix(key, prefix+"/.hopcopy/") {
			require.NoError(b.f.T, b.direct.(bucketserver.Archiver).ArchiveObject(b.f.Ctx, key))
		}
	}
}

func TestJobsContinueAfterAllMetadataFilesAreArchived(t *testing.T) {
	f := newFixture(t)
	destination := f.startProxiedBucket("az")
	arguments := []string{sourceRegion + "=" + f.source, destination.formatLocation("run")}
	objects := map[string][]byte{}
	addObject := func(key string, size int) {
		objects[key] = generateBytes(size)
		f.writeSourceFile(key, objects[key])
	}
	f.StartCluster()
	addObject("first", 10)
	f.copyLocations(0, arguments...)
	destination.archiveMetadata("run")
	f.copyLocations(0, arguments...)
	destination.archiveMetadata("run")

	addObject("second", 20e6)
	var isWithheld atomic.Bool
	destination.SetHandler(func(e *bucketserver.Exchange) {
		if isDataWrite(e) && e.Request.URL.Query().Get("comp") == "blocklist" {
			isWithheld.Store(true)
			<-e.Request.Context().Done()
		}
		e.ForwardRequest()
	})
	job := f.copyLocations(0, append(arguments, "--detach")...)
	f.WaitUntil("the completion is in flight", isWithheld.Load)
	f.killNodes(func(node harness.Node) bool { return node.Region == destination.region })
	require.Equal(t, "paused", f.RunJobCommand(0, "job", "pause", job.ID).State)
	destination.SetHandler((*bucketserver.Exchange).ForwardRequest)
	destination.archiveMetadata("run")
	require.Equal(t, job.ID, f.copyLocations(0, arguments...).ID)
	destination.requireObjects("run", objects)
}
