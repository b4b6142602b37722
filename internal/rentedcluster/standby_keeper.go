package rentedcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// minLaterLifetime applies after the first standby, when the job has shown that it is not short.
	minLaterLifetime   = time.Hour
	keeperPollInterval = 200 * time.Millisecond
	// paymentTimeout covers a spend limit record. A job that has not paid by then cannot afford the standby for now.
	paymentTimeout = 30 * time.Second
	// The delay before the next standby doubles with each that fails, or is lost before maxRetryDelay has passed.
	minRetryDelay = time.Second
	maxRetryDelay = 10 * time.Minute
)

// A rentalCredit is money that jobs have paid for coordinators' VMs, and that none has used.
type rentalCredit struct {
	Amount units.Money
	// Month is the last one whose budget Amount counts against. It pays only for a VM whose billing ends in that month.
	Month string
}

func formatBillingMonth(terminationTime time.Time) string {
	return hopcopyv1.FormatMonth(terminationTime.Add(cloud.DefaultShutdownTime))
}

// getAmount returns what the credit pays of a VM with terminationTime.
func (c *rentalCredit) getAmount(terminationTime time.Time) units.Money {
	if c.Month != formatBillingMonth(terminationTime) {
		return 0
	}
	return c.Amount
}

// addAmount adds amount, which may be negative, on behalf of a VM with terminationTime.
func (c *rentalCredit) addAmount(amount units.Money, terminationTime time.Time) {
	*c = rentalCredit{c.getAmount(terminationTime) + amount, formatBillingMonth(terminationTime)}
}

// addUnusedTime adds what a VM that is deleted by now would have cost until its terminationTime.
func (c *rentalCredit) addUnusedTime(terminationTime time.Time) {
	c.addAmount(coordinatorPrice.ComputeCost(max(time.Until(terminationTime), 0)), terminationTime)
}

// A standbyAvailability states whether a second process could delete the cluster's VMs.
type standbyAvailability int

const (
	// standbyPending lasts until an attempt to rent one fails or is overdue.
	standbyPending standbyAvailability = iota
	standbyReady
	standbyUnavailable
)

// standbyStatus is what other goroutines read of a standbyKeeper.
type standbyStatus struct {
	charge funding.StandbyCharge
	// peer is set from the creation of a standby's VM, so that gateways know its address before it can take over.
	peer *wire.Peer
	// standby is set while that VM has all records.
	standby *tenure
	// pendingDeadline is when standbyPending ends.
	pendingDeadline time.Time
}

// A standbyKeeper keeps one standby while a job is active, and hands over to it before the coordinator's VM ends.
type standbyKeeper struct {
	host *host
	// credit and isFirst belong to the goroutine of run.
	credit  rentalCredit
	isFirst bool

	mutex  sync.Mutex
	status standbyStatus
}

func newStandbyKeeper(h *host) *standbyKeeper {
	k := &standbyKeeper{host: h, credit: h.content.Predecessor.Credit, isFirst: !h.content.isStandby()}
	if h.content.Settings.Standby {
		k.setPendingTimeout(cloud.StartTimeout)
	}
	return k
}

func (k *standbyKeeper) getStatus() standbyStatus {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.status
}

func (k *standbyKeeper) updateStatus(update func(*standbyStatus)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	update(&k.status)
}

func (k *standbyKeeper) setPendingTimeout(timeout time.Duration) {
	k.updateStatus(func(status *standbyStatus) { status.pendingDeadline = time.Now().Add(timeout) })
}

func (k *standbyKeeper) getAvailability() standbyAvailability {
	switch status := k.getStatus(); {
	case status.standby != nil:
		return standbyReady
	case time.Now().Before(status.pendingDeadline):
		return standbyPending
	default:
		return standbyUnavailable
	}
}

