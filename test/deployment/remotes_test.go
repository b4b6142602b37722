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
	require.NoError(t, server.CreateBucket(f.Ctx, "data"))
	f.startCoordinator(0, "--bootstrap", "--config", f.writeFile("remotes.conf", server.FormatRemoteSection("partner")))
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	f.RunJSONCommand(0, "cluster", "credentials", f.JoinPath("keys"), "--client", "ada")

	section := "[partner]\ntype = s3\ncluster_credentials = true\nendpoint = http://" + server.Address
	f.CLI.Flags = []string{
		"--credentials", f.JoinPath("keys/client-ada.pem"), "--server", f.addresses[0],
		"--config", f.writeFile("client.conf", section),
	}
	type event struct{ Kind, Client string }
	job := harness.RequireDocument[struct{ Events []event }](f, 0,
		"cp", "source="+f.JoinPath("source"), "west=partner:data/copy", "--max-cost", "1")
	require.Contains(t, job.Events, event{Kind: "submitted", Client: "ada"})
	require.Contains(t, job.Events, event{Kind: "done"})
	require.NoError(t, bucketserver.CompareCopy(f.Ctx, server.ListEnvironment(), f.JoinPath("source"), "s3://data/copy"))
}

func TestResumedJobPrefersTheCoordinatorsKeyToAnEarlierClients(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.writeFile("source/object", "content")
	server := bucketserver.StartForTest(t, "s3", "west")
	require.NoError(t, server.CreateBucket(f.Ctx, "data"))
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
	flags := []string{"--credentials", f.JoinPath("keys/client.pem"), "--server", f.addresses[0]}
	f.CLI.Flags = slices.Concat(flags,
		[]string{"--config", f.writeFile("client.conf", proxy.FormatRemoteSection("partner", "access_key_id = revoked"))})
	job := f.RunJobCommand(harness.ExitPaused,
		"cp", "source="+f.JoinPath("source"), "west=partner:data/copy", "--max-cost", "1")

	section := "[partner]\ntype = s3\ncluster_credentials = true\nendpoint = http://" + proxy.Address
	f.CLI.Flags = slices.Concat(flags, []string{"--config", f.writeFile("operator.conf", section)})
	f.RunJobCommand(0, "job", "resume", job.ID)
}

func TestSourceHostWithAnotherEndpointPausesTheJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	server := bucketserver.StartForTest(t, "s3", "source")
	require.NoError(t, server.CreateBucket(f.Ctx, "data"))
	source, err := server.OpenBucket(f.Ctx, "data")
	require.NoError(t, err)
	require.NoError(t, source.PutObject(f.Ctx, "run/object", []byte("content"), nil))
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
	job := f.RunJobCommand(harness.ExitPaused,
		"cp", "source=s3://data/run", "west="+f.JoinPath("copy"), "--max-cost", "1")
	require.Contains(t, job.Reason, "StatusCode: 507")

	first.sendSignal(syscall.SIGTERM)
	_ = first.Wait() // The exit status of a signal is no failure.
	startSourceHost(server)
	require.Contains(t, f.RunJobCommand(harness.ExitPaused, "job", "resume", job.ID).Reason, "is not shared")
}
