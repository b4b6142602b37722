package manual

import (
	"crypto/rand"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

const (
	sourceRegion = "aws:us-west-2"
	gcpRegion    = "gcp:europe-west1"
	azureRegion  = "azure:koreacentral"
)

// sourceSizes holds the size of each key of s3://lab.
var sourceSizes = map[string]int{
	"runs/run42/CopyComplete.txt": 20,
	"runs/run42/lane1/reads.bam":  2_000_000,
	"runs/run42/lane2/reads.bam":  3_000_000,
	"runs/run42/tmp/sort.log":     1000,
}

// startCloud runs the providers and the buckets that the task pages name, and gives the session their credentials.
func (s *session) startCloud() {
	cloud := fakecloud.Start(s.T, fakecloud.Config{Regions: []string{sourceRegion, gcpRegion, azureRegion}})
	s.environment = append(s.environment, cloud.WriteHome(s.Root)...)
	startBucket := func(scheme, region, name string) *bucketserver.Server {
		_, providerRegion, _ := strings.Cut(region, ":")
		server := cloud.StartStore(scheme, providerRegion)
		require.NoError(s.T, server.CreateBucket(s.Ctx, name))
		return server
	}
	sourceServer := startBucket("s3", sourceRegion, "lab")
	s.environment = append(s.environment, sourceServer.ListEnvironment()...)
	s.environment = append(s.environment, startBucket("gs", gcpRegion, "ghent").ListEnvironment()...)
	s.sasURL = startBucket("az", azureRegion, "inbox").IssueSASURL(s.T, "inbox", "rwdl")

	source, err := sourceServer.OpenBucket(s.Ctx, "lab")
	require.NoError(s.T, err)
	for key, size := range sourceSizes {
		content := make([]byte, size)
		_, _ = rand.Read(content) // It never fails.
		require.NoError(s.T, source.PutObject(s.Ctx, key, content, nil))
	}
}
