package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/config"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
	"github.com/hopcopy/hopcopy/internal/rentedcluster"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A diagnosis is the result of one check.
type diagnosis struct {
	Subject string `json:"subject"`
	Detail  string `json:"detail,omitempty"`
	Error   string `json:"error,omitempty"`
	// LeastGrant is what to ask the owner of the bucket or the account for.
	LeastGrant string `json:"least_grant,omitempty"`
	grantNote  string
}

type doctor struct {
	*globalOptions
	diagnoses    []diagnosis
	failureCount int
	// sourceRegion is that of the first argument, or empty.
	sourceRegion string
}

func newDoctorCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "doctor [SOURCE DESTINATION...]",
		Short: "Check the configuration, permissions, quotas and versions",
		Long: "Check the permissions that a copy needs, and print the least grant to ask for on each bucket and account.\n" +
			"Without arguments, check each remote. Only the arguments after the first are written to.",
		Example: "  hopcopy doctor\n  hopcopy doctor s3://lab/run42 partner:inbox/run42",
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx := command.Context()
			d := &doctor{globalOptions: options}
			d.checkVersions(command)
			remotes := d.checkConfiguration()
			var regions []string
			if len(arguments) == 0 {
				regions = d.checkRemotes(ctx, remotes)
			} else {
				regions = d.checkLocations(ctx, arguments)
			}
			if !d.isRemote() && d.stateDirectory == "" {
				d.checkRentedCluster(ctx, regions)
			}
			err := options.printResult(command, map[string]any{"checks": d.diagnoses}, d.printDiagnoses)
			if d.failureCount > 0 {
				return fmt.Errorf("%d of %d checks failed", d.failureCount, len(d.diagnoses))
			}
			return err
		},
	}
}

func (d *doctor) addDiagnosis(result diagnosis, err error) {
	if err != nil {
		result.Detail = ""
		result.Error = err.Error()
		d.failureCount++
	}
	d.diagnoses = append(d.diagnoses, result)
}

func (d *doctor) printDiagnoses(output io.Writer) {
	for _, result := range d.diagnoses {
		status := "ok"
		if result.Error != "" {
			status = "FAILED"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\n",
			status, report.EscapeText(result.Subject), report.EscapeText(result.Error+result.Detail))
	}
	for _, result := range d.diagnoses {
		if result.LeastGrant != "" {
			fmt.Fprintf(output, "\nFor %s, ask for this%s:\n%s\n",
				report.EscapeText(result.Subject), result.grantNote, result.LeastGrant)
		}
	}
}

func (d *doctor) checkVersions(command *cobra.Command) {
	d.addDiagnosis(diagnosis{Subject: "version", Detail: formatVersionLine()}, nil)
	if !d.isRemote() {
		return
	}
	_, err := d.fetchRemoteCluster(command)
	d.addDiagnosis(diagnosis{Subject: "cluster", Detail: fmt.Sprint("wire version ", wire.Version)}, err)
}

func (d *doctor) checkConfiguration() []remote.Remote {
	path, _ := config.ResolvePath(d.configPath)
	remotes, err := d.getRemotes().ListRemotes()
	hasSecrets := slices.ContainsFunc(remotes, func(r remote.Remote) bool {
		return r.Credential.SecretAccessKey+r.Credential.Key+r.Credential.SASToken+r.Credential.ClientSecret != ""
	})
	if info, statErr := os.Stat(path); statErr == nil && hasSecrets && info.Mode()&0o004 != 0 {
		err = fmt.Errorf("%s holds secrets, and all users can read it; run chmod 600 on it", path)
	}
	d.addDiagnosis(diagnosis{
		Subject: "configuration", Detail: english.Plural(len(remotes), "remote", "") + " in " + path,
	}, err)
	return remotes
}

