package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestJobDoesNotUseTheAccountOfARunningCluster(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("key", []byte("content"))
	intended := f.startProxiedBucket("az")
	other := f.startProxiedBucket("az")
	f.writeRemotes(intended.FormatRemoteSection("partner"))
	f.StartCluster()
	clusterEnvironment := f.CLI.Environment
	f.CLI.Environment = slices.Concat(clusterEnvironment, intended.ListEnvironment())
	job := f.copyLocations(harness.ExitPaused, sourceRegion+"="+f.source, intended.formatLocation("copy"))
	require.Contains(t, job.Reason, intended.Address)

	f.CLI.Environment = clusterEnvironment
	f.copyLocations(0, sourceRegion+"="+f.source, "partner:data/named")
	intended.requireObjects("named", map[string][]byte{"key": []byte("content")})
	versions, err := other.direct.ListVersions(f.Ctx)
	require.NoError(t, err)
	require.Empty(t, versions)
}

func TestTokenInAURLIsRejectedAndNotPrinted(t *testing.T) {
	f := newFixture(t)
	const url = "az://data/x?se=2030&sig=SECRET"
	for _, arguments := range [][]string{
		{"cp", sourceRegion + "=" + f.source, "azure:east=" + url, "--max-cost", "1"},
		{"cp", sourceRegion + "=" + f.source, url, "--max-cost", "1", "--json"},
		{"verify", url},
	} {
		result := f.RequireExitCode(2, arguments...)
		require.NotContains(t, result.Stdout+result.Stderr, "SECRET")
		require.Contains(t, result.Stdout+result.Stderr, "AZURE_STORAGE_SAS_TOKEN")
	}
}

func TestBucketOutageIsNotInvalidInput(t *testing.T) {
	f := newFixture(t)
	source := f.startProxiedBucket("s3")
	source.SetHandler(func(e *bucketserver.Exchange) { e.Status = http.StatusServiceUnavailable })
	result := f.RequireExitCode(1, "cp", source.formatLocation("run"), "gcp:west="+f.destinations[0], "--max-cost", "1")
	require.Contains(t, result.Stderr, "temporarily")
}

func TestReadOutagePausesTheJobWithItsCause(t *testing.T) {
	f := newFixture(t)
	source := f.startProxiedBucket("s3")
	source.putObjects(generateObjects())
	source.SetHandler(func(e *bucketserver.Exchange) {
		e.Status = http.StatusInternalServerError
		if !e.IsDownload() {
			e.ForwardRequest()
		}
	})
	job := f.copyLocations(harness.ExitPaused, source.formatLocation("run"), "gcp:west="+f.destinations[0],
		"--retry-for", "1s")
	require.Contains(t, job.Reason, "StatusCode: 500")
}

// waitForNextSecond lets a later write get another modification time.
func (f *fixture) waitForNextSecond() {
	startSecond := time.Now().Unix()
	f.WaitUntil("the next second starts", func() bool { return time.Now().Add(-f.PollInterval).Unix() > startSecond })
}

var etagPattern = regexp.MustCompile(`<ETag>.*?</ETag>`)

func TestEditOfTheSameSizeIsCopiedWithoutAUsableETag(t *testing.T) {
	t.Parallel()
	for name, etag := range map[string]string{"empty": "", "constant": `"0123456789abcdef0123456789abcdef"`} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			source := f.startProxiedBucket("s3")
			source.SetHandler(func(e *bucketserver.Exchange) {
				e.Request.Header.Del("If-Match")
				e.Request.Header.Del("X-Amz-Checksum-Mode")
				e.ForwardRequest()
				e.Header.Set("ETag", etag)
				e.Body = etagPattern.ReplaceAll(e.Body, []byte("<ETag>"+etag+"</ETag>"))
			})
			for _, content := range []string{"first", "other"} {
				// The second object shows that the ETags are no MD5s.
				source.putObjects(map[string][]byte{"key": []byte(content), "second": []byte(content)})
				f.waitForNextSecond()
				job := harness.RequireDocument[map[string]any](f, 0,
					"cp", "--json", "--max-cost", "1", source.formatLocation("run"), "gcp:west="+f.destinations[0])
				copied, err := os.ReadFile(filepath.Join(f.destinations[0], "key"))
				require.NoError(t, err)
				require.Equal(t, content, string(copied))
				assert.EqualValues(t, 2, job["objects_without_provider_checksum"])
			}
		})
	}
}