// run returns when ctx ends, with the name of a VM that may exist. It deletes other VMs of the rental only while no
// standby can take over, so it never deletes its own successor.
func (k *standbyKeeper) run(ctx context.Context) (lastName string) {
	h := k.host
	lastName = h.content.Predecessor.Name
	refundTime := h.content.Predecessor.TerminationTime
	delays := backoff.ExponentialBackOff{InitialInterval: minRetryDelay, MaxInterval: maxRetryDelay, Multiplier: 2}
	for delay := time.Duration(0); h.content.Settings.Standby; {
		if lastName != "" && h.deleteOtherVMs(ctx, lastName) != nil {
			break
		}
		if !refundTime.IsZero() {
			k.credit.addUnusedTime(refundTime)
		}
		lastName, refundTime = "", time.Time{}
		name := generateStandbyName(parseRentalName(h.content.Name))
		if concurrent.Sleep(ctx, delay) != nil {
			break
		}
		paid, err := k.collectPayment(ctx, name)
		if err != nil {
			break
		}
		vm, ended, err := k.startStandby(ctx, name, paid)
		if errors.Is(err, provision.ErrNoCapacity) {
			k.credit.addAmount(computeRentalCost(paid.Lifetime), paid.TerminationTime)
		} else {
			lastName, refundTime = name, paid.TerminationTime
		}
		if err != nil {
			h.logger.Warn("renting a standby failed", "name", name, "error", err)
			k.setPendingTimeout(0)
			delay = delays.NextBackOff()
			// The deletion that precedes the refund must find a VM that the provider creates late.
			if lastName != "" && vm.Name == "" && concurrent.Sleep(ctx, cloud.VisibilityTimeout) != nil {
				break
			}
			continue
		}
		startTime := time.Now()
		isLost := k.keepStandby(ctx, name, paid, ended)
		if !isLost || time.Since(startTime) >= maxRetryDelay {
			delays.Reset()
		}
		delay = delays.NextBackOff() - minRetryDelay
	}
	return lastName
}

func formatCoordinatorAddress(vm cloud.VM) string {
	return net.JoinHostPort(vm.Address, fmt.Sprint(cloud.CoordinatorPort))
}

// chooseLifetime returns that of a standby which job would pay for now, or zero if it would be of no use.
func (k *standbyKeeper) chooseLifetime(job *hopcopyv1.Job) time.Duration {
	h := k.host
	settings := &h.content.Settings
	lifetime := settings.chooseJobLifetime(job.GetSpec(), computeUnspentCap(job))
	if k.isFirst {
		lifetime = chooseFirstStandbyLifetime(min(lifetime, h.content.Lifetime))
	} else {
		lifetime = max(lifetime, min(minLaterLifetime, settings.CoordinatorLifetime))
	}
	if !h.supervisor.hasClient() { // Nothing renews the credentials.
		lifetime = time.Until(h.credentials.getCredentials().limitByExpiry(time.Now().Add(lifetime)))
	}
	if job == nil || !time.Now().Before(h.computePauseTime()) {
		return 0
	}
	return max(lifetime, 0)
}

func computeUnspentCap(job *hopcopyv1.Job) units.Money {
	return cmp.Or(units.Money(job.GetMaxCostNanodollars()), units.MaxMoney) - units.Money(job.GetSpentNanodollars())
}

// collectPayment returns once the credit has paid for the VM with name. It fails only when ctx ends.
func (k *standbyKeeper) collectPayment(ctx context.Context, name string) (paid tenure, _ error) {
	var charge funding.StandbyCharge
	var chargeTime time.Time
	isPaid := concurrent.PollUntil(ctx, keeperPollInterval, func() bool {
		if amount, isBilled := k.host.supervisor.findCharge(charge.Name); isBilled {
			k.credit.addAmount(amount, paid.TerminationTime)
			// The bill may have an earlier value of charge, which then shortens the lifetime.
			paid = startTenure(min(paid.Lifetime, computeAffordableLifetime(k.credit.Amount)))
			return true
		}
		job := k.host.supervisor.findPayer()
		charge = funding.StandbyCharge{}
		if paid = startTenure(k.chooseLifetime(job)); paid.Lifetime > 0 {
			charge = funding.StandbyCharge{
				Name: name, JobID: job.GetId(), EndTime: paid.TerminationTime.Add(cloud.DefaultShutdownTime),
				Cost: max(computeRentalCost(paid.Lifetime)-k.credit.getAmount(paid.TerminationTime), 0),
			}
		}
		if job == nil || chargeTime.IsZero() {
			chargeTime = time.Now()
		}
		k.updateStatus(func(status *standbyStatus) {
			status.charge = charge
			if time.Now().Before(status.pendingDeadline) {
				status.pendingDeadline = chargeTime.Add(paymentTimeout)
			}
		})
		return false
	})
	if !isPaid {
		return paid, ctx.Err()
	}
	k.updateStatus(func(status *standbyStatus) {
		status.charge = funding.StandbyCharge{}
		if time.Now().Before(status.pendingDeadline) {
			status.pendingDeadline = time.Now().Add(cloud.StartTimeout)
		}
	})
	k.credit.addAmount(-computeRentalCost(paid.Lifetime), paid.TerminationTime)
	return paid, nil
}

