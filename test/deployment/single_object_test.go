package deployment

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestSourceIsASingleFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	sourcePath := f.writeFile("source/object", "content")
	f.writeFile("source/sibling", "other content")
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)

	fetchDocument[harness.Job](f, 0, "cp", "source="+sourcePath, "west="+f.joinPath("west"), "--max-cost", "1")
	content, err := os.ReadFile(f.joinPath("west/object"))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoFileExists(t, f.joinPath("west/sibling"))
}

func TestSourceIsAFileThatOnlyTheGatewaysSee(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("west")
	f.waitForIdleHosts(1)
	job := fetchDocument[harness.Job](f, 0,
		"cp", "source="+f.joinPath("source/object"), "west="+f.joinPath("west"), "--max-cost", "1", "--detach")
	f.writeFile("source/object", "content")
	f.writeFile("source/sibling", "other content")
	f.startHosts("source")

	fetchDocument[harness.Job](f, 0, "job", "wait", job.ID)
	content, err := os.ReadFile(f.joinPath("west/object"))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoFileExists(t, f.joinPath("west/sibling"))
}

func TestSourceIsAnObjectThatOnlyTheGatewaysMayRead(t *testing.T) {
	t.Parallel()
	bucketserver.SkipWithoutRclone(t)
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	server := bucketserver.StartForTest(t, "s3", "source")
	require.NoError(t, server.CreateBucket(f.ctx, "data"))
	f.writeFile("upload/object", "content")
	f.writeFile("upload/object-sibling", "other content")
	f.startCoordinator(0, "--bootstrap", "--config", f.writeFile("remotes.conf", server.FormatRemoteSection("lab")))
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	section := "[lab]\ntype = s3\ncluster_credentials = true\nendpoint = http://" + server.Address
	f.cli.Flags = []string{
		"--credentials", f.joinPath("keys/client.pem"), "--server", f.addresses[0],
		"--config", f.writeFile("client.conf", section),
	}
	fetchDocument[harness.Job](f, 0, "cp", "west="+f.joinPath("upload"), "source=lab:data/run", "--max-cost", "1")

	arguments := []string{"cp", "source=lab:data/run/object", "west=" + f.joinPath("west"), "--max-cost", "1"}
	require.Contains(t, fetchDocument[harness.Job](f, 2, append(arguments, "--exclude", "*.tmp")...).Reason, "one object")
	require.EqualValues(t, 1, fetchDocument[harness.Job](f, 0, append(arguments, "--dry-run")...).ObjectsTotal)
	fetchDocument[harness.Job](f, 0, arguments...)
	content, err := os.ReadFile(f.joinPath("west/object"))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoFileExists(t, f.joinPath("west/object-sibling"))
}
