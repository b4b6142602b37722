// Package localcloud runs a local cloud: coordinators and the link emulator as processes under one state directory.
package localcloud

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"

	"github.com/google/renameio/v2"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	minSettingsVersion = 1
	settingsVersion    = 2
	emulatorID         = "emulator"
	pricesFileName     = "prices.csv"
	scenarioFileName   = "scenario.json"
)

// ErrInvalidOptions marks an error that the user corrects by changing a flag.
var ErrInvalidOptions = errors.New("invalid cluster options")

// Options selects what a cluster starts with. A zero field keeps the state directory's previous value, or the default.
type Options struct {
	// ProfileDirectory is an absolute path.
	ProfileDirectory string  `json:"profile"`
	Scale            float64 `json:"scale"`
	CoordinatorCount int     `json:"coordinators"`
	// PricesPath is the absolute path of a file of negotiated prices.
	PricesPath string `json:"prices,omitempty"`
	// WorkStoreURL is an absolute path or a URL. The default is a directory in the state directory.
	WorkStoreURL string `json:"work_store,omitempty"`
	// GatewayBufferBytes bounds each gateway's chunk memory. The default follows the VM's rate.
	GatewayBufferBytes units.Bytes `json:"gateway_buffer_bytes,omitempty"`
	// FillGatewayBuffers sets gateway.Config.FullPoolWindows.
	FillGatewayBuffers bool `json:"fill_gateway_buffers,omitempty"`
	// IsRealistic applies the delays, limits and variation of a public cloud.
	IsRealistic bool `json:"realistic,omitempty"`
	// ScenarioPath is the absolute path of a scenario that each start of the emulator replays.
	ScenarioPath string `json:"scenario,omitempty"`
	machine.Supervision
	// ConfiguredBudget is the HOPCOPY_MONTHLY_BUDGET of the command that starts the cluster. Each start replaces it,
	// also with zero.
	ConfiguredBudget units.Money `json:"configured_budget_nanodollars,omitempty"`
	// ConfiguredWebhookURL is that command's HOPCOPY_WEBHOOK, unless it has a WebhookURL. Each start replaces it too.
	ConfiguredWebhookURL string `json:"configured_webhook_url,omitempty"`
}

// resolveSupervision returns o.Supervision with the lower of the budgets that are set, and the configured webhook.
func (o Options) resolveSupervision() machine.Supervision {
	o.MonthlyBudget = min(cmp.Or(o.MonthlyBudget, o.ConfiguredBudget), cmp.Or(o.ConfiguredBudget, o.MonthlyBudget))
	o.WebhookURL = cmp.Or(o.ConfiguredWebhookURL, o.WebhookURL)
	return o.Supervision
}

// settings is the content of cluster.json.
type settings struct {
	Version int `json:"version"`
	Options
	Addresses map[string]string `json:"addresses"`
	// WorkStoreService is the endpoint and account of a bucket WorkStoreURL, as of the first start.
	WorkStoreService string `json:"work_store_service,omitempty"`
	// ProfileDigest identifies the profile, with its prices, of the last start. It is empty if that is not known.
	ProfileDigest string `json:"profile_digest,omitempty"`
	// InputDigest is that of the files from which ProfileDigest was computed, and saves parsing them again.
	InputDigest string `json:"input_digest,omitempty"`
}

// Cluster is the local cluster of one state directory, running or not.
type Cluster struct {
	// Directory is an absolute path.
	Directory string
}

func (c Cluster) joinPath(elements ...string) string {
	return filepath.Join(c.Directory, filepath.Join(elements...))
}

func (c Cluster) getWorkStoreURL(s settings) string {
	return cmp.Or(s.WorkStoreURL, c.joinPath("work"))
}

func (s settings) listCoordinatorIDs() []string {
	ids := make([]string, s.CoordinatorCount)
	for index := range ids {
		ids[index] = pki.FormatCoordinatorID(index + 1)
	}
	return ids
}

func (s settings) listNodeIDs() []string { return append(s.listCoordinatorIDs(), emulatorID) }

func (o Options) mergeOnto(base Options) Options {
	return Options{
		ProfileDirectory:     cmp.Or(o.ProfileDirectory, base.ProfileDirectory),
		PricesPath:           cmp.Or(o.PricesPath, base.PricesPath),
		Scale:                cmp.Or(o.Scale, base.Scale, 1),
		CoordinatorCount:     cmp.Or(o.CoordinatorCount, base.CoordinatorCount, 1),
		WorkStoreURL:         cmp.Or(o.WorkStoreURL, base.WorkStoreURL),
		GatewayBufferBytes:   cmp.Or(o.GatewayBufferBytes, base.GatewayBufferBytes),
		FillGatewayBuffers:   o.FillGatewayBuffers || base.FillGatewayBuffers,
		IsRealistic:          o.IsRealistic || base.IsRealistic,
		ScenarioPath:         cmp.Or(o.ScenarioPath, base.ScenarioPath),
		ConfiguredBudget:     base.ConfiguredBudget,
		ConfiguredWebhookURL: base.ConfiguredWebhookURL,
		Supervision: machine.Supervision{
			MonthlyBudget: cmp.Or(o.MonthlyBudget, base.MonthlyBudget),
			WebhookURL:    cmp.Or(o.WebhookURL, base.WebhookURL),
		},
	}
}

