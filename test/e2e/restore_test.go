package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

type archivedJob struct {
	harness.Job
	Archives struct {
		Objects, Bytes int64
		Restores       []quotedRestore
	}
	Waiting struct{ Cause string }
}

type quotedRestore struct {
	Tier        string  `json:"restore_tier"`
	FeeUSD      float64 `json:"fee_usd"`
	WaitSeconds float64 `json:"wait_seconds"`
	Days        int
}

// newArchivedSourceFixture gives each key of tiers its tier.
func newArchivedSourceFixture(t *testing.T, objects map[string][]byte, tiers map[string]bucketserver.ArchiveTier,
) (*fixture, *bucketserver.Proxy, *bucketserver.S3Archive) {
	f, proxy := newProxiedSourceFixture(t, objects)
	archive := &bucketserver.S3Archive{}
	for key, tier := range tiers {
		archive.SetTier("/data/run/"+key, tier)
	}
	proxy.SetHandler(archive.HandleExchange)
	return f, proxy, archive
}

func isRestoreRequest(e *bucketserver.Exchange) bool { return e.Request.URL.Query().Has("restore") }

func selectAll[T any](T) bool { return true }

// waitForRestoreWait returns once the only job waits for objectCount objects, and has no gateway.
func (f *fixture) waitForRestoreWait(objectCount int64) (job archivedJob) {
	f.T.Helper()
	f.WaitUntil("the job waits for restores without a gateway", func() bool {
		nodes := f.GetStatus().Nodes
		if len(nodes) == 0 || slices.ContainsFunc(nodes, func(node harness.Node) bool { return node.Role == "gateway" }) {
			return false
		}
		for _, listed := range f.ListJobs() {
			require.False(f.T, listed.HasStopped(), listed.Reason)
			job = harness.RequireDocument[archivedJob](f, 0, "job", "status", listed.ID)
		}
		return job.Waiting.Cause == "restore" && job.Archives.Objects == objectCount
	})
	return job
}

// requireFiles requires each destination directory to have exactly the objects, and a completion marker if isComplete.
func (f *fixture) requireFiles(objects map[string][]byte, isComplete bool) {
	f.T.Helper()
	f.requirePublishedFiles(slices.Sorted(maps.Keys(objects))...)
	for _, destination := range f.destinations {
		for key, expected := range objects {
			actual, err := os.ReadFile(filepath.Join(destination, key))
			require.NoError(f.T, err)
			require.True(f.T, slices.Equal(expected, actual), key)
		}
		_, err := os.Stat(filepath.Join(destination, ".hopcopy", "complete.json"))
		require.Equal(f.T, isComplete, err == nil)
	}
}

func TestQuoteStatesTheFeesAndTheWaitOfArchivedObjects(t *testing.T) {
	const deepBytes, flexibleBytes = 3_000_000, 1_000_000
	objects := map[string][]byte{"deep": generateBytes(deepBytes), "flexible": generateBytes(flexibleBytes), "online": {1}}
	f, _, archive := newArchivedSourceFixture(t, objects,
		map[string]bucketserver.ArchiveTier{"deep": bucketserver.TierDeepArchive, "flexible": bucketserver.TierGlacier})
	const storageUSD = 0.023 * 2 / 30 * (deepBytes + flexibleBytes) / 1e9
	expected := []quotedRestore{
		{"bulk", storageUSD + 0.0025*deepBytes/1e9 + 0.025/1000, 48 * 3600, 1},
		{"standard", storageUSD + (0.02*deepBytes+0.01*flexibleBytes)/1e9 + (0.1+0.05)/1000, 12 * 3600, 1},
	}
	requireQuote := func(job archivedJob, expected ...quotedRestore) {
		require.EqualValues(t, []int64{2, deepBytes + flexibleBytes}, []int64{job.Archives.Objects, job.Archives.Bytes})
		require.Len(t, job.Archives.Restores, len(expected))
		for i, actual := range job.Archives.Restores {
			require.InDelta(t, expected[i].FeeUSD, actual.FeeUSD, 1e-8)
			actual.FeeUSD = expected[i].FeeUSD
			require.Equal(t, expected[i], actual)
		}
	}
	requireQuote(harness.RequireDocument[archivedJob](f, 1, f.buildCopyArguments("--max-cost", "1", "--dry-run")...),
		expected...)
	quoted := harness.RequireDocument[archivedJob](f, 0,
		f.buildCopyArguments("--max-cost", "1", "--dry-run", "--archived", "restore", "--restore-tier", "standard")...)
	requireQuote(quoted, expected[1])
	require.EqualValues(t, 3, quoted.Destinations[0].ObjectsNeeded)

	text := f.readOutput(0, "job", "status", quoted.ID)
	require.Regexp(t, `Archived +2 objects \(4 MB\)`, text)
	require.Regexp(t, `standard restore .* in fees and 12h\S* of waiting`, text)
	f.requireCopyError("--restore-tier needs --archived restore", f.buildCopyArguments("--restore-tier", "bulk")[1:]...)

	late := f.runCopy(3, "--max-cost", "1", "--archived", "restore", "--deadline", "24h")
	require.Contains(t, late.Reason, "deadline")
	refused := f.runCopy(3, "--max-cost", "0.001", "--archived", "restore")
	require.Empty(t, archive.ListRestores(), "no restore precedes an admission")

	// The least cap suffices.
	process := f.StartCommand(f.buildCopyArguments("--max-cost", fmt.Sprint(refused.RequiredCostUSD), "--archived",
		"restore")...)
	f.WaitUntil("both restores are requested", func() bool { return len(archive.ListRestores()) == 2 })
	archive.CompleteRestores(selectAll)
	f.requireWithinCap(f.WaitForJob(process, 0))
	f.requireFiles(objects, true)
}

