package cloud

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/api/hopcopy/v1/hopcopyv1connect"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

// requireNoSecret looks for the cloud's credentials and for secrets, also inside Base64 text.
func requireNoSecret(t *testing.T, name, text string, secrets ...string) {
	t.Helper()
	for _, secret := range slices.Concat(secrets, fakecloud.Secrets, []string{"PRIVATE KEY", "credentialsPem"}) {
		forms := []string{secret, url.QueryEscape(secret)}
		for offset := range 3 {
			aligned := secret[offset : offset+(len(secret)-offset)/3*3]
			forms = append(forms, base64.StdEncoding.EncodeToString([]byte(aligned)))
		}
		for _, form := range forms {
			require.False(t, strings.Contains(text, form), "%s contains %q", name, form)
		}
	}
}

// readStatusPage returns all that the read token shows about a running job.
func (f *fixture) readStatusPage(jobID string) string {
	page := harness.RequireDocument[struct {
		URLs  []string
		Token string
	}](f, 0, "cluster", "page")
	pageURL, err := url.Parse(page.URLs[0])
	require.NoError(f.T, err)
	authorityPEM, err := os.ReadFile(f.JoinPath(".config/hopcopy/cluster/ca.pem"))
	require.NoError(f.T, err)
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	tlsConfig.RootCAs.AppendCertsFromPEM(authorityPEM)
	transport := &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}
	var content strings.Builder
	for _, call := range []struct{ method, path, body string }{
		{http.MethodGet, pageURL.Path, ""},
		{http.MethodGet, "/metrics", ""},
		{http.MethodPost, hopcopyv1connect.MonitorServiceGetOverviewProcedure, "{}"},
		{http.MethodPost, hopcopyv1connect.JobServiceGetClusterProcedure, "{}"},
		{http.MethodPost, hopcopyv1connect.JobServiceListJobsProcedure, "{}"},
		{http.MethodPost, hopcopyv1connect.JobServiceGetJobProcedure, fmt.Sprintf(`{"id": %q}`, jobID)},
	} {
		request, err := http.NewRequestWithContext(f.Ctx, call.method, "https://"+pageURL.Host+call.path,
			strings.NewReader(call.body))
		require.NoError(f.T, err)
		request.Header = http.Header{"Authorization": {"Bearer " + page.Token}, "Content-Type": {"application/json"}}
		response, err := transport.RoundTrip(request)
		require.NoError(f.T, err)
		require.Equal(f.T, http.StatusOK, response.StatusCode, call.path)
		require.NoError(f.T, errors.Join(response.Write(&content), response.Body.Close()))
	}
	return content.String()
}

// readVMDisks returns the files of the running VMs by VM name and path, except the executable.
func (f *fixture) readVMDisks() map[string]string {
	contents := map[string]string{}
	vms := f.listCoordinators()[1:] // The standby is no node.
	for _, node := range harness.RequireDocument[struct{ Nodes []harness.Node }](f, 0, "cluster", "status").Nodes {
		var vm fakecloud.VM
		switch {
		case node.Leader:
			vm = f.findVM(sourceRegion, "coordinator-")
		case node.BytesSent > 0:
			vm = f.findVM(node.Region, node.ID)
		default:
			continue // It may not have booted.
		}
		vms = append(vms, vm)
	}
	for _, vm := range vms {
		disk := vm.OpenDisk()
		require.NoError(f.T, fs.WalkDir(disk, ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && strings.TrimSuffix(entry.Name(), ".gz") != "hopcopy" {
				content, _ := fs.ReadFile(disk, name) // etcd deletes its temporary files.
				contents[vm.Name+":"+name] = string(bytes.TrimRight(content, "\x00"))
			}
			return err
		}))
	}
	return contents
}

// readRecords returns what outlives a job: the work store, and each VM's user data and log.
func (f *fixture) readRecords(initialized initDocument) map[string]string {
	workStore := strings.TrimPrefix(initialized.WorkStores[0], sourceRegion+"=")
	contents := map[string]string{"the work store": f.runRclone("cat", bucketserver.FormatRemote(workStore))}
	for _, vm := range f.cloud.ListVMs() {
		log, _ := os.ReadFile(vm.LogPath) // A VM that is deleted before it boots has none.
		contents["the log of "+vm.Name] = string(log)
		contents["the user data of "+vm.Name] = vm.BootScript
	}
	return contents
}

func TestJobWithPartnersCredentialsExposesNone(t *testing.T) {
	t.Parallel()
	// The completion markers wait for the scan, so that it finds every VM running with its credentials.
	var isFinishing atomic.Bool
	scanCtx, endScan := context.WithCancel(t.Context())
	defer endScan()
	f := newFixture(t, fakecloud.Config{ObserveStoreRequest: func(request *http.Request) {
		if request.Method != http.MethodGet && request.ContentLength > 0 && path.Base(request.URL.Path) == "complete.json" {
			isFinishing.Store(true)
			<-scanCtx.Done()
		}
	}}, 2*units.MB)
	first := f.cloud.StartStore(bucketserver.MinIO, "eu-west-1")
	second := f.cloud.StartStore(bucketserver.MinIO, "us-west-2")
	third := f.cloud.StartStore("az", "westeurope")
	for _, server := range []*bucketserver.Server{first, second, third} {
		require.NoError(t, server.CreateBucket(f.Ctx, "data"))
	}
	keys := first.IssueKeys(t, backend.DescribeLeastGrant("s3://data/run42", first.Address, store.Settings{}, true))
	sasURL, err := url.Parse(third.IssueSASURL(t, "data", "rwdl"))
	require.NoError(t, err)
	initialized := f.runInit(
		first.FormatRemoteSection("first", "access_key_id = "+*keys.AccessKeyId,
			"secret_access_key = "+*keys.SecretAccessKey, "session_token = "+*keys.SessionToken) +
			second.FormatRemoteSection("second", "role_arn = arn:aws:iam::000000000000:role/partner") +
			"[third]\nregion = westeurope\nsas_url = " + sasURL.String())

	jobID := f.RunJobCommand(0,
		f.buildCopyArguments("first:data/run42", "second:data/run42", "az://data@testaccount/run42", "--detach")...).ID
	f.WaitUntil("the job writes a completion marker", isFinishing.Load)
	contents := f.readVMDisks()
	require.True(t, slices.ContainsFunc(slices.Collect(maps.Keys(contents)), func(name string) bool {
		return path.Ext(name) == ".wal" && strings.Contains(contents[name], jobID)
	}), "the scan covers etcd")
	contents["the status page"] = f.readStatusPage(jobID)
	require.Contains(t, contents["the status page"], "data/run42")
	endScan()

	result := f.RunCommand("job", "wait", jobID, "--json")
	job, err := harness.DecodeResult[harness.Job](result, 0)
	require.NoError(t, err)
	f.requireDone(job)
	for _, server := range []*bucketserver.Server{first, second, third} {
		require.NoError(t,
			bucketserver.CompareCopy(f.Ctx, server.ListEnvironment(), f.JoinPath("data"), server.Scheme+"://data/run42"))
	}
	contents["the output"] = result.Stdout + result.Stderr
	contents["the report"] = f.RunCommand("job", "report", jobID, "--format", "jsonl").Stdout
	require.EqualValues(t, 3*job.ObjectsTotal, strings.Count(contents["the report"], `"copied"`))
	maps.Copy(contents, f.readRecords(initialized))
	for name, content := range contents {
		requireNoSecret(t, name, content, *keys.SecretAccessKey, *keys.SessionToken, sasURL.Query().Get("sig"))
	}
}
