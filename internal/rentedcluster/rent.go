package rentedcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

const (
	// A coordinator is rented for coordinatorShare of the unspent cap, within these limits.
	// Azure's shutdown schedule allows less than a day.
	coordinatorShare = 0.01
	minLifetime      = 30 * time.Minute
	maxLifetime      = 23 * time.Hour
)

// Order describes what a command needs of the cluster.
type Order struct {
	Action Action
	// Spec is set for ActionSubmit only.
	Spec *hopcopyv1.JobSpec
	// IsOwnJob selects the job of the command. For ActionSubmit, it is called only with unfinished ones.
	IsOwnJob func(*hopcopyv1.Job) bool
	// MaxCost is nil if the command sets no cap.
	MaxCost *units.Money
	// Profile is not scaled.
	Profile *profile.Profile
	// ProfileChoice is zero if Profile is that of the Settings. Later commands keep any other for the job.
	ProfileChoice ProfileChoice
	// RequestID is that of the submit or the resume.
	RequestID string
	// Confirm is called before anything is rented, with the job that is continued or nil. Its error ends the command.
	Confirm func(unfinished *hopcopyv1.Job, request quote.Request) error
	// IsInteractive means that Confirm waits for the user, so other commands of this machine may run meanwhile.
	IsInteractive bool
	// IsDetached means that the command does not follow its job, and so renews no credentials.
	IsDetached bool

	// continuesLostJob is set for a command that was attached to a lost rental. lost is that rental's last record.
	continuesLostJob bool
	lost             livenessRecord
}

// maySpend reports whether the command starts or continues the work of a job.
func (o Order) maySpend() bool { return o.Action == ActionSubmit || o.Action == ActionResume }

// findUnfinishedJob returns the element of jobs that the command continues, or nil.
func (o Order) findUnfinishedJob(jobs SavedJobs) *hopcopyv1.Job {
	for _, job := range jobs {
		if (IsUnfinished(job) || o.Action == ActionCancel && hasLostCleanup(job)) && o.IsOwnJob(job) {
			return job
		}
	}
	return nil
}

// resolveMaxCost returns the cap that the job has after the command, or units.MaxMoney if it is not known yet.
func (o Order) resolveMaxCost(unfinished *hopcopyv1.Job) units.Money {
	maxCost := unfinished.GetMaxCostNanodollars()
	if o.Action != ActionCancel {
		maxCost = max(maxCost, unfinished.GetUnloweredMaxCostNanodollars())
	}
	return *cmp.Or(o.MaxCost, new(cmp.Or(units.Money(maxCost), units.MaxMoney)))
}

// Action is what a command does to its job.
type Action int

// ActionRead never rents a coordinator, and ActionSubmit always needs one. The others need one for an unfinished job.
const (
	ActionRead Action = iota
	ActionSubmit
	ActionResume
	ActionCancel
)

// ErrCapTooLow means that a job's cap, or the monthly budget, does not cover its first VMs.
var ErrCapTooLow = errors.New("does not cover the first VMs")

// IsRefusal reports whether err means that a job's first VMs cannot be rented within its cap, the budget or a quota.
func IsRefusal(err error) bool { return errors.Is(err, ErrCapTooLow) || errors.Is(err, ErrNoQuota) }

var errJobsChanged = errors.New("another machine has run a job during this rental; run the same command again")

var errCreationUnknown = errors.New("the provider may still create the VM; the next hopcopy command deletes it")

func (s *Settings) chooseLifetime(unspentCap units.Money) time.Duration {
	affordableHours := unspentCap.USD() * coordinatorShare / float64(coordinatorPrice)
	return min(max(units.ConvertSeconds(affordableHours*3600), minLifetime), s.CoordinatorLifetime)
}

// chooseJobLifetime ignores the cap of a job that reserves only its quote, because it says nothing of its duration.
func (s *Settings) chooseJobLifetime(spec *hopcopyv1.JobSpec, unspentCap units.Money) time.Duration {
	if spec.GetReservesQuote() {
		unspentCap = 0
	}
	return s.chooseLifetime(unspentCap)
}

// chooseFirstStandbyLifetime makes a short job pay less, and the two VMs of a long one end at different times.
func chooseFirstStandbyLifetime(coordinatorLifetime time.Duration) time.Duration {
	return coordinatorLifetime / 2
}

// computeStandbyCost returns what the first standby of a coordinator with lifetime costs at most.
func (s *Settings) computeStandbyCost(lifetime time.Duration) units.Money {
	if !s.Standby {
		return 0
	}
	return computeRentalCost(chooseFirstStandbyLifetime(lifetime))
}