// checkRemotes writes nothing, because any remote may be a source. It returns the regions that they state.
func (d *doctor) checkRemotes(ctx context.Context, remotes []remote.Remote) (regions []string) {
	for _, named := range remotes {
		regions = append(regions, named.Region)
		if named.HasClusterCredentials {
			continue
		}
		location := &hopcopyv1.Location{Url: named.Name + ":"}
		err := jobspec.BindLocation(ctx, location, d.getRemotes(), false)
		var credential store.Credential
		if provider, _, _ := backend.FindProvider(location.Url); err == nil {
			credential, err = provider.NewIssuer(d.getRemotes().NewLoader(location), store.Binding{})(ctx)
		}
		result := diagnosis{Subject: "remote " + named.Name, Detail: "has credentials; name a location to test them"}
		if err == nil && named.URL != "" {
			result.Detail = "can read " + named.URL
			err = jobspec.CheckStore(ctx, &hopcopyv1.JobSpec{Source: location}, location, d.getRemotes())
		}
		if !credential.Expiry.IsZero() {
			result.Detail += "; the token expires at " + credential.Expiry.Format(time.RFC3339)
		}
		d.addDiagnosis(result, err)
	}
	return regions
}

// checkLocations returns the regions of the arguments.
func (d *doctor) checkLocations(ctx context.Context, arguments []string) (regions []string) {
	spec := &hopcopyv1.JobSpec{}
	for index, argument := range arguments {
		location, err := d.parseLocation(argument)
		if err == nil {
			err = jobspec.BindLocation(ctx, location, d.getRemotes(), d.isRemote())
		}
		if err != nil {
			d.addDiagnosis(diagnosis{Subject: fmt.Sprint("argument ", index+1)}, err)
			continue
		}
		if index == 0 {
			spec.Source = location
		}
		result := diagnosis{Subject: location.Url, Detail: "not checked, because only the cluster has access"}
		settings := remote.ExtractOptions(location).Settings
		result.LeastGrant = backend.DescribeLeastGrant(location.Url, location.Endpoint, settings, index > 0)
		result.grantNote = "; --delete and a changed --publish-last directory also delete objects"
		if d.isReachable(location) {
			err = cmp.Or(jobspec.CheckStore(ctx, spec, location, d.getRemotes()),
				jobspec.LookupRegion(ctx, location, d.getRemotes()))
			result.Detail = "accessible in " + location.Region
		}
		d.addDiagnosis(result, err)
		regions = append(regions, location.Region)
	}
	d.sourceRegion = spec.GetSource().GetRegion()
	return regions
}

func (d *doctor) addAccountDiagnosis(provider, detail string, err error) {
	d.addDiagnosis(diagnosis{
		Subject: "account at " + provider, Detail: detail, LeastGrant: providers.DescribeLeastGrant(provider),
	}, err)
}

// checkRentedCluster checks each account, and the quotas in regionNames and in the regions of the work stores.
func (d *doctor) checkRentedCluster(ctx context.Context, regionNames []string) {
	cluster, openErr := rentedcluster.Open(d.configPath, io.Discard)
	if errors.Is(openErr, rentedcluster.ErrNotInitialized) {
		for _, provider := range providers.Names {
			if slices.ContainsFunc(regionNames, func(name string) bool { return strings.HasPrefix(name, provider+":") }) {
				d.addAccountDiagnosis(provider, "not checked before 'hopcopy init'", nil)
			}
		}
		return
	}
	var network *profile.Profile
	if openErr == nil {
		network, openErr = profile.LoadOrBuiltin(cmp.Or(d.profileDirectory, cluster.Profile))
	}
	if openErr != nil {
		d.addDiagnosis(diagnosis{Subject: "rented cluster"}, openErr)
		return
	}
	for _, provider := range cluster.Providers {
		d.addAccountDiagnosis(provider, "can list VMs", cluster.ProbeProvider(ctx, provider))
	}
	sourceRegions := []string{d.sourceRegion}
	for _, workStore := range cluster.WorkStores {
		sourceRegions = append(sourceRegions, strings.Split(workStore, "=")[0])
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(regionNames, sourceRegions...)))) {
		// With arguments, only their source has a coordinator.
		isSource := name == d.sourceRegion || d.sourceRegion == "" && slices.Contains(sourceRegions, name)
		if name == "" {
			continue
		}
		region, err := network.LookupRegion(name)
		vmCount := 0
		if err == nil {
			vmCount, err = cluster.ReadVMQuota(ctx, region, isSource)
		}
		detail := fmt.Sprintf("%d of the %d %s VMs that a plan may use",
			min(vmCount, region.MaxVMs), region.MaxVMs, region.InstanceType)
		d.addDiagnosis(diagnosis{Subject: "quota in " + name, Detail: detail}, err)
	}
}