func TestRestoreOfUnevenDataSurvivesKillsAndRepeatsNoRetrieval(t *testing.T) {
	objects := generateObjects()
	objects["lane0/done"], objects["lane1/done"], objects["lane2/done"] = []byte("0"), []byte("1"), []byte("2")
	tiers := map[string]bucketserver.ArchiveTier{
		"lane0/tile3": bucketserver.TierGlacier, "lane0/tile6": bucketserver.TierArchiveAccess,
		"lane0/done": bucketserver.TierGlacier, "lane1/tile4": bucketserver.TierDeepArchive,
		"lane1/tile7": bucketserver.TierDeepArchiveAccess, "large": bucketserver.TierDeepArchive,
		"lane2/tile5": bucketserver.TierGlacier, "lane2/tile8": bucketserver.TierGlacier,
	}
	f, proxy, archive := newArchivedSourceFixture(t, objects, tiers)
	lateExpiry := time.Now().AddDate(0, 0, 30).Truncate(time.Second)
	archive.SetRestoredCopy("/data/run/lane2/tile5", time.Now().Add(time.Hour))
	archive.SetRestoredCopy("/data/run/lane2/tile8", lateExpiry)
	// The first request of each kind takes effect, and its gateway dies before the reply.
	var restoreKill, readKill sync.Once
	var wasReadKilled atomic.Bool
	killSource := func() {
		f.killNodes(func(n harness.Node) bool { return n.Role == "gateway" && n.Region == sourceRegion })
	}
	proxy.SetHandler(func(e *bucketserver.Exchange) {
		switch archive.HandleExchange(e); {
		case isRestoreRequest(e) && e.Status == http.StatusAccepted:
			restoreKill.Do(killSource)
		case e.IsDownload() && e.Status/100 == 2 && strings.HasSuffix(e.Request.URL.Path, "/large"):
			readKill.Do(func() { killSource(); wasReadKilled.Store(true) })
		}
	})
	arguments := f.buildCopyArguments("--max-cost", "1", "--archived", "restore", "--publish-last", "done")
	process := f.StartCommand(arguments...)
	omitKeys := func(keys ...string) map[string][]byte {
		kept := maps.Clone(objects)
		maps.DeleteFunc(kept, func(key string, _ []byte) bool { return slices.Contains(keys, key) })
		return kept
	}

	waiting := f.waitForRestoreWait(6)
	require.Contains(t, waiting.Reason, "restore of 6 archived objects")
	deepKeys := []string{"lane1/tile4", "lane1/tile7", "lane1/done", "large"}
	f.requireFiles(omitKeys(append(deepKeys, "lane0/tile3", "lane0/tile6", "lane0/done")...), false)
	require.Greater(t, time.Until(archive.GetExpiry("/data/run/lane2/tile5")), 12*time.Hour)
	require.Equal(t, lateExpiry, archive.GetExpiry("/data/run/lane2/tile8"))

	f.crashCluster(process)
	archive.CompleteRestores(func(r bucketserver.Restore) bool { return !strings.HasPrefix(string(r.Tier), "DEEP") })
	process = f.StartCommand(arguments...)
	require.Equal(t, waiting.ID, f.waitForRestoreWait(3).ID)
	f.requireFiles(omitKeys(deepKeys...), false)

	archive.CompleteRestores(selectAll)
	job := f.WaitForJob(process, 0)
	f.requireFiles(objects, true)
	f.requireWithinCap(job)
	require.True(t, wasReadKilled.Load())
	require.EqualValues(t, len(objects), job.Destinations[0].ObjectsVerified)
	for key, status := range f.getStatuses(job, 0) {
		require.Equal(t, "copied", status, key)
	}
	require.Len(t, archive.ListRestores(), 6)
	for _, restore := range archive.ListRestores() {
		require.Equal(t, "Bulk", restore.Speed)
	}

	for key, tier := range tiers {
		archive.SetTier("/data/run/"+key, tier)
	}
	f.runCopy(0, "--max-cost", "1", "--archived", "restore", "--publish-last", "done")
	require.Len(t, archive.ListRestores(), 6, "a delivered object is not restored again")
}