// computeFirstCost returns the cost of a coordinator with lifetime, and of its first standby.
func (s *Settings) computeFirstCost(lifetime time.Duration) units.Money {
	return computeRentalCost(lifetime) + s.computeStandbyCost(lifetime)
}

// computeNextCost bounds computeFirstCost for a job whose cap is maxCost plus that cost.
func (s *Settings) computeNextCost(maxCost units.Money) units.Money {
	return s.computeFirstCost(s.chooseLifetime(maxCost + s.computeFirstCost(maxLifetime)))
}

// computeCancelCost returns that of the coordinator which a cancel rents under an exhausted cap.
func (s *Settings) computeCancelCost() units.Money { return computeRentalCost(s.chooseLifetime(0)) }

// computeWaitPrice bounds what a coordinator and its standby cost while they succeed each other.
func (s *Settings) computeWaitPrice() units.USDPerHour {
	lifetime, vmCount := min(minLaterLifetime, s.CoordinatorLifetime), 1.0
	if s.Standby {
		vmCount++
	}
	usedTime := lifetime - computeHandoverLead(lifetime)
	return units.USDPerHour(vmCount * computeRentalCost(lifetime).USD() / usedTime.Hours())
}

// ApplyToQuote adds the coordinator's cost and the lease to request, which has its spec and its profile.
// It also removes the relay regions of other providers.
func (s *Settings) ApplyToQuote(request *quote.Request) {
	maxCost := cmp.Or(units.Money(request.Spec.GetMaxCostNanodollars()), units.MaxMoney)
	request.Spent = s.computeFirstCost(s.chooseJobLifetime(request.Spec, maxCost))
	request.UnplannedCost = s.computeCancelCost()
	request.Lease = s.Lease + cloud.DefaultShutdownTime
	request.Profile = request.Profile.EditRegions(func(region *profile.Region) {
		provider, _ := cloud.SplitRegion(region.Name)
		if !slices.Contains(s.Providers, provider) && !request.Spec.IsEndpointRegion(region.Name) {
			region.MaxVMs = 0
		}
	})
}

// buildQuoteRequest returns the argument of order.Confirm. unfinished is an element of jobs, or nil.
func (c *Cluster) buildQuoteRequest(order Order, jobs SavedJobs, unfinished *hopcopyv1.Job) quote.Request {
	request := quote.Request{Spec: cmp.Or(order.Spec, unfinished.GetSpec()), Profile: order.Profile}
	c.ApplyToQuote(&request)
	if maxCost := order.resolveMaxCost(unfinished); maxCost < units.MaxMoney {
		spent := units.Money(unfinished.GetSpentNanodollars())
		request.MaxCost = new(min(maxCost, spent+jobs.computeUnspentBudget(c.Supervision.MonthlyBudget)))
	}
	return request
}

