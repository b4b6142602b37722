package e2e

import (
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// writeRemotes replaces the configuration file, which only the commands know, not the cluster.
func (f *fixture) writeRemotes(sections ...string) {
	path := filepath.Join(filepath.Dir(f.CLI.StateDirectory), "hopcopy.conf")
	require.NoError(f.T, renameio.WriteFile(path, []byte(strings.Join(sections, "\n")), 0o600))
	f.CLI.Flags = []string{"--profile", "testdata/buckets", "--config", path}
}

func (f *fixture) startBucketServer(scheme, region string) (*bucketserver.Server, proxiedBucket) {
	server := bucketserver.StartForTest(f.T, scheme, region)
	require.NoError(f.T, server.CreateBucket(f.Ctx, "data"))
	direct, err := server.OpenBucket(f.Ctx, "data")
	require.NoError(f.T, err)
	return server, proxiedBucket{Proxy: server.StartProxy(f.T), f: f, direct: direct}
}

func (f *fixture) formatRestrictedRemote(server *bucketserver.Server, name, policy string) (section, secret string) {
	keys := server.IssueKeys(f.T, policy)
	return server.FormatRemoteSection(name, "access_key_id = "+*keys.AccessKeyId,
		"secret_access_key = "+*keys.SecretAccessKey, "session_token = "+*keys.SessionToken), *keys.SecretAccessKey
}

func (f *fixture) requireCopyError(expected string, arguments ...string) {
	f.T.Helper()
	result := f.RequireExitCode(2, append([]string{"cp", "--max-cost", "1"}, arguments...)...)
	require.Contains(f.T, result.Stderr, expected)
}

func TestOneJobWritesToTwoS3AccountsAndAContainerSAS(t *testing.T) {
	f := newFixture(t)
	objects := generateObjects()
	for key, content := range objects {
		f.writeSourceFile(key, content)
	}
	first, firstBucket := f.startBucketServer(bucketserver.MinIO, "west")
	second, secondBucket := f.startBucketServer(bucketserver.MinIO, "relay")
	third, thirdBucket := f.startBucketServer("az", "east")
	policy := backend.DescribeLeastGrant("s3://data/inbox/run", first.Address, store.Settings{}, true)
	restricted, secret := f.formatRestrictedRemote(first, "first", policy)
	sasURL := third.IssueSASURL(t, "data", "rwdl")
	f.writeRemotes(strings.Replace(restricted, "region = west", "region = gcp:west", 1),
		second.FormatRemoteSection("second", "role_arn = arn:aws:iam::000000000000:role/partner"),
		"[third]\nregion = east\nsas_url = "+sasURL)
	f.StartCluster()

	job := f.copyLocations(0, sourceRegion+"="+f.source,
		"first:data/inbox/run", "second:data/inbox/run", "az://data@testaccount/inbox/run")
	for _, bucket := range []proxiedBucket{firstBucket, secondBucket, thirdBucket} {
		bucket.requireObjects("inbox/run", objects)
	}
	report := f.RunCommand("job", "report", job.ID, "--format", "jsonl")
	require.Equal(t, 3*len(objects), strings.Count(report.Stdout, `"copied"`), report.Stderr)
	harness.RequireDocument[map[string]any](f, 0, "verify", "--json", "first:data/inbox/run")

	_, signature, _ := strings.Cut(sasURL, "sig=")
	signature, _, _ = strings.Cut(signature, "&")
	contents := map[string]string{"the report": f.RunCommand("job", "report", job.ID, "--json").Stdout}
	require.NoError(t, filepath.WalkDir(f.CLI.StateDirectory, func(path string, entry fs.DirEntry, _ error) error {
		if entry.Type().IsRegular() {
			content, _ := os.ReadFile(path)
			contents[path] = string(content)
		}
		return nil
	}))
	for name, content := range contents {
		for _, secret := range []string{secret, signature, bucketserver.SecretKey} {
			require.False(t, strings.Contains(content, secret), "%s has a credential", name)
		}
	}
}

func TestInsufficientGrantIsRefusedWithTheMissingPermission(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("key", []byte("content"))
	source := sourceRegion + "=" + f.source
	server, bucket := f.startBucketServer(bucketserver.MinIO, "relay")
	bucket.putObjects(map[string][]byte{"key": {1}})
	withholdPermission := func(permission, url string, isWritten bool) {
		policy := backend.DescribeLeastGrant(url, server.Address, store.Settings{}, isWritten)
		if permission == "s3:ListBucket" {
			policy = strings.Replace(policy, `prefix": "`, `prefix": "other/`, 1)
		} else {
			policy = strings.Replace(policy, permission+`"`, `s3:GetObjectTagging"`, 1)
		}
		section, _ := f.formatRestrictedRemote(server, "partner", policy)
		f.writeRemotes(section)
	}
	for _, permission := range []string{
		"s3:ListBucket", "s3:GetObject", "s3:PutObject", "s3:DeleteObject",
		"s3:ListMultipartUploadParts", "s3:AbortMultipartUpload",
	} {
		withholdPermission(permission, "s3://data/copy", true)
		f.requireCopyError("needs "+permission, source, "partner:data/copy")
	}
	withholdPermission("none", "s3://data/copy", true)
	f.requireCopyError("may not delete objects", source, "partner:data/copy", "--delete")
	f.requireCopyError("may not delete objects", source, "partner:data/copy", "--publish-last", "key")
	withholdPermission("s3:GetObject", "s3://data/run", false)
	f.requireCopyError("needs s3:GetObject", "partner:data/run", "gcp:west="+f.destinations[0])
	versions, err := bucket.direct.ListVersions(f.Ctx)
	require.NoError(t, err)
	require.Len(t, versions, 1)

	azure, _ := f.startBucketServer("az", "east")
	for _, letter := range []string{"r", "w", "d", "l"} {
		sasURL := azure.IssueSASURL(t, "data", strings.Replace("rwdl", letter, "", 1))
		f.writeRemotes("[partner]\nregion = east\nsas_url = " + sasURL)
		f.requireCopyError(`permission "`+letter+`"`, source, "partner:")
	}
	f.requireCopyError(`unknown remote "partnr"`, source, "azure:east=partnr:data")
}

func TestQuoteNamesABucketWhoseRegionIsUnconfirmed(t *testing.T) {
	f := newFixture(t)
	f.startProxiedBucket("s3").putObjects(map[string][]byte{"key": []byte("content")})
	container, _ := f.startBucketServer("az", "east")
	f.writeRemotes("[partner]\nregion = east\nsas_url = " + container.IssueSASURL(t, "data", "rwdl"))
	result := f.RequireExitCode(0, "cp", "s3://data/run", "partner:data/run", "--max-cost", "1", "--dry-run")
	require.Regexp(t, `assume that az://\S+ is in azure:east, which its credentials cannot confirm`, result.Stderr)
	require.NotContains(t, result.Stderr, "assume that s3://")
}

func TestRegionOfABucketIsOptional(t *testing.T) {
	f := newFixture(t)
	objects := map[string][]byte{"key": []byte("content")}
	f.startProxiedBucket("s3").putObjects(objects)
	destination := f.startProxiedBucket("gs")
	job := f.copyLocations(0, "s3://data/run", "gs://data/year=2001")
	require.Equal(t, "gcp:west", job.Destinations[0].Region)
	destination.requireObjects("year=2001", objects)
}

func TestJobContinuesWithRenewedCredentials(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("s3")
	objects := generateObjects()
	b.putObjects(objects)
	sharedPath := filepath.Join(t.TempDir(), "credentials")
	f.CLI.Environment = append(f.CLI.Environment,
		"AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_SHARED_CREDENTIALS_FILE="+sharedPath)
	writeKeys := func(keyID string) {
		content := "[default]\naws_secret_access_key = secret\naws_access_key_id = " + keyID
		require.NoError(t, renameio.WriteFile(sharedPath, []byte(content), 0o600))
		f.writeRemotes(b.FormatRemoteSection("partner", "access_key_id = "+keyID))
	}
	var hasExpired atomic.Bool
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.Request.URL.Query().Has("partNumber") {
			hasExpired.Store(true)
		}
		if hasExpired.Load() && strings.Contains(e.Request.Header.Get("Authorization"), "=old/") {
			e.Status = http.StatusBadRequest
			e.Body = []byte("<Error><Code>ExpiredToken</Code></Error>")
		} else {
			e.ForwardRequest()
		}
	})
	writeKeys("old")
	f.StartCluster("--work-store", "s3://data/work")
	process := f.StartCommand("cp", "--json", "--max-cost", "1", "s3://data/run", "partner:data/copy")
	f.WaitUntil("the credentials expire", hasExpired.Load)
	writeKeys("new")
	f.WaitForJob(process, 0)
	b.requireObjects("copy", objects)
}