func TestDeniedRestorePausesAndAnExpiredCopyIsRestoredAgain(t *testing.T) {
	objects := map[string][]byte{"archived": generateBytes(1000)}
	f, proxy, archive := newArchivedSourceFixture(t, objects,
		map[string]bucketserver.ArchiveTier{"archived": bucketserver.TierDeepArchive})
	proxy.SetHandler(func(e *bucketserver.Exchange) {
		if isRestoreRequest(e) {
			e.RespondWithError(http.StatusForbidden, "AccessDenied", "Access Denied")
		} else {
			archive.HandleExchange(e)
		}
	})
	require.Contains(t, f.runCopy(4, "--max-cost", "1", "--archived", "restore").Reason, "needs s3:RestoreObject")

	var expiry sync.Once
	proxy.SetHandler(func(e *bucketserver.Exchange) {
		if e.IsDownload() && e.Request.URL.Path == "/data/run/archived" {
			expiry.Do(func() { archive.SetTier(e.Request.URL.Path, bucketserver.TierDeepArchive) })
		}
		archive.HandleExchange(e)
		archive.CompleteRestores(selectAll)
	})
	f.runCopy(0, "--max-cost", "1", "--archived", "restore")
	f.requireFiles(objects, true)
	require.Len(t, archive.ListRestores(), 2)
}

func TestAzureRestoreKeepsEachTierAndDeletesItsCopies(t *testing.T) {
	f := newFixture(t)
	source, objects, archive := f.startProxiedBucket("az"), generateObjects(), &bucketserver.AzureArchive{}
	source.putObjects(objects)
	archivedKeys := []string{"lane0/tile0", "lane1/tile4", "large"}
	for _, key := range archivedKeys {
		require.NoError(t, source.direct.(bucketserver.Archiver).ArchiveObject(f.Ctx, "run/"+key))
	}
	listVersions := func() map[string]string {
		versions, err := source.direct.ListVersions(f.Ctx)
		require.NoError(t, err)
		return versions
	}
	originalVersions := listVersions()
	var kill sync.Once
	source.SetHandler(func(e *bucketserver.Exchange) {
		if archive.HandleExchange(e); e.Request.Header.Get("X-Ms-Copy-Source") != "" {
			kill.Do(func() {
				f.killNodes(func(n harness.Node) bool { return n.Role == "gateway" && n.Region == source.region })
			})
		}
	})
	f.destinations = f.destinations[:1]
	arguments := []string{
		"cp",
		"--json",
		"--max-cost",
		"1",
		"--archived",
		"restore",
		source.formatLocation("run"),
		"gcp:west=" + f.destinations[0],
	}
	process := f.StartCommand(arguments...)
	f.waitForRestoreWait(3)
	archive.CompleteRehydrations(func(path string) bool { return !strings.HasSuffix(path, "tile4") })
	waiting := f.waitForRestoreWait(1)
	require.Len(t, listVersions(), len(objects)+3)
	require.Len(t, archive.ListRehydrations(), 3)
	f.readOutput(0, "job", "cancel", waiting.ID)
	require.Equal(t, "canceled", f.GetJob(waiting.ID).State)
	process.WaitForResult()
	require.Equal(t, originalVersions, listVersions())
	require.Zero(t, archive.CountPreviousVersions())

	process = f.StartCommand(arguments...)
	f.WaitUntil("the last blob is requested again", func() bool { return len(archive.ListRehydrations()) == 4 })
	archive.CompleteRehydrations(selectAll)
	f.requireWithinCap(f.WaitForJob(process, 0))
	f.requireFiles(objects, true)
	require.Equal(t, originalVersions, listVersions())
	require.Zero(t, archive.CountPreviousVersions())
	require.Len(t, archive.ListRehydrations(), 4)
	for _, key := range archivedKeys {
		_, _, err := source.direct.OpenObject(f.Ctx, "run/"+key)
		require.ErrorContains(t, err, "BlobArchived")
	}
}
