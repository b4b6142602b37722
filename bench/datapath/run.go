package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	rcloneName = "rclone"
	// startDuration covers the time for which a new coordinator waits for its hosts.
	startDuration = 4 * time.Second
)

// A copyRun is one copy by one tool, on processes of its own.
type copyRun struct {
	dataset
	tool, storeBinary, scheme string
	isVerbose                 bool

	directory, reportAddress string
	environment              []string
	// processIDs is keyed by role.
	processIDs map[string]int
	processes  *sync.WaitGroup
}

// storeReport is the part of a Report of tlsbuckets that a run needs.
type storeReport struct {
	PresentObjects, CorruptObjects, RewrittenObjects, EarlyMarkers, OpenUploads int64
	PresentBytes, ReceivedBytes, Connections                                    int64
	// Requests is keyed by an operation, which "data" or "metadata" may follow.
	Requests map[string]int
}

// countBilledWrites counts the requests that S3 bills as writes, which include listings.
func (r storeReport) countBilledWrites() (writeCount int) {
	for kind, count := range r.Requests {
		operation, _, _ := strings.Cut(kind, " ")
		if !slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodDelete}, operation) {
			writeCount += count
		}
	}
	return writeCount
}

func (r *copyRun) formatBucketName(role string) string {
	return fmt.Sprintf("%s-%d-%d", role, r.objectCount, r.objectBytes)
}

func (r *copyRun) fetchReport() (storeReport, error) {
	return r.fetchBucketReport(r.formatBucketName("copy"))
}

func (r *copyRun) fetchBucketReport(bucketName string) (report storeReport, _ error) {
	response, err := http.Get("http://" + r.reportAddress + "/" + bucketName)
	if err != nil {
		return report, err
	}
	defer response.Body.Close()
	return report, json.NewDecoder(response.Body).Decode(&report)
}

