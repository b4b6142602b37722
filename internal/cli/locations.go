package cli

import (
	"cmp"
	"context"
	"sync"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/store"
)

func (o *remoteOptions) getRemotes() remote.File { return remote.File(o.configPath) }

// openLocation opens, on this machine, the location of an argument whose region is optional.
func (o *remoteOptions) openLocation(ctx context.Context, text string) (*hopcopyv1.Location, store.Store, error) {
	location, err := o.resolveLocation(ctx, text)
	if err != nil {
		return nil, nil, err
	}
	opened, err := o.getRemotes().OpenStore(ctx, location, location.GetRegion())
	return location, opened, err
}

// resolveLocation parses a location whose region is optional, and looks up its remote.
func (o *remoteOptions) resolveLocation(ctx context.Context, text string) (*hopcopyv1.Location, error) {
	location, err := jobspec.ParseStoreLocation(text)
	if err != nil {
		return nil, err
	}
	return location, jobspec.BindLocation(ctx, location, o.getRemotes(), false)
}

// sourceFlags holds the flags of cp that give access to a source without a remote.
type sourceFlags struct {
	isAnonymous bool
	// payer is "true" or a project.
	payer string
}

func addSourceFlags(command *cobra.Command) *sourceFlags {
	f := &sourceFlags{}
	flags := command.Flags()
	flags.BoolVar(&f.isAnonymous, "anonymous", false, "read a public source bucket without credentials")
	flags.StringVar(&f.payer, "requester-pays", "",
		"accept the charges of a requester-pays source; on Cloud Storage, bill this `project`")
	flags.Lookup("requester-pays").NoOptDefVal = "true"
	return f
}

func (f *sourceFlags) applyFlags(source *hopcopyv1.Location) {
	isPayer := f.payer != "" && f.payer != "false"
	if !f.isAnonymous && !isPayer {
		return
	}
	options := cmp.Or(source.Options, &hopcopyv1.BucketOptions{})
	options.Anonymous = options.Anonymous || f.isAnonymous
	options.RequesterPays = options.RequesterPays || isPayer
	if isPayer && f.payer != "true" {
		options.BillingProject = f.payer
	}
	source.Options = options
}

// resolveLocations sets the source and the destinations of spec, which has its selection, from the arguments of cp.
// It asks no destination for its region.
func (o *remoteOptions) resolveLocations(ctx context.Context, spec *hopcopyv1.JobSpec, arguments []string,
	access *sourceFlags,
) (err error) {
	for index, argument := range arguments {
		location, err := o.parseLocation(argument)
		if err == nil && index > 0 && !o.isRemote() { // The location no longer has the links.
			err = jobspec.CheckDestinationArgument(argument)
		}
		if err == nil {
			err = jobspec.BindLocation(ctx, location, o.getRemotes(), o.isRemote())
		}
		if err != nil {
			return err
		}
		if index == 0 {
			access.applyFlags(location)
			spec.Source = location
		} else {
			spec.Destinations = append(spec.Destinations, location)
		}
	}
	if err := jobspec.LookupRegion(ctx, spec.Source, o.getRemotes()); err != nil {
		return storeAccessError{jobspec.SuggestSourceOptions(spec.Source, err)}
	}
	spec.Selection.WrittenSourcePath, err = jobspec.ParseWrittenPath(arguments[0])
	switch {
	case err != nil:
		return err
	case o.isReachable(spec.Source):
		return jobspec.SelectSingleObject(ctx, spec, o.getRemotes())
	}
	jobspec.SelectRemoteSingleObject(ctx, spec, o.getRemotes())
	return nil
}

// lookupDestinationRegions returns the error of each destination, which then has no region.
func (o *remoteOptions) lookupDestinationRegions(ctx context.Context, spec *hopcopyv1.JobSpec) []error {
	errs := make([]error, len(spec.GetDestinations()))
	var lookups sync.WaitGroup
	for index, destination := range spec.GetDestinations() {
		lookups.Go(func() {
			if err := jobspec.LookupRegion(ctx, destination, o.getRemotes()); err != nil {
				errs[index] = storeAccessError{err}
			}
		})
	}
	lookups.Wait()
	return errs
}

// isReachable reports whether this machine opens location as the job's gateways will.
func (o *remoteOptions) isReachable(location *hopcopyv1.Location) bool {
	if named, _ := o.getRemotes().ReadRemote(location.GetRemote()); named.HasClusterCredentials {
		return false
	}
	return !o.isRemote() || location.GetRemote() != "" || location.GetOptions().GetAnonymous()
}
