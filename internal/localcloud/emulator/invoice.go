package emulator

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// maxLagFraction is the share of a run for which the emulator may lag while the run's timing stays valid.
const maxLagFraction = 0.02

// Invoice is the emulator's own count of what jobs were billed.
type Invoice struct {
	// TotalUSD is EgressUSD + VMUSD + RequestsUSD. It excludes Overhead.
	TotalUSD  float64 `json:"total_usd"`
	EgressUSD float64 `json:"egress_usd"`
	VMUSD     float64 `json:"vm_usd"`
	// RequestsUSD is the fees of store requests, and the in-region fee of the bytes that they moved.
	RequestsUSD  float64       `json:"requests_usd"`
	RequestCount int64         `json:"request_count"`
	VMCount      int           `json:"vm_count"`
	VMSeconds    float64       `json:"vm_seconds"`
	Links        []LinkInvoice `json:"links"`
	// Overhead is the traffic between the coordinators over the cluster's life. No job pays for it.
	Overhead LinkInvoice `json:"overhead"`
	// LagSeconds is the longest total time for which the emulator was behind schedule in one VM's life.
	LagSeconds float64 `json:"lag_seconds"`
	// TimingValid is false when the lag is so long that the profile's rates may not have been delivered.
	TimingValid bool `json:"timing_valid"`
}

// LinkInvoice is the stream bytes of one direction between two regions, and their cost.
type LinkInvoice struct {
	Src   string      `json:"src"`
	Dst   string      `json:"dst"`
	Bytes units.Bytes `json:"bytes"`
	USD   float64     `json:"usd"`
}

// ReadInvoice returns the invoice of one job, or of all jobs if jobID is empty. The emulator of directory
// may be running or stopped. Usage is priced by the profile that was in force when it occurred.
func ReadInvoice(directory, jobID string) (Invoice, error) {
	billingDirectories, err := listBillingDirectories(directory)
	if err != nil {
		return Invoice{}, fmt.Errorf("read invoice: %w", err)
	}
	totals := newInvoiceTotals()
	var jobs []*billedJob
	for _, billingDirectory := range billingDirectories {
		added, err := totals.readBillingDirectory(billingDirectory)
		if err != nil {
			return Invoice{}, fmt.Errorf("read invoice: %w", err)
		}
		jobs = append(jobs, added...)
	}
	if err := totals.addJobs(jobs, jobID); err != nil {
		return Invoice{}, fmt.Errorf("read invoice: %w", err)
	}
	return totals.buildInvoice(), nil
}

// billedJob is the usage of one job under one profile.
type billedJob struct {
	// records is in order of start time.
	records []vmRecord
	prices  *profile.Profile
}

func compareStartTimes(a, b vmRecord) int { return a.StartTime.Compare(b.StartTime) }

// invoiceTotals sums VM records in exact units.
type invoiceTotals struct {
	volumes                            map[profile.LinkKey]units.Bytes
	linkCosts                          map[profile.LinkKey]units.Money
	egressCost, vmCost, storeCost      units.Money
	overheadBytes                      units.Bytes
	overheadCost                       units.Money
	requestCount                       int64
	vmCount                            int
	totalLifetime, maxLifetime, maxLag time.Duration
}

func newInvoiceTotals() *invoiceTotals {
	return &invoiceTotals{volumes: map[profile.LinkKey]units.Bytes{}, linkCosts: map[profile.LinkKey]units.Money{}}
}

// readBillingDirectory adds the directory's overhead, and returns its jobs.
func (t *invoiceTotals) readBillingDirectory(billingDirectory string) (jobs []*billedJob, err error) {
	prices, err := profile.Load(billingDirectory)
	if err != nil {
		return nil, err
	}
	overhead, _, err := readCounters(filepath.Join(billingDirectory, overheadFileName), overheadCounterCount)
	if err != nil {
		return nil, err
	}
	overheadBytes := units.Bytes(overhead[counterOverheadBytes])
	t.overheadBytes += overheadBytes
	t.overheadCost += prices.HighestPrice(profile.ControlRegion).ComputeCost(overheadBytes)

	paths, err := listPathsWithSuffix(billingDirectory, vmRecordSuffix)
	if err != nil {
		return nil, err
	}
	recordsByJob := map[string][]vmRecord{}
	for _, path := range paths {
		record, err := readVMRecord(path)
		if err != nil {
			return nil, err
		}
		recordsByJob[record.JobID] = append(recordsByJob[record.JobID], record)
	}
	for _, id := range slices.Sorted(maps.Keys(recordsByJob)) {
		slices.SortFunc(recordsByJob[id], compareStartTimes)
		jobs = append(jobs, &billedJob{recordsByJob[id], prices})
	}
	return jobs, nil
}

