package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/prepayment"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/rentedcluster"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

func newCopyCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "cp SOURCE DESTINATION... (--max-cost USD | --min-gbps RATE | --deadline DURATION)",
		Short: "Copy a dataset to one or more destinations",
		Long: "Copy the contents of SOURCE into each DESTINATION.\n" +
			"A location is REGION=PATH, [REGION=]URL or [REGION=]REMOTE:BUCKET/PREFIX.\n" +
			"Only what differs is sent. Without --delete, nothing at a destination is deleted\n" +
			"except the sentinels of --publish-last, while their directory is incomplete.\n" +
			"Running the same command again resumes an unfinished job under the same cap on its total spend,\n" +
			"or under a new one. 'hopcopy --help' states what a job promises.",
		Example: "  hopcopy cp aws:us-east-1=s3://lab/run42 gcp:europe-west1=gs://partner/run42 --max-cost 20\n" +
			"  hopcopy cp aws:us-east-1=/data/run42 gcp:europe-west1=/mnt/a azure:koreacentral=/mnt/b --max-cost 20\n" +
			"  hopcopy cp aws:us-east-1=/data/run42 gcp:europe-west1=/mnt/a --deadline 4h --dry-run\n" +
			"  hopcopy cp aws:us-east-1=/data/run42 gcp:europe-west1=/mnt/a --max-cost 20 --exclude tmp/ --include " +
			"'*.{bam,bai}'\n" +
			"  hopcopy cp aws:us-east-1=/data/run42 gcp:europe-west1=/mnt/a --max-cost 20 --checksums MD5SUMS --publish-last " +
			"CopyComplete.txt\n" +
			"  hopcopy cp --delivery partners.toml --watch 1m",
		ValidArgsFunction: options.completeLocation,
	}
	constraints := addConstraintFlags(command)
	selected := addSelectionFlags(command)
	scheduling := addSchedulingFlags(command)
	watching := addWatchFlags(command)
	delivery := addDeliveryFlags(command)
	suppliers := addSupplierFlag(command)
	deliveryFile := addDeliveryFileFlag(command, watching.files)
	detach := command.Flags().Bool("detach", false, "submit the job to a running cluster and return")
	command.Flags().BoolP("yes", "y", false, "rent VMs without asking first")
	dryRun := command.Flags().Bool("dry-run", false, "list, compare and quote without copying")
	assumeCompression := command.Flags().Bool("assume-compression", false,
		"admit a job that fits its cap only if it compresses as its sample does; it may pause")
	access := addSourceFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		spec, err := constraints.buildSpec(command)
		if err != nil {
			return err
		}
		proto.Merge(spec, scheduling)
		spec.DryRun = *dryRun
		spec.AssumeCompression = *assumeCompression
		spec.Selection = &selected.selection
		isWatching, err := watching.applyFlags(command, spec)
		if err != nil {
			return wrapExitCode(exitUsage, err)
		}
		if isWatching {
			defer func() { err = watching.reviseExitCode(err) }()
		}
		locations := deliveryFile.listLocations(arguments)
		if err := options.resolveLocations(command.Context(), spec, locations, access); err != nil {
			return wrapExitCode(exitUsage, err)
		}
		lookupErrors := options.lookupDestinationRegions(command.Context(), spec)
		if err := cmp.Or(lookupErrors...); err != nil && (!isWatching || !slices.Contains(lookupErrors, nil)) {
			return wrapExitCode(exitUsage, err)
		}
		deliveryFile.applyPartners(spec)
		if err := suppliers.applyFlag(spec, command.ErrOrStderr()); err != nil {
			return wrapExitCode(exitUsage, err)
		}
		if err := delivery.applyFlags(command.Context(), spec, watching.files); err != nil {
			return wrapExitCode(exitUsage, err)
		}
		if isWatching {
			return options.runWatch(command, spec, watching, lookupErrors)
		}
		if err := options.validateLocalJob(command, spec, *detach); err != nil {
			return wrapExitCode(exitUsage, err)
		}
		if err := options.checkStoresWithinCap(command, spec); err != nil {
			return wrapExitCode(exitUsage, err)
		}
		defer selected.closeLists()
		if err := selected.readLists(command); err != nil {
			return wrapExitCode(exitUsage, err)
		}
		job, err := options.runJob(command, spec, *detach, selected.lists...)
		if err != nil {
			return err
		}
		if err := options.completeRequiredCost(command, job); err != nil {
			fmt.Fprintln(command.ErrOrStderr(), "Warning: the full cost is not known:", report.EscapeText(err.Error()))
		}
		return options.printJobOutcome(command, job)
	}
	return command
}

