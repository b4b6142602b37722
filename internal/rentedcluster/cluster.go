// Package rentedcluster runs a cluster for the duration of a job. Its coordinator is a rented VM, so the user's
// machine needs no inbound connection and may go to sleep. See journal/rented-coordinator.md.
package rentedcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/config"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/command"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
	"github.com/hopcopy/hopcopy/internal/store/backend"
)

// Section is the section of the configuration file that holds the Settings.
const Section = config.ClusterSection

// Settings are written by Initialize, and may be edited.
type Settings struct {
	Providers []string `ini:"providers"`
	// WorkStores holds REGION=URL for each source region. A job's coordinator runs in that region too.
	WorkStores []string `ini:"work_stores"`
	// Profile, Prices and GatewayBinary are optional paths.
	Profile       string `ini:"profile"`
	Prices        string `ini:"prices"`
	GatewayBinary string `ini:"gateway_binary"`

	Lease               time.Duration `ini:"lease"`
	ListInterval        time.Duration `ini:"list_interval"`
	CoordinatorLifetime time.Duration `ini:"coordinator_lifetime"`
	// Standby keeps a second VM that succeeds the coordinator.
	Standby bool `ini:"standby"`
}

func (s *Settings) validate() error {
	for _, work := range s.listWorkStores() {
		provider, _ := cloud.SplitRegion(work.Region)
		if !strings.HasPrefix(work.URL, backend.FindScheme(provider)+"://") {
			return fmt.Errorf("the work store of region %q is %q, expected a bucket URL of that region", work.Region, work.URL)
		}
	}
	switch {
	case s.Lease < quote.DefaultLease || s.Lease > cloud.MaxLease:
		return fmt.Errorf("lease is %v, expected %v to %v", s.Lease, quote.DefaultLease, cloud.MaxLease)
	case s.CoordinatorLifetime <= 0 || s.CoordinatorLifetime > maxLifetime:
		return fmt.Errorf("coordinator_lifetime is %v, expected more than 0s and at most %v",
			s.CoordinatorLifetime, maxLifetime)
	}
	return command.ValidateListInterval(s.ListInterval)
}

// countCoordinatorVMs returns how many VMs a rental has at a time.
func (s *Settings) countCoordinatorVMs() int {
	if s.Standby {
		return 2
	}
	return 1
}

// Cluster is the user's side of a rented cluster.
type Cluster struct {
	Settings
	// Supervision applies to the coordinators that this process rents.
	Supervision machine.Supervision
	// Log receives progress messages.
	Log io.Writer

	configPath string
	// clientID tells a coordinator this process from others.
	clientID string
	// directory holds the keys and the rental record.
	directory   string
	authority   *pki.Authority
	credentials *pki.Credentials
}

// ErrNotInitialized means that the configuration file has no Section.
var ErrNotInitialized = errors.New("no cluster is configured; run 'hopcopy init'")

// loadSettings returns a cluster without keys also with ErrNotInitialized.
func loadSettings(configPath string, log io.Writer) (*Cluster, error) {
	file, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		Settings: Settings{
			Lease: cloud.DefaultLease, ListInterval: command.DefaultListInterval, CoordinatorLifetime: maxLifetime,
			Standby: true,
		},
		Log:        log,
		configPath: file.Path,
		clientID:   rand.Text(),
		directory:  filepath.Join(filepath.Dir(file.Path), "cluster"),
	}
	if !file.HasSection(Section) {
		return c, ErrNotInitialized
	}
	return c, file.DecodeSection(Section, &c.Settings)
}

// reloadWorkStores keeps c.WorkStores if the configuration file has no Section yet.
func (c *Cluster) reloadWorkStores() error {
	current, err := loadSettings(c.configPath, c.Log)
	if errors.Is(err, ErrNotInitialized) {
		return nil
	} else if err != nil {
		return err
	}
	c.WorkStores = current.WorkStores
	return nil
}

func (c *Cluster) readKeys() (err error) {
	if c.authority, err = pki.ReadAuthority(filepath.Join(c.directory, pki.AuthorityFile)); err == nil {
		c.credentials, err = pki.ReadCredentials(filepath.Join(c.directory, pki.ClientFile), pki.RoleClient)
	}
	return err
}

// Open returns the cluster of the configuration file that configPath selects. It sends no request.
func Open(configPath string, log io.Writer) (*Cluster, error) {
	c, err := loadSettings(configPath, log)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.validate(), c.readKeys()); err != nil {
		return nil, fmt.Errorf("[%s] of %s: %w", Section, c.configPath, err)
	}
	return c, nil
}

func (c *Cluster) connectProviders(ctx context.Context) (map[string]cloud.Driver, error) {
	return providers.ConnectAll(ctx, c.Providers, c.authority.DeriveClusterID())
}
