package deployment

import (
	"cmp"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/server"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/mixed"
	"github.com/hopcopy/hopcopy/internal/provision/pool"
)

// CloudNetworkClasses are the network classes that the cloud drivers apply and confirm.
var CloudNetworkClasses = []string{profile.GCPStandardTier, profile.AzureInternetRouting}

// UseClouds makes the coordinator rent its gateways through drivers. Its profile, authority and logger must be set,
// and its own rental if it has one. With Rental.RentedProviders, the other regions use a pool.
func (c *CoordinatorConfig) UseClouds(
	drivers map[string]cloud.Driver, binary *cloud.Binary, listInterval time.Duration,
) {
	provisioner := cloud.New(cloud.Config{
		Drivers: drivers, Profile: c.Profile, Binary: binary, CertificatePEM: c.Authority.CertificatePEM(),
		ListInterval: listInterval, Logger: c.Logger, ChecksPeerAddress: c.Rental.Coordinator.Name != "",
	})
	c.Provisioner = provisioner
	if providers := c.Rental.RentedProviders; len(providers) > 0 {
		c.Provisioner = &mixed.Provisioner{Pool: pool.New(c.Profile, c.Logger, providers...), Clouds: provisioner}
	}
	c.Routes = append(c.Routes,
		server.Route{Path: cloud.JoinPath, Handler: provisioner.GetJoinHandler(), ChecksOwnToken: true})
	c.SharesCredentials = true
	c.Lease = cmp.Or(c.Lease, cloud.DefaultLease)
	c.passesVMs = true
	c.Rental.IsLeaseFinal = true
	c.Rental.ShutdownTime = cmp.Or(c.Rental.ShutdownTime, cloud.DefaultShutdownTime)
	c.Rental.BootBytes = binary.ComputeDownloadBytes()
}