// rentCoordinator rents a coordinator for a cluster that has none.
// unfinished is the element of jobs that order continues, or nil.
func (c *Cluster) rentCoordinator(
	ctx context.Context, record *rentalRecord, order Order, jobs SavedJobs, unfinished *hopcopyv1.Job,
) error {
	drivers, err := c.connectProviders(ctx)
	if err != nil {
		return err
	}
	resolved, err := c.resolveProfile(ctx, order, unfinished)
	if err := cmp.Or(err, c.checkBudgetCoverage(ctx)); err != nil {
		return err
	}
	order.Profile = resolved.Profile
	maxCost := order.resolveMaxCost(unfinished)
	spent := units.Money(unfinished.GetSpentNanodollars())
	unspentBudget := jobs.computeUnspentBudget(c.Supervision.MonthlyBudget)
	spec := cmp.Or(order.Spec, unfinished.GetSpec())
	lifetime := c.chooseJobLifetime(spec, min(maxCost-spent, unspentBudget))
	lifetime, err = c.limitLifetime(ctx, lifetime, drivers, order.IsDetached)
	if err != nil {
		return err
	}
	region := spec.GetSource().GetRegion()
	content := launchConfig{
		Settings: c.Settings, Name: generateRentalName(), AuthorityPEM: c.authority.PEM(),
		PrepaidCost: record.UnpaidCost + computeRentalCost(lifetime), ClientID: c.clientID,
		Supervision: c.Supervision, ExternalSpend: jobs.sumMonthlySpend(region), WorkStore: WorkStore{Region: region},
		ProfileFiles: resolved.files, PendingEvents: record.groupPendingEvents(),
		LostName: order.lost.Name, RentalStartTime: order.lost.StartTime, PayerID: unfinished.GetId(),
	}
	binary, err := cloud.LoadBinary(c.GatewayBinary)
	if err != nil {
		return err
	}
	pricing := funding.NewRentalPricing(order.Profile, c.Lease).
		ApplyRental(funding.Rental{ShutdownTime: cloud.DefaultShutdownTime, BootBytes: binary.ComputeDownloadBytes()})
	firstCost := content.PrepaidCost
	if order.Action != ActionCancel {
		firstCost += c.computeStandbyCost(lifetime)
	}
	required := firstCost
	if order.Spec != nil {
		// Without it, the coordinator would refuse the job at once.
		required += pricing.CoverFilters(order.Spec).ComputeMinBudget(order.Spec)
	}
	switch {
	case spent+required > maxCost:
		return fmt.Errorf("the cap %w: it is %v, expected at least %v before any data is sent",
			ErrCapTooLow, maxCost, spent+required)
	case required > unspentBudget:
		return fmt.Errorf("the monthly budget of %v %w: %v of it is left, expected at least %v",
			c.Supervision.MonthlyBudget, ErrCapTooLow, unspentBudget, required)
	}
	if order.Action != ActionCancel {
		if err := c.checkEndpointQuotas(ctx, order.Profile, spec); err != nil {
			return err
		}
	}
	request := c.buildQuoteRequest(order, jobs, unfinished)
	request.Spent = firstCost
	request.BootCost = pricing.Allowances.VM.BootCost
	if err := order.Confirm(unfinished, request); err != nil {
		return err
	}
	if err := c.checkJobsUnchanged(ctx, order, jobs); err != nil {
		return err
	}
	if content.WorkStore.URL, err = c.prepareWorkStore(ctx, content.WorkStore); err != nil {
		return err
	}
	c.releaseCleanupMarkers(ctx, record)
	if err := checkNoOtherCleanup(ctx, record, content.WorkStore.URL); err != nil {
		return err
	}
	if err := cmp.Or(c.registerRegion(ctx, region), c.saveProfile(ctx, order, unfinished, resolved)); err != nil {
		return err
	}
	if err := c.endLostCleanups(ctx, jobs, unfinished, region); err != nil {
		return err
	}
	content.ExternalEndedJobIDs = slices.Concat(record.ForgottenJobIDs, jobs.listEndedJobIDs(region))
	fmt.Fprintf(c.Log, "Renting a coordinator in %s for up to %v (%v of the cap).\n",
		content.WorkStore.Region, lifetime.Round(time.Minute), content.PrepaidCost)
	prepareLaunchConfig := func() error {
		if err := checkNoOtherCleanup(ctx, record, content.WorkStore.URL); err != nil {
			return err
		}
		if c.Supervision.MonthlyBudget != 0 {
			if err := c.checkJobsUnchanged(ctx, order, jobs); err != nil {
				return err
			}
		}
		if unfinished == nil && order.hasOwnProfile() { // A cleanup may have emptied the bucket during the rental.
			if err := c.saveProfile(ctx, order, nil, resolved); err != nil {
				return err
			}
		}
		return c.shareTokenSalt(ctx, content.WorkStore.URL, len(jobs) > 0)
	}
	if err = c.startCoordinator(ctx, record, drivers, binary, content, lifetime, prepareLaunchConfig); err != nil {
		return c.abortRental(ctx, record, drivers, region, err)
	}
	record.isRentedByCommand = true
	return nil
}

// checkJobsUnchanged fails if another machine has run a job since jobs were read. A confirmation can take any time,
// and only a listed coordinator keeps other machines from renting one.
func (c *Cluster) checkJobsUnchanged(ctx context.Context, order Order, jobs SavedJobs) error {
	history := c.readHistory(ctx, "")
	if err := c.checkHistory(history, order); err != nil {
		return err
	}
	if !slices.EqualFunc(jobs, history.jobs, func(a, b *hopcopyv1.Job) bool {
		return a.GetId() == b.GetId() && a.GetState() == b.GetState() && a.GetSpentNanodollars() == b.GetSpentNanodollars()
	}) {
		return errJobsChanged
	}
	return c.checkBudgetCoverage(ctx)
}