func TestPublicAndRequesterPaysSourcesNameTheirOption(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("s3")
	b.putObjects(map[string][]byte{"key": []byte("content")})
	for index, test := range []struct{ flag, header, value string }{
		{"--requester-pays", "X-Amz-Request-Payer", "requester"}, {"--anonymous", "Authorization", ""},
	} {
		b.SetHandler(func(e *bucketserver.Exchange) {
			e.Status = http.StatusForbidden
			if e.Request.Header.Get(test.header) == test.value {
				e.ForwardRequest()
			}
		})
		locations := []string{b.formatLocation("run"), "gcp:west=" + f.destinations[index]}
		f.requireCopyError(test.flag, locations...)
		f.copyLocations(0, append(locations, test.flag)...)
		require.FileExists(t, filepath.Join(f.destinations[index], "key"))
		f.CLI.Environment = append(f.CLI.Environment, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=")
	}
}

func TestClassKeyAndTagsApplyToWrittenObjects(t *testing.T) {
	for scheme, test := range map[string]struct{ options, expected string }{
		"s3": {"storage_class = standard_ia\ntags = run=4 2",
			`(?s)Kms-Key-Id: KEY.*Storage-Class: STANDARD_IA.*Tagging: run=4%202`},
		"gs": {"storage_class = nearline", `(?s)kmsKeyName=KEY.*"storageClass":"NEARLINE"`},
		"az": {"storage_class = cool\ntags = run=42", `(?s)Access-Tier: Cool.*Encryption-Scope: KEY.*Tags: run=42`},
	} {
		t.Run(scheme, func(t *testing.T) {
			f := newFixture(t)
			objects := map[string][]byte{"small": {1}, "large": generateObjects()["large"]}
			for key, content := range objects {
				f.writeSourceFile(key, content)
			}
			b := f.startProxiedBucket(scheme)
			f.writeRemotes(b.FormatRemoteSection("partner", test.options, "encryption_key = KEY"))
			expected := regexp.MustCompile(test.expected)
			keyPattern := regexp.MustCompile(`copy(?:/|%2F)(small|large|.hopcopy.{1,3}receipts)`)
			var configuredKeys sync.Map
			b.SetHandler(func(e *bucketserver.Exchange) {
				request, _ := httputil.DumpRequest(e.Request, false)
				request = append(request, e.RequestBody[:min(len(e.RequestBody), 1000)]...)
				if match := keyPattern.FindSubmatch(request); match != nil && expected.Match(request) {
					configuredKeys.Store(string(match[1]), true)
				}
				maps.DeleteFunc(e.Request.Header, func(name string, _ []string) bool {
					return strings.Contains(name, "Encryption") // The local servers have no keys.
				})
				e.ForwardRequest()
			})
			f.copyLocations(0, sourceRegion+"="+f.source, "partner:data/copy")
			b.requireObjects("copy", objects)
			require.Equal(t, map[any]any{"small": true, "large": true}, maps.Collect(configuredKeys.Range))
		})
	}
}

func TestFeesOfABucketsDefaultKeyAreQuotedAndSpent(t *testing.T) {
	const objectCount, keyFeeUSD = 200, 0.03 / 10_000
	f := newFixture(t)
	b := f.startProxiedBucket("s3")
	for index := range objectCount {
		b.putObjects(map[string][]byte{fmt.Sprint(index): {byte(index)}})
	}
	type costs struct {
		SpentUSD     float64 `json:"spent_usd"`
		AdmittedPlan struct {
			CostUSD float64 `json:"cost_usd"`
		} `json:"admitted_plan"`
	}
	plain := harness.RequireDocument[costs](f, 0, "cp", "--json", "--max-cost", "1", "s3://data/run", "s3://data/plain")
	var useCount atomic.Int64
	b.SetHandler(func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		if e.Status/100 == 2 && (e.IsDownload() || e.IsUpload()) {
			e.Header.Set("X-Amz-Server-Side-Encryption", "aws:kms")
			useCount.Add(1)
		}
	})
	encrypted := harness.RequireDocument[costs](f, 0, "cp", "--json", "--max-cost", "1", "s3://data/run",
		"s3://data/encrypted")
	require.InEpsilon(t, 2*objectCount*keyFeeUSD, encrypted.AdmittedPlan.CostUSD-plain.AdmittedPlan.CostUSD, 0.25)
	require.InEpsilon(t, float64(useCount.Load())*keyFeeUSD, encrypted.SpentUSD-plain.SpentUSD, 0.25)
}

func TestOneBucketNameOnTwoEndpointsOfARegion(t *testing.T) {
	f := newFixture(t)
	objects := map[string][]byte{"key": []byte("content")}
	first, firstBucket := f.startBucketServer("s3", "source")
	second, secondBucket := f.startBucketServer("s3", "source")
	f.writeRemotes(first.FormatRemoteSection("first"), second.FormatRemoteSection("second"),
		firstBucket.FormatRemoteSection("alias"))
	f.writeSourceFile("key", objects["key"])
	f.StartCluster()

	f.copyLocations(0, sourceRegion+"="+f.source, "first:data/run", "second:data/run")
	firstBucket.requireObjects("run", objects)
	secondBucket.requireObjects("run", objects)
	f.copyLocations(0, "first:data/run", "second:data/run/again")
	secondBucket.requireObjects("run/again", objects)

	for _, locations := range [][]string{
		{"first:data/run", "alias:data/run/again"},
		{"first:data/run", "alias:data"},
		{sourceRegion + "=" + f.source, "first:data/other", "alias:data/other"},
	} {
		require.Contains(t, f.copyLocations(1, locations...).Reason, "are one server", locations)
	}
	firstBucket.requireObjects("run", objects)
}
