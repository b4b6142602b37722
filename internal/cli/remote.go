package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/coordinator/server/deployment"
	"github.com/hopcopy/hopcopy/internal/coordinator/server/web"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/provision/pool"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func (o *remoteOptions) isRemote() bool { return len(o.serverAddresses) > 0 }

// readCredentials reads --credentials, and checks the addresses that they will be presented to.
func (o *remoteOptions) readCredentials(role pki.Role) (*pki.Credentials, error) {
	if err := deployment.ValidateAddresses(o.serverAddresses); err != nil {
		return nil, wrapExitCode(exitUsage, fmt.Errorf("--server: %w", err))
	}
	if o.credentialsPath == "" {
		return nil, wrapExitCode(exitUsage, errMissingCredentials)
	}
	credentials, err := pki.ReadCredentials(o.credentialsPath, role)
	if err != nil {
		return nil, wrapExitCode(exitUsage, fmt.Errorf("--credentials: %w", err))
	}
	return credentials, nil
}

func (o *globalOptions) runWithRemoteClient(command *cobra.Command, run func(*client.Client) error) error {
	if flags := command.Flags(); flags.Changed("profile") || flags.Changed("scale") || o.pricesPath != "" {
		return wrapExitCode(exitUsage,
			errors.New("--prices, --profile and --scale do not apply with --server, whose coordinators have their own"))
	}
	credentials, err := o.readCredentials(pki.RoleClient)
	if err != nil {
		return err
	}
	remote := client.New(o.serverAddresses, credentials, nil)
	defer remote.Close()
	return run(remote)
}

// remoteCluster is what the leader of a remote cluster plans with.
type remoteCluster struct {
	*wire.Deployment
	profile *profile.Profile
	// hostCounts has every region of the pool, or is nil if the cluster has no pool.
	hostCounts map[string]int
}

func (o *globalOptions) fetchRemoteCluster(command *cobra.Command) (remote remoteCluster, err error) {
	err = o.runWithRemoteClient(command, func(leader *client.Client) error {
		response, err := leader.GetDeployment(command.Context(), connect.NewRequest(&wire.GetDeploymentRequest{}))
		if err != nil {
			return err
		}
		remote.Deployment = response.Msg
		if remote.profile, err = deployment.ParseProfile(response.Msg); err == nil && remote.Pool != nil {
			remote.hostCounts = pool.CountHosts(remote.profile, remote.Pool)
		}
		return err
	})
	return remote, err
}

// fetchUnrestrictedProfile returns the unscaled profile of a remote cluster, without the effects of its other flags.
func (o *globalOptions) fetchUnrestrictedProfile(command *cobra.Command) (*profile.Profile, error) {
	remote, err := o.fetchRemoteCluster(command)
	if err != nil {
		return nil, err
	}
	return profile.ParseFiles(remote.GetUnrestrictedProfileFiles())
}

// quotesLocalCloud reports whether a flag or a setting that refers to the local cloud is set.
func (o *globalOptions) quotesLocalCloud() bool {
	return !o.isRemote() && (o.stateDirectory != "" || o.scale != 1)
}

// buildClusterRequest returns the fields of a quote request that depend on the cluster and not on the job.
func (o *globalOptions) buildClusterRequest(command *cobra.Command) (quote.Request, error) {
	if !o.isRemote() {
		network, err := o.loadProfile()
		if err == nil && o.quotesLocalCloud() {
			network, _, err = o.loadClusterProfile(command)
		}
		return quote.Request{Profile: network}, err
	}
	remote, err := o.fetchRemoteCluster(command)
	return quote.Request{
		Profile: remote.profile, VMLimits: remote.hostCounts,
		PacketOverhead: remote.GetPacketOverhead(), Lease: units.ConvertSeconds(remote.GetLeaseSeconds()),
	}, err
}

// listRegionsWithoutHosts returns the regions in which the pool of a remote cluster cannot start a gateway.
func (o *globalOptions) listRegionsWithoutHosts(command *cobra.Command) (regions []string, err error) {
	if !o.isRemote() {
		return nil, nil
	}
	remote, err := o.fetchRemoteCluster(command)
	for region, count := range remote.hostCounts {
		if count == 0 {
			regions = append(regions, region)
		}
	}
	return regions, err
}

func (o *remoteOptions) parseLocation(text string) (*hopcopyv1.Location, error) {
	if o.isRemote() {
		return jobspec.ParseRemoteLocation(text)
	}
	return jobspec.ParseLocation(text)
}

func (o *globalOptions) locatePage(command *cobra.Command) (web.Endpoint, error) {
	if o.rented != nil {
		return o.locateRentedPage(command)
	}
	if !o.isRemote() {
		local, _, err := o.locateCluster(command)
		if err != nil {
			return web.Endpoint{}, err
		}
		return local.LocatePage()
	}
	credentials, err := o.readCredentials(pki.RoleClient)
	if err != nil {
		return web.Endpoint{}, err
	}
	return web.Endpoint{Addresses: o.serverAddresses, CACertificatePEM: credentials.AuthorityPEM()}, nil
}

// printRemoteStatus prints the nodes of a deployed or rented cluster.
func (o *globalOptions) printRemoteStatus(command *cobra.Command) (err error) {
	var remote remoteCluster
	if o.isRemote() {
		if remote, err = o.fetchRemoteCluster(command); err != nil {
			return err
		}
	}
	return o.runWithClient(command, localcloud.PurposeInspect, func(leader *client.Client) error {
		response, err := leader.GetCluster(command.Context(), connect.NewRequest(&hopcopyv1.GetClusterRequest{}))
		if err != nil {
			return err
		}
		return o.printNodes(command, response.Msg.GetNodes(), remote.GetPool())
	})
}

// checkReportDirectories keeps a report from presenting the receipts in a directory that is not mounted here as lost.
func checkReportDirectories(job *hopcopyv1.Job, destinationIndexes []int) error {
	urls := []string{job.GetWorkStoreUrl()}
	for _, index := range destinationIndexes {
		if job.GetDestinations()[index].GetObjectsVerified() > 0 {
			urls = append(urls, job.GetSpec().GetDestinations()[index].GetUrl())
		}
	}
	for _, url := range urls {
		path, isDirectory := storeurl.GetDirectory(url)
		if _, err := os.Stat(filepath.Join(path, store.MetadataDirectory)); isDirectory && err != nil {
			return fmt.Errorf("a report reads the work store and the destinations on this machine; mount %q, or use "+
				"--format bill: %w", url, err)
		}
	}
	return nil
}
