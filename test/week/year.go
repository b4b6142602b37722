package week

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

// maxBacklogRunCount fills three jobs. The connections of eight exhaust the file descriptors of the one bucket server.
const maxBacklogRunCount = 1000

var firstPollPattern = regexp.MustCompile(`(?s).*the first poll took (\S+),`)

// Timing describes the delivery of one run by a watch that has just started.
type Timing struct {
	// FirstPoll includes the read of the index of delivered directories.
	FirstPoll time.Duration
	Job       harness.Job
}

// TimeRun starts a watch, and then finishes a run of size whose name follows from seed.
func (s *Site) TimeRun(ctx context.Context, seed uint64, size units.Bytes) (timing Timing, _ error) {
	random := rand.New(rand.NewPCG(seed, 2))
	r, err := s.writeRun(random, fmt.Sprintf("%04x_timed%d", rand.IntN(1<<16), rand.Uint32()), size)
	if err != nil {
		return timing, err
	}
	jobs, err := s.deliverRuns(ctx, []*run{r}, 2*s.PollInterval)
	if err != nil {
		return timing, err
	}
	timing.Job = jobs[len(jobs)-1]
	timing.FirstPoll, err = time.ParseDuration(firstPollPattern.FindStringSubmatch(s.GetWatchLog())[1])
	return timing, err
}

// AddRetainedRuns has watches deliver count runs that were complete before their starts. Each has only its sentinel.
func (s *Site) AddRetainedRuns(ctx context.Context, count int) (jobs []harness.Job, err error) {
	runs := make([]*run, count)
	for index := range runs {
		runs[index] = &run{
			name:     fmt.Sprintf("%04x_retained%05d/", index*40503%(1<<16), index),
			arrivals: map[int]map[string]fs.FileInfo{},
		}
	}
	for backlog := range slices.Chunk(runs, maxBacklogRunCount) {
		for _, r := range backlog {
			if err := s.finishRun(r); err != nil {
				return nil, err
			}
		}
		if jobs, err = s.deliverRuns(ctx, backlog, 0); err != nil {
			return nil, err
		}
	}
	return jobs, nil
}

// deliverRuns runs a watch until runs, which finish after delay, have arrived. It returns all jobs of the cluster.
func (s *Site) deliverRuns(ctx context.Context, runs []*run, delay time.Duration) ([]harness.Job, error) {
	s.startWatch(ctx)
	if err := s.finishAndObserve(ctx, runs, slices.Repeat([]time.Duration{delay}, len(runs))); err != nil {
		return nil, err
	}
	jobs, err := s.waitForJobs(ctx)
	return jobs, errors.Join(err, s.killWatch())
}
