// Package week runs "cp --watch" on the local or the fake cloud while runs finish at random times, and checks what each partner gets.
package week

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	sentinelName = "CopyComplete.txt"
	// Every region has this name after its provider, so that one bucket server can be in all of them.
	siteName = "site"
	// The prices of a VM and of its traffic have the ratio of a 10 Gbps VM at $1.50 an hour.
	usdPerGB          = 0.09
	vmUSDPerGbpsHour  = 0.15
	minBillingPerBoot = 1.5
	maxJobCostUSD     = 300
	// monthlyBudgetUSD is below the cap of one job.
	monthlyBudgetUSD = "100"
)

// Config describes the cloud and the partners.
type Config struct {
	Binary string
	// Directory is empty, and receives all files.
	Directory    string
	Seed         uint64
	PartnerCount int
	// UsesBuckets puts the source and the partners on an S3 server, whose requests take StoreLatency.
	UsesBuckets  bool
	StoreLatency time.Duration
	// UsesFakeCloud rents the coordinators and the gateways from the fake cloud. It requires UsesBuckets.
	UsesFakeCloud bool

	VMRate                 units.Gbps
	MaxVMs                 int
	BootTime, PollInterval time.Duration
}

// A Site is a source, its partners and a cluster.
type Site struct {
	Config
	cli harness.CLI
	// cloud is nil for a local cluster.
	cloud *fakecloud.Cloud
	// cleanups end the bucket servers and the fake cloud.
	cleanups []func()
	watch    *harness.Process
	// watchLog holds the output of the watches that have ended.
	watchLog strings.Builder
}

// StartSite returns a site without runs, whose cluster is running.
func StartSite(ctx context.Context, config Config) (*Site, error) {
	s := &Site{Config: config}
	if config.UsesFakeCloud && config.PartnerCount >= len(awsRegions) {
		return nil, fmt.Errorf(
			"PartnerCount is %d, expected less than %d on the fake cloud",
			config.PartnerCount,
			len(awsRegions),
		)
	}
	s.cli = harness.CLI{Binary: config.Binary, StateDirectory: filepath.Join(config.Directory, "state")}
	mesh := profiletest.Mesh{
		Region: profile.Region{
			MaxVMs: config.MaxVMs, VMEgress: config.VMRate, VMIngress: 1.6 * config.VMRate, VMPrice: s.getVMPrice(),
			VMBootTime: config.BootTime, VMMinimumBilling: s.getMinBilling(),
		},
		Link: profile.Link{RatePerVM: config.VMRate, Price: usdPerGB, RTT: 5 * time.Millisecond},
	}
	for index := sourceIndex; index < config.PartnerCount; index++ {
		mesh.Names = append(mesh.Names, s.formatRegion(index))
	}
	if config.UsesFakeCloud {
		mesh.Region.InstanceType, mesh.Region.VMCores = "c6in.8xlarge", 32
	}
	err := errors.Join(mesh.BuildProfile().Save(filepath.Join(config.Directory, "profile")),
		os.MkdirAll(s.joinPath(sourceIndex, ""), 0o755))
	if err == nil && config.UsesFakeCloud {
		err = s.startFakeCloud(mesh.Names)
	}
	if err == nil && config.UsesBuckets {
		err = s.startBucketServers(ctx)
	}
	if err == nil {
		err = errors.Join(s.writeDeliveryFile(), s.startCluster(ctx))
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Site) getVMPrice() units.USDPerHour { return units.USDPerHour(vmUSDPerGbpsHour * s.VMRate) }

func (s *Site) getMinBilling() time.Duration {
	return time.Duration(minBillingPerBoot * float64(s.BootTime))
}

// sourceIndex stands for the source where a partner's index is expected.
const sourceIndex = -1

func formatName(index int) string {
	if index == sourceIndex {
		return "lab"
	}
	return fmt.Sprintf("partner%02d", index+1)
}

// joinPath also finds the objects of a bucket, because the server keeps them as files.
func (s *Site) joinPath(index int, key string) string {
	return filepath.Join(s.Directory, "stores", formatName(index), "runs", key)
}

func (s *Site) formatRegion(index int) string {
	if s.UsesFakeCloud {
		return "aws:" + awsRegions[index-sourceIndex]
	}
	return formatName(index) + ":" + siteName
}

func (s *Site) formatLocation(index int) string {
	if s.UsesBuckets {
		return fmt.Sprintf("%s=s3://%s/runs", s.formatRegion(index), formatName(index))
	}
	return s.formatRegion(index) + "=" + s.joinPath(index, "")
}

// startBucketServers starts a server for each region name, behind one proxy. Other buckets are in the source's region.
func (s *Site) startBucketServers(ctx context.Context) error {
	serversByRegion, serversByBucket := map[string]*bucketserver.Server{}, map[string]*bucketserver.Server{}
	for index := sourceIndex; index < s.PartnerCount; index++ {
		_, region, _ := strings.Cut(s.formatRegion(index), ":")
		if serversByRegion[region] == nil {
			server, err := bucketserver.Start(ctx, "s3", region, filepath.Join(s.Directory, "stores"))
			if err != nil {
				return err
			}
			serversByRegion[region], s.cleanups = server, append(s.cleanups, server.Stop)
		}
		serversByBucket[formatName(index)] = serversByRegion[region]
		if index != sourceIndex {
			if err := serversByRegion[region].CreateBucket(ctx, formatName(index)); err != nil {
				return err
			}
		}
	}
	host := "127.0.0.1"
	if s.cloud != nil {
		host = s.cloud.Address
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return err
	}
	sourceServer := serversByBucket[formatName(sourceIndex)]
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		bucket, _, _ := strings.Cut(strings.TrimPrefix(request.In.URL.Path, "/"), "/")
		request.Out.URL.Scheme, request.Out.URL.Host = "http", cmp.Or(serversByBucket[bucket], sourceServer).Address
	}}
	// Without MaxConnsPerHost, the 100 gateways of a backlog exhaust the file descriptors of this process.
	proxy.Transport = &http.Transport{
		DialContext: bucketserver.DialServer, MaxConnsPerHost: 256, MaxIdleConnsPerHost: 256, DisableCompression: true,
	}
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ErrorLog = log.New(io.Discard, "", 0) // Gateways are killed during their requests.
	delayed := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		time.Sleep(s.StoreLatency)
		proxy.ServeHTTP(response, request)
	})}
	go func() { _ = delayed.Serve(listener) }() // It returns at Close.
	s.cleanups = append(s.cleanups, func() { delayed.Close() })
	proxied := *sourceServer
	proxied.Address = listener.Addr().String()
	if s.cloud != nil {
		s.cli.Environment = append(s.cli.Environment, "AWS_ENDPOINT_URL=http://"+proxied.Address)
	} else {
		s.cli.Environment = proxied.ListEnvironment()
	}
	return nil
}

