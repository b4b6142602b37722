package deployment

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestHostsGetTheRemoteOfTheCoordinatorAndEventsNameTheClient(t *testing.T) {
	t.Parallel()
	bucketserver.SkipWithoutRclone(t)
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.writeFile("source/object", "content")
	server := bucketserver.StartForTest(t, "s3", "west")
	require.NoError(t, server.CreateBucket(f.ctx, "data"))
	f.startCoordinator(0, "--bootstrap", "--config", f.writeFile("remotes.conf", server.FormatRemoteSection("partner")))
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	fetchDocument[any](f, 0, "cluster", "credentials", f.joinPath("keys"), "--client", "ada")

	section := "[partner]\ntype = s3\ncluster_credentials = true\nendpoint = http://" + server.Address
	f.cli.Flags = []string{
		"--credentials", f.joinPath("keys/client-ada.pem"), "--server", f.addresses[0],
		"--config", f.writeFile("client.conf", section),
	}
	type event struct{ Kind, Client string }
	job := fetchDocument[struct{ Events []event }](f, 0,
		"cp", "source="+f.joinPath("source"), "west=partner:data/copy", "--max-cost", "1")
	require.Contains(t, job.Events, event{Kind: "submitted", Client: "ada"})
	require.Contains(t, job.Events, event{Kind: "done"})
	require.NoError(t, bucketserver.CompareCopy(f.ctx, server.ListEnvironment(), f.joinPath("source"), "s3://data/copy"))
}

func TestResumedJobPrefersTheCoordinatorsKeyToAnEarlierClients(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.writeFile("source/object", "content")
	server := bucketserver.StartForTest(t, "s3", "west")
	require.NoError(t, server.CreateBucket(f.ctx, "data"))
	proxy := server.StartProxy(t)
	proxy.SetHandler(func(e *bucketserver.Exchange) {
		isRevoked := strings.Contains(e.Request.Header.Get("Authorization"), "=revoked/")
		if isRevoked && strings.Contains(e.Request.URL.String(), "owner.json") { // The access check of cp passes.
			e.Status = http.StatusForbidden
		} else {
			e.ForwardRequest()
		}
	})
	f.startCoordinator(0, "--bootstrap", "--config", f.writeFile("remotes.conf", proxy.FormatRemoteSection("partner")))
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	flags := []string{"--credentials", f.joinPath("keys/client.pem"), "--server", f.addresses[0]}
	f.cli.Flags = slices.Concat(flags,
		[]string{"--config", f.writeFile("client.conf", proxy.FormatRemoteSection("partner", "access_key_id = revoked"))})
	job := fetchDocument[harness.Job](f, harness.ExitPaused,
		"cp", "source="+f.joinPath("source"), "west=partner:data/copy", "--max-cost", "1")

	section := "[partner]\ntype = s3\ncluster_credentials = true\nendpoint = http://" + proxy.Address
	f.cli.Flags = slices.Concat(flags, []string{"--config", f.writeFile("operator.conf", section)})
	fetchDocument[harness.Job](f, 0, "job", "resume", job.ID)
}

func TestSourceHostWithAnotherEndpointPausesTheJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	server := bucketserver.StartForTest(t, "s3", "source")
	require.NoError(t, server.CreateBucket(f.ctx, "data"))
	source, err := server.OpenBucket(f.ctx, "data")
	require.NoError(t, err)
	require.NoError(t, source.PutObject(f.ctx, "run/object", []byte("content"), nil))
	failing := server.StartProxy(t)
	failing.SetHandler(func(e *bucketserver.Exchange) {
		if e.ForwardRequest(); e.IsDownload() {
			e.Status, e.Body = http.StatusInsufficientStorage, nil
		}
	})
	startSourceHost := func(endpoint *bucketserver.Server) machine {
		return f.startMachine(slices.Concat([]string{"env"}, endpoint.ListEnvironment(), f.buildHostArguments("source"))...)
	}
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("west")
	first := startSourceHost(&failing.Server)
	f.waitForIdleHosts(2)
	job := fetchDocument[harness.Job](f, harness.ExitPaused,
		"cp", "source=s3://data/run", "west="+f.joinPath("copy"), "--max-cost", "1")
	require.Contains(t, job.Reason, "StatusCode: 507")

	first.sendSignal(syscall.SIGTERM)
	_ = first.Wait() // The exit status of a signal is no failure.
	startSourceHost(server)
	require.Contains(t, fetchDocument[harness.Job](f, harness.ExitPaused, "job", "resume", job.ID).Reason, "is not shared")
}
