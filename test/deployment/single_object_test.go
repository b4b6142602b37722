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

	f.RunJobCommand(0, "cp", "source="+sourcePath, "west="+f.JoinPath("west"), "--max-cost", "1")
	content, err := os.ReadFile(f.JoinPath("west/object"))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoFileExists(t, f.JoinPath("west/sibling"))
}

func TestSourceIsAFileThatOnlyTheGatewaysSee(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("west")
	f.waitForIdleHosts(1)
	job := f.RunJobCommand(0,
		"cp", "source="+f.JoinPath("source/object"), "west="+f.JoinPath("west"), "--max-cost", "1", "--detach")
	f.writeFile("source/object", "content")
	f.writeFile("source/sibling", "other content")
	f.startHosts("source")

	f.RunJobCommand(0, "job", "wait", job.ID)
	content, err := os.ReadFile(f.JoinPath("west/object"))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoFileExists(t, f.JoinPath("west/sibling"))
}

func TestSourceIsAnObjectThatOnlyTheGatewaysMayRead(t *testing.T) {
	t.Parallel()
	bucketserver.SkipWithoutRclone(t)
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	server := bucketserver.StartForTest(t, "s3", "source")
	require.NoError(t, server.CreateBucket(f.Ctx, "data"))
	f.writeFile("upload/object", "content")
	f.writeFile("upload/object-sibling", "other content")
	f.startCoordinator(0, "--bootstrap", "--config", f.writeFile("remotes.conf", server.FormatRemoteSection("lab")))
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	section := "[lab]\ntype = s3\ncluster_credentials = true\nendpoint = http://" + server.Address
	f.CLI.Flags = []string{
		"--credentials", f.JoinPath("keys/client.pem"), "--server", f.addresses[0],
		"--config", f.writeFile("client.conf", section),
	}
	f.RunJobCommand(0, "cp", "west="+f.JoinPath("upload"), "source=lab:data/run", "--max-cost", "1")

	arguments := []string{"cp", "source=lab:data/run/object", "west=" + f.JoinPath("west"), "--max-cost", "1"}
	require.Contains(t, f.RunJobCommand(2, append(arguments, "--exclude", "*.tmp")...).Reason, "one object")
	require.EqualValues(t, 1, f.RunJobCommand(0, append(arguments, "--dry-run")...).ObjectsTotal)
	f.RunJobCommand(0, arguments...)
	content, err := os.ReadFile(f.JoinPath("west/object"))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoFileExists(t, f.JoinPath("west/object-sibling"))
}
