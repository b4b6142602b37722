// Command datapath measures the rate and the CPU time of one gateway per end between HTTPS buckets on loopback.
// It times other builds and rclone alternately on the same cores. The store checks every copy. It needs Linux.
package main

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
)

var (
	datasetList = flag.String("datasets", "5x2000000000,2500x4000000,120000x4096", "COUNTxBYTES, comma-separated")
	schemeList  = flag.String("to", "s3", "destination schemes among s3, gs and az; the source is s3")
	toolList    = flag.String(
		"others",
		"",
		"further builds of hopcopy, or rclone, to time alternately, space-separated",
	)
	runCount       = flag.Int("runs", 3, "runs of each tool")
	hasRelay       = flag.Bool("relay", false, "send through a relay")
	latency        = flag.Duration("latency", 0, "delay of each store request")
	streamRate     = flag.Float64("stream-rate", 0, "bytes per second of one store request; 0 is no limit")
	isTraced       = flag.Bool("trace-requests", false, "print the start of every store request")
	throttledShare = flag.Float64("throttled-share", 0, "share of the S3 requests to both ends that get status 503")
	stalledShare   = flag.Float64("stalled-share", 0, "share of the requests to both ends that stall for 10 s")
	vmGbps         = flag.Float64("vm-gbps", 100, "rate of one gateway in the profile")
	isConcurrent   = flag.Bool("concurrent", false,
		"run the tools of a round at the same time, so that a busy host slows each alike; compare only their CPU times")
	coreLists = flag.String("cores", "",
		"CPU lists for taskset, such as 'source=0-1 destination=2-3 store=4-11'; rclone gets those of the source")
)

// A dataset is one that command tlsbuckets generates.
type dataset struct{ objectCount, objectBytes int64 }

func main() {
	flag.Parse()
	testbed.RunScenario(runBenchmark)
}

func runBenchmark(ctx context.Context, bed *testbed.Testbed) error {
	storeBinary := filepath.Join(bed.Directory, "tlsbuckets")
	build := exec.CommandContext(
		ctx,
		"go",
		"build",
		"-o",
		storeBinary,
		"github.com/hopcopy/hopcopy/bench/datapath/tlsbuckets",
	)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build tlsbuckets: %w: %s", err, output)
	}
	for text := range strings.SplitSeq(*datasetList, ",") {
		var data dataset
		if _, err := fmt.Sscanf(text, "%dx%d", &data.objectCount, &data.objectBytes); err != nil {
			return fmt.Errorf("dataset is %q, expected COUNTxBYTES: %w", text, err)
		}
		for scheme := range strings.SplitSeq(*schemeList, ",") {
			for range *runCount {
				if err := runRound(ctx, bed, copyRun{dataset: data, storeBinary: storeBinary, scheme: scheme}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// runRound runs a copy of template with each tool.
func runRound(ctx context.Context, bed *testbed.Testbed, template copyRun) error {
	tools := append([]string{bed.Binary}, strings.Fields(*toolList)...)
	workerCount := 1
	if *isConcurrent {
		workerCount = len(tools)
	}
	name := fmt.Sprintf("%dx%d to %s", template.objectCount, template.objectBytes, template.scheme)
	return pipeline.VisitIndexes(ctx, len(tools), workerCount, func(ctx context.Context, index int) error {
		run := template
		run.tool, run.isVerbose = tools[index], bed.IsVerbose
		summary, err := run.measureCopy(ctx, bed.Directory)
		if err != nil {
			return fmt.Errorf("%s, %s: %w", name, run.tool, err)
		}
		fmt.Printf("%s, %s: %s\n", name, filepath.Base(run.tool), summary)
		return nil
	})
}