// startStandby returns a VM without a name unless the provider has confirmed it. ended is as in mirror.Primary.Attach.
func (k *standbyKeeper) startStandby(
	ctx context.Context, name string, paid tenure,
) (_ cloud.VM, ended <-chan struct{}, _ error) {
	h := k.host
	ctx, cancel := context.WithTimeout(ctx, 2*cloud.StartTimeout)
	defer cancel()
	credentials, issueErr := h.issueCredentials(pki.RoleClient)
	joinToken := rand.Text()
	request, err := buildCoordinatorRequest(h.driver, h.binary, h.authority, joinToken, h.content.WorkStore.Region)
	if err := cmp.Or(issueErr, err, h.driver.PrepareRegion(ctx, request.Region)); err != nil {
		return cloud.VM{}, nil, &provision.RefusalError{Kind: provision.RefusalRequest, Cause: err}
	}
	request.Name, request.TerminationTime = name, paid.TerminationTime
	vm, err := rentVM(ctx, h.driver, request)
	if err != nil {
		return cloud.VM{}, nil, err
	}
	k.updateStatus(func(status *standbyStatus) {
		status.peer = &wire.Peer{Id: name, Region: profile.ControlRegion, Address: formatCoordinatorAddress(vm)}
	})
	content := h.content
	content.Name, content.Address, content.tenure = name, formatCoordinatorAddress(vm), paid
	content.Predecessor = predecessor{h.content.Name, h.content.TerminationTime, k.credit}
	content.Credentials = h.credentials.getCredentials()
	content.PrepaidCost, content.ClientID, content.PendingEvents, content.LostName = 0, "", nil, ""
	if err := sendLaunchConfig(ctx, credentials, joinToken, h.binary, content, h.driver, vm); err != nil {
		return vm, nil, err
	}
	conn, err := h.dialStandby(ctx, name, vm.Address)
	if err != nil {
		return vm, nil, err
	}
	ended, err = h.primary.Attach(ctx, conn, newWitness(content.WorkStore.URL, name, h.logger))
	return vm, ended, err
}

// keepStandby returns once standby can no longer take over, or ctx has ended. A promotion ends ctx.
func (k *standbyKeeper) keepStandby(
	ctx context.Context, name string, standby tenure, ended <-chan struct{},
) (isLost bool) {
	h := k.host
	h.logger.Info("the standby is ready", "name", name, "termination_time", standby.TerminationTime)
	k.isFirst = false
	k.updateStatus(func(status *standbyStatus) { status.standby = &standby })
	requestTakeover := sync.OnceFunc(h.primary.RequestTakeover)
	for isLost = true; ; {
		select {
		case <-ctx.Done():
			return isLost
		case <-ended:
			k.updateStatus(func(status *standbyStatus) {
				status.standby, status.pendingDeadline = nil, time.Now().Add(cloud.StartTimeout)
			})
			return isLost
		case <-time.After(keeperPollInterval):
		}
		nextLifetime := k.chooseLifetime(h.supervisor.findPayer())
		switch chooseStandbyStep(time.Now(), h.content.tenure, standby, nextLifetime) {
		case handOverToStandby:
			requestTakeover()
		case replaceStandby:
			isLost = h.primary.ReleaseStandby() != nil
		case keepStandby:
		}
	}
}
