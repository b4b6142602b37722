package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/harness"
)

// writeFinishedJob writes the spend limit record of a job that copied 1 TB for $90.
func (f *fixture) writeFinishedJob(workStorePath string, submitTime time.Time) {
	job := &hopcopyv1.Job{
		Id: "job-old", State: hopcopyv1.JobState_JOB_STATE_DONE, SubmitTime: timestamppb.New(submitTime),
		ElapsedSeconds: 800, BytesTotal: int64(units.TB), MaxCostNanodollars: int64(100 * units.Dollar),
		Destinations: []*hopcopyv1.DestinationProgress{{BytesNeeded: int64(units.TB), BytesVerified: int64(units.TB)}},
		Spec: &hopcopyv1.JobSpec{
			Source:       &hopcopyv1.Location{Region: "aws:us-east-1", Url: f.source},
			Destinations: []*hopcopyv1.Location{{Region: "gcp:europe-west1", Url: f.destinations[0]}},
		},
	}
	limitRecord := &wire.SpendLimitRecord{Sequence: 1, Amount: int64(90 * units.Dollar), Job: job}
	work, err := backend.Open(f.Ctx, workStorePath, store.Options{})
	require.NoError(f.T, err)
	defer work.Close()
	content := storage.EncodeRecord(&wire.Record{Kind: &wire.Record_LimitRecord{LimitRecord: limitRecord}})
	require.NoError(f.T, work.WriteMetadata(f.Ctx, "marks/job-old/0000000000000001", content))
}

func TestPageOfARemoteClusterShowsAJobThatIsWeeksOld(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	root := t.TempDir()
	submitTime := time.Now().AddDate(0, 0, -45)
	f.writeFinishedJob(filepath.Join(root, "work"), submitTime)
	server := "HOPCOPY_SERVER=" + harness.ChooseAddresses(1)[0]
	buildCommand := func(arguments ...string) *exec.Cmd {
		command := exec.Command(binaryPath, arguments...)
		command.Dir = root
		command.Env = append(os.Environ(), server, "HOPCOPY_CREDENTIALS=keys/client.pem")
		return command
	}
	runCommand := func(arguments ...string) string {
		output, err := buildCommand(arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	runCommand("cluster", "credentials", "keys")
	runCommand("work-store", "init", "work")
	coordinator := buildCommand("coordinator", "--credentials", "keys/authority.pem", "--state-dir", "state",
		"--work-store", filepath.Join(root, "work"), "--bootstrap")
	require.NoError(t, coordinator.Start())
	t.Cleanup(func() {
		require.NoError(t, coordinator.Process.Kill())
		require.Error(t, coordinator.Wait())
	})
	b.openURL(runCommand("cluster", "page"))
	b.waitForText("#archived", "30 days")
	b.waitForText("#jobs", submitTime.Format("Jan 2, 2006"))
	b.waitForText("#figures", `1 TB copied.*Average rate10 Gbps.*Spent\$90.00`)
	require.Regexp(t, hopcopyv1.FormatMonth(submitTime.Add(800*time.Second))+` +1 +\$90.00`,
		runCommand("cluster", "spend"))
	output, _ := buildCommand("job", "report", "job-old").CombinedOutput()
	require.Contains(t, string(output), "--destination LOCATION")
}

func TestPageStatesOneCapThatWorksAfterARefusal(t *testing.T) {
	f := newFixture(t)
	b := f.startBrowser()
	f.StartCluster()
	f.generateSource(10*units.MB, 100)
	f.runCopy(3, "--max-cost", "0.000001")
	b.openURL(f.getPageURL())
	b.waitForText("#next-step", "sufficient --max-cost")
	amounts := regexp.MustCompile(`\$([\d.]+) would be accepted`).FindAllStringSubmatch(b.listTexts("main")[0], -1)
	require.Len(t, amounts, 1)
	f.requireDone(f.runCopy(0, "--max-cost", amounts[0][1]))
}