func (s *Site) getDeliveryPath() string { return filepath.Join(s.Directory, "delivery.toml") }

func (s *Site) writeDeliveryFile() error {
	text := fmt.Sprintf("source = %q\nmax_cost = %d\npublish_last = [%q]\n", s.formatLocation(sourceIndex), maxJobCostUSD,
		sentinelName)
	for index := range s.PartnerCount {
		filter := `"+ **"`
		if index >= fullPartnerCount {
			filter = fmt.Sprintf(`"+ %s", "+ %s", "- **"`, formatSampleDirectory(index), sentinelName)
		}
		text += fmt.Sprintf(
			"[partners.%s]\ndestination = %q\nfilter = [%s]\n",
			formatName(index),
			s.formatLocation(index),
			filter,
		)
	}
	return os.WriteFile(s.getDeliveryPath(), []byte(text), 0o644)
}

// startCluster also restarts a coordinator that was killed.
func (s *Site) startCluster(ctx context.Context) error {
	if s.cloud != nil {
		return s.configureRentedCluster(ctx)
	}
	return s.cli.StartCluster(
		ctx,
		"--profile",
		filepath.Join(s.Directory, "profile"),
		"--monthly-budget",
		monthlyBudgetUSD,
	)
}

func (s *Site) startWatch(ctx context.Context) {
	s.watch = s.cli.StartCommand(ctx, "cp", "--delivery", s.getDeliveryPath(), "--watch", s.PollInterval.String(), "--yes")
}

// killWatch fails if the watch has ended by itself.
func (s *Site) killWatch() error {
	if s.watch == nil || s.watch.Process == nil {
		return nil
	}
	_ = s.watch.Process.Kill() // The exit code shows whether it was running.
	result := s.watch.WaitForResult()
	s.watch = nil
	s.watchLog.WriteString(result.Stderr)
	if result.ExitCode != -1 {
		return fmt.Errorf("the watch has exited with code %d: %s", result.ExitCode, result.Stderr)
	}
	return nil
}

// GetWatchLog returns the output of the watches that have ended.
func (s *Site) GetWatchLog() string { return s.watchLog.String() }

// Close ends all processes of the site.
func (s *Site) Close() error {
	for _, cleanup := range s.cleanups {
		defer cleanup()
	}
	if s.UsesFakeCloud {
		return s.killWatch()
	}
	return errors.Join(s.killWatch(), s.cli.StopCluster())
}