// abortRental deletes a coordinator whose start in regionName has failed with cause.
func (c *Cluster) abortRental(
	ctx context.Context, record *rentalRecord, drivers map[string]cloud.Driver, regionName string, cause error,
) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cloud.DefaultShutdownTime)
	defer cancel()
	provider, region := cloud.SplitRegion(regionName)
	cause = fmt.Errorf("start a coordinator in %s: %w", regionName, cause)
	if errors.Is(cause, errCreationUnknown) { // The record keeps the name, so the rental's cost keeps accruing.
		return errors.Join(cause, drivers[provider].DeleteVM(ctx, region, record.Name))
	}
	return errors.Join(cause, c.deleteCoordinator(ctx, record, drivers[provider]))
}

// startCoordinator calls prepareLaunchConfig once no other coordinator exists or can start.
func (c *Cluster) startCoordinator(ctx context.Context, record *rentalRecord, drivers map[string]cloud.Driver,
	binary *cloud.Binary, content launchConfig, lifetime time.Duration, prepareLaunchConfig func() error,
) error {
	provider, region := cloud.SplitRegion(content.WorkStore.Region)
	driver := drivers[provider]
	prepareCtx, cancel := context.WithTimeout(ctx, cloud.StartTimeout)
	defer cancel()
	if err := driver.PrepareRegion(prepareCtx, region); err != nil {
		return err
	}
	record.StartTime = time.Now()
	record.TerminationTime = record.StartTime.Add(lifetime)
	content.tenure = tenure{lifetime, record.TerminationTime}
	var err error
	if content.Credentials, err = exportCredentials(ctx, drivers); err != nil {
		return err
	}
	joinToken := rand.Text()
	request, err := buildCoordinatorRequest(driver, binary, c.authority, joinToken, content.WorkStore.Region)
	if err != nil {
		return err
	}
	request.Name, request.TerminationTime = content.Name, record.TerminationTime
	record.Name = content.Name
	record.MonthlyBudget = content.Supervision.MonthlyBudget
	record.ProfileDigest = jobProfile{files: content.ProfileFiles}.computeDigest()
	record.Region = content.WorkStore.Region
	if err := record.saveFile(); err != nil {
		return err
	}
	cancelNotice := context.AfterFunc(ctx, func() {
		fmt.Fprintf(c.Log, "Interrupted; waiting for the creation of VM %s, to delete it.\n", request.Name)
	})
	vm, err := rentVM(ctx, driver, request)
	cancelNotice()
	if errors.Is(err, provision.ErrNoCapacity) {
		record.Name = ""
	}
	if err != nil {
		return err
	}
	if err := c.checkSoleCoordinator(ctx, record, drivers); err != nil {
		return err
	}
	if err := prepareLaunchConfig(); err != nil {
		return err
	}
	content.Address = formatCoordinatorAddress(vm)
	if err := sendLaunchConfig(ctx, c.credentials, joinToken, binary, content, driver, vm); err != nil {
		return err
	}
	if err := c.waitForCoordinator(ctx, content.Address); err != nil {
		return err
	}
	record.Address = content.Address
	return record.saveFile()
}

// rentVM waits for the provider's answer even if ctx ends, because a deletion must not overtake the creation.
func rentVM(ctx context.Context, driver cloud.Driver, request cloud.Request) (cloud.VM, error) {
	startCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cloud.StartTimeout)
	defer cancel()
	vm, err := cloud.RentVM(startCtx, driver, request)
	if err != nil && !errors.Is(err, provision.ErrNoCapacity) {
		return vm, errors.Join(err, errCreationUnknown)
	}
	return vm, cmp.Or(err, ctx.Err())
}

// limitLifetime shortens lifetime to the first expiry of the credentials if the command isDetached, so that no job
// pays for unusable time.
func (c *Cluster) limitLifetime(
	ctx context.Context, lifetime time.Duration, drivers map[string]cloud.Driver, isDetached bool,
) (time.Duration, error) {
	credentials, err := exportCredentials(ctx, drivers)
	limit := lifetime
	for provider, expiry := range credentials.listExpiries() {
		remaining := time.Until(expiry)
		if remaining <= 0 {
			return 0, fmt.Errorf("the credentials for %s expired at %s", provider, expiry.Format(time.RFC3339))
		}
		if isDetached {
			limit = min(limit, remaining)
		}
		fmt.Fprintf(c.Log, "Warning: the credentials for %s expire in %v; the job pauses before that, unless a cp or "+
			"'job wait' is attached to renew them.\n", provider, remaining.Round(time.Minute))
	}
	return limit, err
}