func TestChangeOfOnlyTheMetadataIsCopied(t *testing.T) {
	f := newFixture(t)
	source := f.startProxiedBucket("s3")
	destination := f.startProxiedBucket("az")
	var writtenConsents []string
	var mutex sync.Mutex
	destination.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		if e.Status == http.StatusCreated && strings.HasSuffix(e.Request.URL.Path, "/key") {
			mutex.Lock()
			defer mutex.Unlock()
			writtenConsents = append(writtenConsents, e.Request.Header.Get("X-Ms-Meta-Consent"))
		}
	})
	f.StartCluster()
	for _, consent := range []string{"given", "withdrawn", "withdrawn"} {
		require.NoError(t, source.direct.PutObject(f.Ctx, "run/key", []byte("content"),
			map[string]string{"consent": consent}))
		f.waitForNextSecond()
		f.copyLocations(0, source.formatLocation("run"), destination.formatLocation("copy"))
	}
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, []string{"given", "withdrawn"}, writtenConsents, "an identical upload is not sent again")
}

var contentsPattern = regexp.MustCompile(`<Contents>.*?<Key>(.*?)</Key>.*?</Contents>`)

// listInDirectoryOrder answers a listing in pages of 3, as a server does that walks a file system.
func listInDirectoryOrder(e *bucketserver.Exchange) {
	if !e.IsListing() {
		e.ForwardRequest()
		return
	}
	query := e.Request.URL.Query()
	start, _ := strconv.Atoi(query.Get("continuation-token"))
	query.Del("continuation-token")
	query.Del("encoding-type")
	e.Request.URL.RawQuery = query.Encode()
	e.ForwardRequest()
	entries := contentsPattern.FindAllStringSubmatch(string(e.Body), -1)
	slices.SortFunc(entries, func(a, b []string) int {
		return slices.Compare(strings.Split(a[1], "/"), strings.Split(b[1], "/"))
	})
	end := min(start+3, len(entries))
	e.Body = fmt.Appendf(nil, "<ListBucketResult><IsTruncated>%t</IsTruncated>", end < len(entries))
	if end < len(entries) {
		e.Body = fmt.Appendf(e.Body, "<NextContinuationToken>%d</NextContinuationToken>", end)
	}
	for _, entry := range entries[min(start, end):end] {
		e.Body = append(e.Body, entry[0]...)
	}
	e.Body = append(e.Body, "</ListBucketResult>"...)
}

func TestBucketThatListsInDirectoryOrderIsCopied(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("s3")
	b.SetHandler(listInDirectoryOrder)
	objects := map[string][]byte{}
	for _, key := range []string{"S0/a", "S0/b", "S0/c", "S0/reads.bam", "S0.md5", "S1/reads.bam", "S1-old/x"} {
		objects[key] = []byte(key)
	}
	b.putObjects(objects)
	for range 2 {
		job := f.copyLocations(0, b.formatLocation("run"), b.formatLocation("copy"))
		require.EqualValues(t, len(objects), job.ObjectsTotal)
		b.requireObjects("copy", objects)
	}
	harness.RequireDocument[map[string]any](f, 0, "verify", "--json", "s3://data/copy")
}