func (o Options) String() string {
	text := fmt.Sprintf("profile %s, scale %v, coordinators %d",
		cmp.Or(o.ProfileDirectory, "built-in (modelled)"), o.Scale, o.CoordinatorCount)
	if o.GatewayBufferBytes > 0 {
		text += fmt.Sprintf(", gateway buffer %v", o.GatewayBufferBytes)
	}
	if budget := o.resolveSupervision().MonthlyBudget; budget > 0 {
		text += fmt.Sprintf(", monthly budget %v", budget)
	}
	if o.PricesPath != "" {
		text += ", prices " + o.PricesPath
	}
	if o.IsRealistic {
		text += ", realistic"
	}
	if o.ScenarioPath != "" {
		text += ", scenario " + o.ScenarioPath
	}
	return text
}

// readSettings returns zero settings if the cluster has never started.
func (c Cluster) readSettings() (settings, error) {
	var stored settings
	path := c.joinPath("cluster.json")
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return stored, nil
	}
	if err = cmp.Or(err, json.Unmarshal(encoded, &stored)); err != nil {
		return stored, fmt.Errorf("read %s: %w", path, err)
	}
	if stored.Version < minSettingsVersion || stored.Version > settingsVersion {
		return stored, fmt.Errorf("%s has format version %d, expected %d to %d",
			path, stored.Version, minSettingsVersion, settingsVersion)
	}
	return stored, nil
}

// LocateWorkStore returns the URL of the work store, which does not exist before the cluster's first start.
func (c Cluster) LocateWorkStore() (string, error) {
	stored, err := c.readSettings()
	return c.getWorkStoreURL(stored), err
}

// LoadProfile returns the scaled profile that the cluster has, or would start with, under options, and its scale.
func (c Cluster) LoadProfile(options Options) (*profile.Profile, float64, error) {
	return c.loadProfile(options, (*profile.Profile).OverlayPrices)
}

// LoadRegions returns a profile with the regions of LoadProfile. For a running cluster, which has validated its
// profile, it may lack all else.
func (c Cluster) LoadRegions(options Options) (*profile.Profile, error) {
	if stored, err := c.readSettings(); err == nil && stored.ProfileDirectory != "" && c.OutlivesCommands() {
		return profile.LoadRegions(cmp.Or(options.ProfileDirectory, c.joinPath("profile")))
	}
	network, _, err := c.LoadProfile(options)
	return network, err
}

func (c Cluster) loadProfile(options Options, overlayPrices func(*profile.Profile, string) (*profile.Profile, error),
) (*profile.Profile, float64, error) {
	stored, err := c.readSettings()
	if err != nil {
		return nil, 0, err
	}
	var network *profile.Profile
	merged := options.mergeOnto(stored.Options)
	if options.ProfileDirectory != "" || stored.ProfileDirectory != "" {
		if network, err = profile.Load(cmp.Or(options.ProfileDirectory, c.joinPath("profile"))); err != nil {
			return nil, 0, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
		}
	} else if network = profile.Builtin(); !merged.IsRealistic {
		network = network.StripDelays()
	}
	if merged.PricesPath != "" {
		if network, err = overlayPrices(network, cmp.Or(options.PricesPath, c.joinPath(pricesFileName))); err != nil {
			return nil, 0, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
		}
	}
	if merged.IsRealistic {
		network = scenario.CompleteProfile(network)
	}
	return network.Scale(merged.Scale), merged.Scale, nil
}

func computeProfileDigest(network *profile.Profile) (string, error) {
	files, err := network.FormatFiles()
	if err != nil {
		return "", err
	}
	encoded, err := json.Marshal(files) // It sorts the names.
	return fmt.Sprintf("%x", sha256.Sum256(encoded)), err
}

// computeInputDigest identifies the content of the profile and prices files that options name.
// It returns "" if one cannot be read.
func computeInputDigest(options Options) string {
	var paths []string
	if options.ProfileDirectory != "" {
		entries, err := os.ReadDir(options.ProfileDirectory)
		if err != nil {
			return ""
		}
		for _, entry := range entries {
			if filepath.Ext(entry.Name()) == ".csv" {
				paths = append(paths, filepath.Join(options.ProfileDirectory, entry.Name()))
			}
		}
	}
	if options.PricesPath != "" {
		paths = append(paths, options.PricesPath)
	}
	hash := sha256.New()
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // A pipe can be read only once.
			return ""
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return ""
		}
		fmt.Fprintf(hash, "%q %x\n", path, sha256.Sum256(content))
	}
	return fmt.Sprintf("%x", hash.Sum(nil))
}

