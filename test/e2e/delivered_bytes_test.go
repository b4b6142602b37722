package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestDeliveredBytesDoNotDecreaseAfterASourceGatewayIsKilled(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("large", generateBytes(40_000_000))
	f.StartCluster()
	process, job := f.startCopy("--max-cost", "1")
	f.killNodes(func(node harness.Node) bool { return node.Region == sourceRegion })
	f.WaitUntil("the job stops", func() bool {
		previousBytes := job.Destinations[0].BytesDelivered
		job = f.GetJob(job.ID)
		require.GreaterOrEqual(t, job.Destinations[0].BytesDelivered, previousBytes)
		return job.HasStopped()
	})
	f.requireDone(f.WaitForJob(process, 0))
}
