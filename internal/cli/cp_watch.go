package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/job/delivered"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/watch"
)

const (
	minWatchInterval  = 100 * time.Millisecond
	defaultWatchDepth = 3
	maxWatchDepth     = 16
)

// watchFlags holds the flags of cp that make it keep running.
type watchFlags struct {
	interval time.Duration
	maxDepth int
	// files holds the delivery file and the filter files.
	files changeDetector
}

func addWatchFlags(command *cobra.Command) *watchFlags {
	f := &watchFlags{files: changeDetector{}}
	addDurationFlag(command.Flags(), &f.interval, "watch",
		"keep running, poll at this `interval`, and deliver each directory once it has its --publish-last sentinel; "+
			"needs a monthly budget, and --max-cost caps each job; 0 runs one job")
	command.Flags().IntVar(&f.maxDepth, "watch-depth", defaultWatchDepth,
		"with --watch, look for sentinels down to this many `levels` of directories below the source")
	return f
}

// applyFlags reports whether the command watches. A dry run instead quotes all that the watch would deliver now.
func (f *watchFlags) applyFlags(command *cobra.Command, spec *hopcopyv1.JobSpec) (isWatching bool, _ error) {
	if !command.Flags().Changed("watch") {
		return false, nil
	}
	spec.Selection.CompleteOnly = spec.Selection.CompleteOnly || f.interval != 0
	switch {
	case f.interval == 0 || spec.GetDryRun():
		return false, nil
	case f.interval < minWatchInterval:
		return false, fmt.Errorf("--watch is %v, expected at least %v", f.interval, minWatchInterval)
	case f.maxDepth < 1 || f.maxDepth > maxWatchDepth:
		return false, fmt.Errorf("--watch-depth is %d, expected 1 to %d", f.maxDepth, maxWatchDepth)
	}
	for _, name := range []string{"detach", "directory", "files-from", "checksums", "confirm-mounts", "resend-withdrawn"} {
		if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() != "false" {
			return false, fmt.Errorf("--watch cannot be combined with --%s; add --watch 0 to run one job", name)
		}
	}
	return true, nil
}

// A storeAccessError is the failure of a request to a store, or of the load of its credentials.
type storeAccessError struct{ error }

func (e storeAccessError) Unwrap() error { return e.error }

// reviseExitCode reserves exitUsage, after which systemd does not restart a watch, for input that needs an edit.
func (f *watchFlags) reviseExitCode(err error) error {
	_, isAccessError := errors.AsType[storeAccessError](err)
	if isAccessError || errors.Is(err, client.ErrOtherRelease) || f.files.findChangedFile() != "" {
		return wrapExitCode(exitFailed, err)
	}
	return err
}

// omitUnresolvedDestinations returns a copy of spec that shares its source, and its destinations with a nil lookup error.
func omitUnresolvedDestinations(spec *hopcopyv1.JobSpec, lookupErrors []error) *hopcopyv1.JobSpec {
	resolved := proto.CloneOf(spec)
	resolved.Source, resolved.Destinations = spec.GetSource(), nil
	for index, destination := range spec.GetDestinations() {
		if lookupErrors[index] == nil {
			resolved.Destinations = append(resolved.Destinations, destination)
		}
	}
	return resolved
}

// runWatch returns when the command is interrupted. lookupErrors is the result of lookupDestinationRegions.
func (o *globalOptions) runWatch(
	command *cobra.Command,
	spec *hopcopyv1.JobSpec,
	flags *watchFlags,
	lookupErrors []error,
) error {
	resolved := omitUnresolvedDestinations(spec, lookupErrors)
	if err := o.validateLocalJob(command, resolved, false); err != nil {
		return wrapExitCode(exitUsage, err)
	}
	// No cluster has validated spec if it is remote.
	if err := cmp.Or(selection.Validate(spec.GetSelection()), selection.ValidateDelivery(spec)); err != nil {
		return wrapExitCode(exitUsage, err)
	}
	var logMutex sync.Mutex
	config := watch.Config{Spec: spec, Interval: flags.interval, MaxDepth: flags.maxDepth}
	config.Log = func(format string, arguments ...any) {
		logMutex.Lock()
		defer logMutex.Unlock()
		fmt.Fprintln(command.ErrOrStderr(), time.Now().UTC().Format(time.RFC3339),
			report.EscapeText(fmt.Sprintf(format, arguments...)))
	}
	config.Cluster = &watchedCluster{options: *o, command: command, spec: spec, log: config.Log}
	if o.order.Spec = spec; o.rented != nil && o.needsConfirmation(command) {
		return wrapExitCode(exitUsage, errors.New("--watch rents VMs without asking; confirm that with --yes"))
	}
	config.FindChangedFile = flags.files.findChangedFile
	config.LookupRegion = func(ctx context.Context, location *hopcopyv1.Location) error {
		return jobspec.LookupRegion(ctx, location, o.getRemotes())
	}
	for index, err := range lookupErrors {
		if err != nil {
			config.Log("Warning: %s gets nothing until its region is known: %v", spec.FormatDestination(index), err)
		}
	}
	// One partner's store must not keep the others waiting. The gateways of each job repeat the checks.
	if err := o.checkStoresWithinCap(command, resolved); err != nil {
		config.Log("Warning: %v", err)
	}
	options := remote.ExtractOptions(spec.GetSource())
	options.IsSource, options.FollowsLinks = true, spec.GetSelection().GetCopyLinks()
	if spec.GetSource().GetRemote() != "" {
		options.LoadCredential = o.getRemotes().NewLoader(spec.GetSource())
	}
	var err error
	if config.Source, err = backend.Open(command.Context(), spec.GetSource().GetUrl(), options); err != nil {
		return storeAccessError{fmt.Errorf("--watch lists the source from this machine: %w", err)}
	}
	defer config.Source.Close()
	if o.rented != nil {
		config.Profile, err = o.loadUnscaledProfile()
	} else {
		config.Profile, _, err = o.loadClusterProfile(command)
	}
	if err != nil {
		return err
	}
	run := func(clusterConnection) error {
		summary, err := watch.Run(command.Context(), config)
		if errors.Is(err, watch.ErrNoBudget) || errors.Is(err, watch.ErrFiltersRefused) {
			return wrapExitCode(exitUsage, err)
		} else if err != nil {
			return err
		}
		return o.printResult(command, summary, func(output io.Writer) {
			fmt.Fprintf(output, "Jobs\t%d\nPending\t%d directories, which the same command continues\n",
				len(summary.JobIDs), len(summary.PendingDirectories))
		})
	}
	if o.rented != nil {
		if err := o.checkDeploymentSettings(command); err != nil {
			return err
		}
	}
	if o.isRemote() || o.rented != nil {
		return run(clusterConnection{})
	}
	// This session keeps a temporary cluster running between the jobs.
	isOwnJob := func(job *hopcopyv1.Job) bool { return delivered.IsWatchJob(job, spec) }
	return o.runWithConnection(command, localcloud.PurposeRunJobs, isOwnJob, run)
}