func (r *copyRun) buildCommand(ctx context.Context, role string, arguments ...string) *exec.Cmd {
	for field := range strings.FieldsSeq(*coreLists) {
		if cores, isListed := strings.CutPrefix(field, role+"="); isListed {
			arguments = slices.Concat([]string{"taskset", "-c", cores}, arguments)
		}
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Env = r.directory, r.environment
	return command
}

// startServer starts a process that ends with ctx.
func (r *copyRun) startServer(ctx context.Context, role string, arguments ...string) error {
	command := r.buildCommand(ctx, role, arguments...)
	if role == "store" {
		command.Stdout = os.Stdout
	}
	if err := command.Start(); err != nil {
		return err
	}
	r.processIDs[role] = command.Process.Pid
	r.processes.Go(func() { _ = command.Wait() }) // A server that exits early fails the copy.
	return nil
}

func (r *copyRun) startStore(ctx context.Context) error {
	addresses := harness.ChooseAddresses(5)
	r.reportAddress = addresses[0]
	r.environment = append([]string{
		"PATH=" + os.Getenv("PATH"),
		"HOME=" + r.directory,
		"SSL_CERT_FILE=" + filepath.Join(r.directory, "store.pem"),
		"AWS_ENDPOINT_URL=https://" + addresses[1],
		"AWS_ACCESS_KEY_ID=test",
		"AWS_SECRET_ACCESS_KEY=test",
		"AWS_REGION=us-east-1",
		"STORAGE_EMULATOR_HOST=https://" + addresses[2],
		// With ".blob." in its endpoint, the server gets Azure's checksums. The region prevents a lookup of the account.
		"AZURE_STORAGE_CONNECTION_STRING=AccountName=bench;AccountKey=dGVzdA==;BlobEndpoint=https://" + addresses[3] +
			"/bench.blob.test",
		"AZURE_STORAGE_REGION=destination",
		"HOPCOPY_SERVER=" + addresses[4],
		"RCLONE_S3_ENDPOINT=https://" + addresses[1],
	}, harness.IsolatingEnvironment...)
	err := r.startServer(ctx, "store", append([]string{
		r.storeBinary, "-latency", latency.String(), "-stream-rate", harness.FormatNumber(*streamRate),
		"-throttled-share", harness.FormatNumber(*throttledShare), "-stalled-share", harness.FormatNumber(*stalledShare),
		fmt.Sprint("-trace-requests=", *isTraced),
	}, addresses[:4]...)...)
	startCtx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err == nil && !concurrent.PollUntil(startCtx, sampleInterval, func() bool {
		_, err := r.fetchReport()
		return err == nil
	}) {
		err = errors.New("tlsbuckets does not answer")
	}
	return err
}

// startCluster starts a coordinator and one pool host per role.
func (r *copyRun) startCluster(ctx context.Context) error {
	roles := []string{"source", "destination"}
	if *hasRelay {
		roles = append(roles, "relay")
	}
	rate := units.Gbps(*vmGbps)
	network := profiletest.Mesh{
		Names:  roles,
		Region: profile.Region{MaxVMs: 1, VMEgress: rate, VMIngress: rate, VMPrice: 1.5},
		Link:   profile.Link{RatePerVM: rate, Price: 0.05, RTT: time.Millisecond},
		EditLink: func(link *profile.Link) {
			if *hasRelay && link.Src != "relay" && link.Dst != "relay" {
				link.RatePerVM = 0
			}
		},
	}.BuildProfile()
	if err := network.Save(r.directory); err != nil {
		return err
	}
	arguments := []string{r.tool, "cluster", "credentials", "keys", "--profile", "."}
	for _, role := range roles {
		arguments = append(arguments, "--region", role)
	}
	if output, err := r.buildCommand(ctx, "client", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("create credentials: %w: %s", err, output)
	}
	err := r.startServer(ctx, "coordinator", r.tool, "coordinator", "--credentials", "keys/authority.pem", "--bootstrap",
		"--profile", ".", "--state-dir", "state", "--work-store", "s3://work/cluster")
	for index, address := range harness.ChooseAddresses(len(roles)) {
		err = errors.Join(err, r.startServer(ctx, roles[index], r.tool, "gateway",
			"--credentials", "keys/join-"+roles[index]+".pem", "--listen", address))
	}
	return errors.Join(err, concurrent.Sleep(ctx, startDuration+10**latency))
}

// buildCopyCommand gives rclone no optional checksum or request, and the concurrency at which it was fastest.
func (r *copyRun) buildCopyCommand(ctx context.Context) *exec.Cmd {
	source, destination := r.formatBucketName("source")+"/data", r.formatBucketName("copy")+"/data"
	if r.tool != rcloneName {
		return r.buildCommand(ctx, "client", r.tool, "cp", "source=s3://"+source, "destination="+r.scheme+"://"+destination,
			"--max-cost", "20000", "--credentials", "keys/client.pem", "--json", "--yes")
	}
	transfers := "--transfers=256"
	if r.objectBytes > 100e6 {
		transfers = "--transfers=8"
	}
	return r.buildCommand(ctx, "source", rcloneName, "copy", ":s3:"+source, ":s3:"+destination, transfers,
		"--config", os.DevNull, "--s3-provider=Other", "--s3-env-auth", "--s3-no-check-bucket", "--s3-list-version=2",
		"--disable=Copy", "--fast-list", "--no-check-dest", "--use-server-modtime", "--s3-no-head", "--buffer-size=0",
		"--s3-disable-checksum", "--ignore-checksum", "--s3-use-unsigned-payload=true",
		"--multi-thread-streams=8", "--multi-thread-cutoff=32M", "--s3-chunk-size=32M")
}

// measureCopy returns a description of the copy's rate and CPU time, or an error if the copy is wrong.
func (r *copyRun) measureCopy(ctx context.Context, parentDirectory string) (summary string, err error) {
	if r.tool == rcloneName && r.scheme != "s3" {
		return "rclone is timed only to s3", nil
	}
	if r.directory, err = os.MkdirTemp(parentDirectory, "run-"); err != nil {
		return "", err
	}
	r.processIDs, r.processes = map[string]int{}, &sync.WaitGroup{}
	ctx, cancel := context.WithCancel(ctx)
	defer r.processes.Wait()
	defer cancel()
	if err = r.startStore(ctx); err == nil && r.tool != rcloneName {
		err = r.startCluster(ctx)
	}
	if err != nil {
		return "", err
	}
	var output, errorOutput strings.Builder
	command := r.buildCopyCommand(ctx)
	command.Stdout, command.Stderr = &output, &errorOutput
	startTime := time.Now()
	if err := command.Start(); err != nil {
		return "", err
	}
	if r.tool == rcloneName {
		r.processIDs[rcloneName] = command.Process.Pid
	}
	stopSampling := r.startSampling(ctx)
	err = command.Wait()
	duration, samples := time.Since(startTime), stopSampling()
	report, reportErr := r.fetchReport()
	workReport, workErr := r.fetchBucketReport("work")
	if err = errors.Join(err, reportErr, workErr); err != nil {
		return "", fmt.Errorf("%w: %s%s", err, &output, &errorOutput)
	}
	if report.PresentObjects != r.objectCount ||
		report.CorruptObjects+report.RewrittenObjects+report.EarlyMarkers+report.OpenUploads > 0 {
		return "", fmt.Errorf("the store reports %+v, expected %d intact objects", report, r.objectCount)
	}
	summary = fmt.Sprintf("%.2f s", duration.Seconds())
	if r.tool != rcloneName {
		var job harness.Job
		if err := json.Unmarshal([]byte(output.String()), &job); err != nil {
			return "", fmt.Errorf("decode the output of cp: %w", err)
		}
		if r.isVerbose {
			printHistory(job, samples)
			fmt.Println("requests to the destination:", report.Requests, "to the work store:", workReport.Requests)
		}
		summary += fmt.Sprintf(" (quoted %.1f s)", job.AdmittedPlan.DurationSeconds)
	}
	return fmt.Sprintf("%s, %d billed writes, %d connections%s", summary,
		report.countBilledWrites()+workReport.countBilledWrites(), report.Connections,
		describeSteadyState(samples, report)), nil
}