// addJobs prices the job with jobID, or all if it is empty. Each follows the volume of those that started earlier.
func (t *invoiceTotals) addJobs(jobs []*billedJob, jobID string) error {
	slices.SortStableFunc(jobs, func(a, b *billedJob) int { return compareStartTimes(a.records[0], b.records[0]) })
	others := newInvoiceTotals()
	for _, job := range jobs {
		usage := map[profile.TierPool]units.Bytes{}
		maps.Copy(usage, job.prices.Tariff.MonthToDate)
		for _, earlier := range []*invoiceTotals{t, others} {
			for key, volume := range earlier.volumes {
				link, _ := job.prices.LookupLink(key.Src, key.Dst)
				usage[link.GetTierPool()] += volume
			}
		}
		totals := t
		if jobID != "" && jobID != job.records[0].JobID {
			totals = others
		}
		if err := totals.addJob(job.records, job.prices.ReplaceUsage(usage)); err != nil {
			return err
		}
	}
	return nil
}

// addJob prices one job's records. Its volume tiers start from the month-to-date usage of prices.
func (t *invoiceTotals) addJob(records []vmRecord, prices *profile.Profile) error {
	volumes := map[profile.LinkKey]units.Bytes{}
	addVolume := func(src, dst string, size int64) {
		if size > 0 {
			volumes[profile.LinkKey{Src: src, Dst: dst}] += units.Bytes(size)
		}
	}
	for _, record := range records {
		region, err := prices.LookupRegion(record.Region)
		if err != nil {
			return err
		}
		counters := record.counters
		lifetime := time.Duration(counters[counterLifetimeNanos])
		t.vmCost += region.SelectVMType(record.InstanceType).ComputeAddedVMCost(record.PriorLifetime, lifetime)
		if record.PriorLifetime == 0 {
			t.vmCount++
		}
		t.totalLifetime += lifetime
		t.maxLifetime = max(t.maxLifetime, lifetime)
		t.maxLag = max(t.maxLag, time.Duration(counters[counterLagNanos]))
		readCount := counters[counterStoreReads]
		writeCount := counters[counterStoreWrites]
		t.requestCount += readCount + writeCount
		t.storeCost += region.ComputeStoreCost(readCount, writeCount, units.Bytes(counters[counterStoreBytes]))
		addVolume(profile.ControlRegion, region.Name, counters[counterBytesFromControl])
		for index, receiver := range record.Receivers {
			addVolume(region.Name, receiver, counters[counterFirstBytesSent+index])
		}
	}
	for key, cost := range prices.ComputeEgressCosts(volumes) {
		t.volumes[key] += volumes[key]
		t.linkCosts[key] += cost
		t.egressCost += cost
	}
	return nil
}

func (t *invoiceTotals) buildInvoice() Invoice {
	links := make([]LinkInvoice, 0, len(t.volumes))
	for _, key := range slices.SortedFunc(maps.Keys(t.volumes), profile.LinkKey.Compare) {
		links = append(links, LinkInvoice{Src: key.Src, Dst: key.Dst, Bytes: t.volumes[key], USD: t.linkCosts[key].USD()})
	}
	return Invoice{
		TotalUSD:     (t.egressCost + t.vmCost + t.storeCost).USD(),
		EgressUSD:    t.egressCost.USD(),
		VMUSD:        t.vmCost.USD(),
		RequestsUSD:  t.storeCost.USD(),
		RequestCount: t.requestCount,
		VMCount:      t.vmCount,
		VMSeconds:    t.totalLifetime.Seconds(),
		Links:        links,
		Overhead: LinkInvoice{
			Src: profile.ControlRegion, Dst: profile.ControlRegion, Bytes: t.overheadBytes, USD: t.overheadCost.USD(),
		},
		LagSeconds:  t.maxLag.Seconds(),
		TimingValid: t.maxLag.Seconds() <= maxLagFraction*t.maxLifetime.Seconds(),
	}
}