// writeSettings prepares the state directory for a start from stopped.
func (c Cluster) writeSettings(stored settings, options Options) error {
	updated := settings{
		Version: settingsVersion, Options: options.mergeOnto(stored.Options), Addresses: map[string]string{},
	}
	updated.ConfiguredBudget = options.ConfiguredBudget
	updated.ConfiguredWebhookURL = options.ConfiguredWebhookURL
	if stored.CoordinatorCount != 0 && updated.CoordinatorCount != stored.CoordinatorCount {
		return fmt.Errorf("%w: %s was created with --coordinators %d",
			ErrInvalidOptions, c.Directory, stored.CoordinatorCount)
	}
	// The work store holds the manifests and the spend limit records of existing jobs.
	if stored.Version != 0 && updated.WorkStoreURL != stored.WorkStoreURL {
		return fmt.Errorf("%w: %s was created with --work-store %s; choose another --state-dir",
			ErrInvalidOptions, c.Directory, c.getWorkStoreURL(stored))
	}
	service, err := c.resolveWorkStoreService(updated.WorkStoreURL, stored.WorkStoreService)
	if err != nil {
		return err
	}
	updated.WorkStoreService = service
	updated.InputDigest = computeInputDigest(options)
	if err := c.copyInputFiles(options); err != nil {
		return err
	}
	// The nodes report a stored profile that they cannot load.
	if network, _, err := c.loadProfile(options, (*profile.Profile).OverlayStoredPrices); err == nil {
		if updated.ProfileDigest, err = computeProfileDigest(network); err != nil {
			return err
		}
	}
	if stored.Version == 0 {
		if _, err := pki.CreateFiles(c.Directory); err != nil {
			return err
		}
	}
	if stored.Version == 0 && updated.WorkStoreURL != "" {
		if _, err := workstore.Initialize(context.Background(), updated.WorkStoreURL, false); err != nil {
			return err
		}
	}
	for _, id := range updated.listNodeIDs() {
		listener, err := listenOnStablePort(stored.Addresses[id])
		if err != nil {
			return err
		}
		defer listener.Close()
		updated.Addresses[id] = listener.Addr().String()
	}
	encoded, err := json.MarshalIndent(updated, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.joinPath("cluster.json"), encoded, 0o600)
}

// resolveWorkStoreService returns the service that a node would use for url if this process started it.
// It fails if that differs from a recordedService that is not empty.
func (c Cluster) resolveWorkStoreService(url, recordedService string) (string, error) {
	service, err := coordinator.ResolveWorkStoreService(context.Background(), url)
	if err != nil {
		return "", fmt.Errorf("%w: the work store %q: %w", ErrInvalidOptions, url, err)
	}
	if recordedService != "" && service != recordedService {
		return "", fmt.Errorf("%w: the work store %q is at %s, but this environment names %s; use a remote for the "+
			"other server, or, if the work store has moved, delete work_store_service from %s",
			ErrInvalidOptions, url, recordedService, service, c.joinPath("cluster.json"))
	}
	return service, nil
}

// copyInputFiles validates the profile, prices and scenario that options name, and saves them in the state directory.
func (c Cluster) copyInputFiles(options Options) error {
	if options.ProfileDirectory != "" {
		network, err := profile.Load(options.ProfileDirectory)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
		}
		if err := network.Save(c.joinPath("profile")); err != nil {
			return err
		}
	}
	if options.PricesPath != "" {
		prices, err := os.ReadFile(options.PricesPath)
		if _, _, loadErr := c.LoadProfile(options); err != nil || loadErr != nil {
			return cmp.Or(loadErr, err)
		}
		if err := renameio.WriteFile(c.joinPath(pricesFileName), prices, 0o600); err != nil {
			return err
		}
	}
	if options.ScenarioPath != "" {
		events, err := scenario.Load(options.ScenarioPath)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
		}
		if err := events.Save(c.joinPath(scenarioFileName)); err != nil {
			return err
		}
	}
	return nil
}

// listenOnStablePort picks an address that no other socket is likely to take while its node restarts.
// The port is below the usual ephemeral range. It prefers previousAddress, so that links to the status page last.
func listenOnStablePort(previousAddress string) (listener net.Listener, err error) {
	if previousAddress != "" {
		if listener, err = net.Listen("tcp", previousAddress); err == nil {
			return listener, nil
		}
	}
	const firstPort, portCount, attemptCount = 10000, 22000, 100
	for range attemptCount {
		if listener, err = net.Listen("tcp",
			fmt.Sprintf("%s:%d", chooseLoopbackHost(), firstPort+rand.N(portCount))); err == nil {
			break
		}
	}
	return listener, err
}

// chooseLoopbackHost avoids 127.0.0.1, whose ports outgoing connections and other clusters use, where the system
// routes all of 127.0.0.0/8.
func chooseLoopbackHost() string {
	if runtime.GOOS != "linux" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.1.%d.%d", rand.N(256), 1+rand.N(254))
}