// checkStoresWithinCap omits the access checks of buckets if the cap does not cover their requests.
// The coordinator then refuses the job for the same reason.
func (o *globalOptions) checkStoresWithinCap(command *cobra.Command, spec *hopcopyv1.JobSpec) error {
	// maxCheckCost exceeds the price of all checks. It saves other jobs the call for a remote cluster's profile.
	const maxCheckCost = units.Dollar / 100
	coversChecks := true
	if maxCost := units.Money(spec.GetMaxCostNanodollars()); spec.MaxCostNanodollars != nil && maxCost < maxCheckCost {
		var network *profile.Profile
		var err error
		if o.rented != nil {
			network, err = o.loadUnscaledProfile()
		} else {
			network, _, err = o.loadClusterProfile(command)
		}
		if err == nil { // Otherwise the submit reports the error.
			coversChecks = prepayment.Pricer{Pricing: funding.NewRentalPricing(network, 0)}.PriceSubmission(spec).Cost <= maxCost
		}
	}
	isChecked := func(location *hopcopyv1.Location) bool {
		return o.isReachable(location) && (coversChecks || !storeurl.GetFeatures(location.GetUrl()).BillsRequests)
	}
	unconfirmed, err := jobspec.CheckStores(command.Context(), spec, o.getRemotes(), isChecked)
	if err != nil {
		return err
	}
	for _, location := range unconfirmed {
		fmt.Fprintf(command.ErrOrStderr(), "Note: the quote and the cap assume that %s is in %s, "+
			"which its credentials cannot confirm.\n", report.EscapeText(location.GetUrl()), location.GetRegion())
	}
	return nil
}

// validateLocalJob rejects bad input before a local cluster is started for it.
func (o *globalOptions) validateLocalJob(command *cobra.Command, spec *hopcopyv1.JobSpec, detach bool) error {
	if o.isRemote() {
		return nil
	}
	if o.rented != nil {
		return o.validateRentedJob(spec)
	}
	local, options, err := o.locateCluster(command)
	if err != nil {
		return err
	}
	if detach && !local.OutlivesCommands() {
		return errors.New("--detach needs a running cluster; start one with 'hopcopy cluster up --detach'")
	}
	for _, location := range spec.ListLocations() {
		if storeurl.ContainsLocation(jobspec.GetContentURL(location), local.Directory) {
			return fmt.Errorf("state directory %q, which holds the cluster's keys, is inside %q; choose another "+
				"with --state-dir",
				local.Directory, location.GetUrl())
		}
	}
	for _, destination := range spec.GetDestinations() {
		if storeurl.ContainsLocation(local.Directory, destination.GetUrl()) {
			return fmt.Errorf("destination %q is inside the state directory %q", destination.GetUrl(), local.Directory)
		}
	}
	network, err := local.LoadRegions(options)
	if err != nil {
		return err
	}
	if err := jobspec.Validate(spec, network, false); err != nil {
		return err
	}
	for _, warning := range jobspec.ListWarnings(spec) {
		fmt.Fprintln(command.ErrOrStderr(), "Warning:", warning)
	}
	return nil
}

// runJob uploads the lists that spec refers to, submits spec and, unless detach is set, follows the job until it stops.
func (o *globalOptions) runJob(command *cobra.Command, spec *hopcopyv1.JobSpec, detach bool, lists ...*keylist.List,
) (job *hopcopyv1.Job, err error) {
	isOwnJob := func(other *hopcopyv1.Job) bool {
		return !spec.GetDryRun() && !other.GetSpec().GetDryRun() &&
			selection.AlignSource(spec, other.GetSpec()).HasSameLocations(other.GetSpec())
	}
	o.order = rentedcluster.Order{
		Action: rentedcluster.ActionSubmit, Spec: spec, MaxCost: (*units.Money)(spec.MaxCostNanodollars),
		RequestID: rand.Text(), IsDetached: detach,
	}
	err = o.runWithConnection(command, localcloud.PurposeRunJobs, isOwnJob, func(jobs clusterConnection) error {
		if err := uploadLists(command.Context(), jobs.Client, lists); err != nil {
			return err
		}
		request := connect.NewRequest(&hopcopyv1.SubmitJobRequest{Spec: spec, RequestId: o.order.RequestID})
		submit := func() (jobResponse, error) { return jobs.SubmitJob(command.Context(), request) }
		response, err := runJobCall(command.ErrOrStderr(), !detach, submit)
		if err != nil && command.Context().Err() != nil && !spec.GetDryRun() {
			return jobs.explainInterruptedSubmit(command.Context(), isOwnJob)
		}
		if err != nil {
			return err
		}
		job = response.Msg
		defer jobs.startDelegation(command.Context(), command.ErrOrStderr(), job)()
		for _, warning := range job.GetWarnings() {
			fmt.Fprintln(command.ErrOrStderr(), "Warning:", report.EscapeText(warning))
		}
		if !detach {
			job, err = jobs.followJob(command, job)
		}
		return err
	})
	return job, err
}