func TestRetrievalFeeIsQuotedAndSpent(t *testing.T) {
	f := newFixture(t)
	source := f.startProxiedBucket("gs")
	source.putObjects(map[string][]byte{"key": make([]byte, 40_000_000)})
	type costs struct {
		SpentUSD     float64 `json:"spent_usd"`
		AdmittedPlan struct {
			CostUSD float64 `json:"cost_usd"`
		} `json:"admitted_plan"`
	}
	destination := f.startProxiedBucket("az")
	copyTo := func(prefix string) costs {
		return harness.RequireDocument[costs](f, 0,
			"cp", "--json", "--max-cost", "1", source.formatLocation("run"), destination.formatLocation(prefix))
	}
	standard := copyTo("standard")
	source.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		if e.IsListing() {
			e.Body = bytes.ReplaceAll(e.Body, []byte(`"STANDARD"`), []byte(`"ARCHIVE"`))
		}
	})
	archived := copyTo("archived")
	const expectedFee = 0.04*0.05 + 5*0.00005 // 0.04 GB in 5 reads.
	require.InDelta(t, expectedFee, archived.AdmittedPlan.CostUSD-standard.AdmittedPlan.CostUSD, 0.0005)
	require.InDelta(t, expectedFee, archived.SpentUSD-standard.SpentUSD, 0.0005)
}

func TestCanceledJobPaysForTheSoftDeleteOfItsPartsWithinItsCap(t *testing.T) {
	const stagedGB, maxCostUSD, usdPerGBMonth, secondsPerMonth = 2 * (8 << 20) / 1e9, 0.1, 0.035, 730 * 3600
	// These retentions make the fee far larger than the job's other spend.
	for _, monthCount := range []int{100, 1000} {
		t.Run(fmt.Sprint(monthCount), func(t *testing.T) {
			f := newFixture(t)
			destination := f.startProxiedBucket("gs")
			var isStaged atomic.Bool
			destination.SetHandler(func(e *bucketserver.Exchange) {
				if strings.HasSuffix(e.Request.URL.Path, "/large/compose") {
					isStaged.Store(true)
					e.Status = http.StatusServiceUnavailable
					return
				}
				e.ForwardRequest()
				if strings.HasSuffix(e.Request.URL.Path, "/b/data") {
					e.Body = fmt.Appendf(nil, `{"softDeletePolicy": {"retentionDurationSeconds": "%d"}}`,
						monthCount*secondsPerMonth)
				}
			})
			f.writeSourceFile("large", make([]byte, 2*(8<<20)))
			f.StartCluster()
			job := f.copyLocations(0, sourceRegion+"="+f.source, destination.formatLocation("run"),
				"--detach", "--max-cost", harness.FormatNumber(maxCostUSD))
			f.WaitUntil("both parts are staged", isStaged.Load)
			job = f.RunJobCommand(0, "job", "cancel", job.ID)
			require.Equal(t, "canceled", job.State)
			require.LessOrEqual(t, job.SpentUSD, maxCostUSD)
			if fee := stagedGB * usdPerGBMonth * float64(monthCount); fee < maxCostUSD {
				require.GreaterOrEqual(t, job.SpentUSD, fee)
				require.NotContains(t, job.Reason, "may remain")
			} else {
				require.Contains(t, job.Reason, "may remain")
			}
		})
	}
}

func TestChecksumListVouchesForTheBytesSent(t *testing.T) {
	f := newFixture(t)
	source := f.startProxiedBucket("az")
	destination := f.startProxiedBucket("gs")
	content := make([]byte, 5<<20) // Azure computes no checksum for this size.
	source.putObjects(map[string][]byte{"key": content})
	var isChecked atomic.Bool
	source.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		if len(e.Body) == len(content) && isChecked.Swap(true) { // The first read is that of the check.
			e.Body[0] ^= 1
		}
	})
	listPath := f.writeSourceFile("SHA256SUMS", fmt.Appendf(nil, "%x  key\n", sha256.Sum256(content)))
	job := f.copyLocations(1, source.formatLocation("run"), destination.formatLocation("copy"), "--checksums", listPath)
	require.Contains(t, job.Reason, "different content")
	_, _, err := destination.direct.OpenObject(f.Ctx, "copy/key")
	require.True(t, bucketserver.IsObjectAbsent(err), err)
}
