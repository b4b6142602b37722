// Package meter meters a gateway's spend against the grants of the coordinator's ledger.
//
// Money is debited before the socket write or store request that it pays for. The meter keeps
//
//	spent + held <= grant limit                          for chunks and store requests
//	spent + held <= grant limit + control allowance / 3  for ACKs and writes of up to 1 KiB to peers
//	spent + held <= grant limit + control allowance      for control traffic
//
// Bytes that no call causes (handshakes, retransmissions, the coordinator's messages) are charged when they
// are observed, whatever the balance.
package meter

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// ControlLink is the key of control traffic, in both directions, in Snapshot.Links.
const ControlLink = "control"

// ErrLeaseExpired is returned by every debit after the lease deadline.
var ErrLeaseExpired = errors.New("the gateway's lease has expired")

// Grant is a limit on cumulative spend.
type Grant struct {
	Sequence uint64
	Limit    units.Money
}

// LinkUsage is the cumulative traffic to one region, packet headers included.
type LinkUsage struct {
	Bytes units.Bytes
	Spent units.Money
	// HeaderBytes is the part of Bytes for packet headers and TCP ACKs, and RetransmittedBytes that for TCP
	// retransmissions.
	HeaderBytes, RetransmittedBytes units.Bytes
}

func (u *LinkUsage) addUsage(other LinkUsage) {
	u.Bytes += other.Bytes
	u.Spent += other.Spent
	u.HeaderBytes += other.HeaderBytes
	u.RetransmittedBytes += other.RetransmittedBytes
}

// Snapshot is a consistent view of a Meter.
type Snapshot struct {
	// Grant is the last grant applied. After a recall its limit may exceed the requested one.
	Grant Grant
	// Spent never decreases. It includes control traffic and store requests.
	Spent units.Money
	// Held is reserved for segments that the kernel may send without another call, and by HoldForRequest.
	Held units.Money
	// Blocked is the money that blocked calls are waiting for.
	Blocked units.Money
	// Links is keyed by the receiving region or ControlLink.
	Links        map[string]LinkUsage
	RequestCount int64
	RequestSpent units.Money
	// Uptime is the age of the meter on the monotonic clock.
	Uptime time.Duration
}

// Meter accounts for the spend of one gateway. Its methods are safe for concurrent use.
type Meter struct {
	// IsEmulated means that sockets end at a local proxy, which emulates the billed link. Set it before the first use.
	IsEmulated bool

	controlAllowance units.Money
	startTime        time.Time
	lowBalance       chan struct{}

	// mutex also guards the accounting fields of every Conn.
	mutex         sync.Mutex
	grant         Grant
	leaseDeadline time.Time
	// requestDeadline is zero until it is set.
	requestDeadline time.Time
	spent, held     units.Money
	// controlReserve is the part of the grant that only control traffic may spend.
	controlReserve units.Money
	// lowBalanceThreshold is zero once the signal for the current grant has been sent.
	lowBalanceThreshold        units.Money
	highestPrice, controlPrice units.USDPerGB
	links                      map[string]*link
	requestCount               int64
	requestSpent               units.Money
	connections                map[*Conn]struct{}
	waiters                    []*waiter
	// reconcileScheduled and retryScheduled record which timers are pending.
	reconcileScheduled, retryScheduled bool
}

type link struct {
	usage    LinkUsage
	price    units.USDPerGB
	hasPrice bool
}

// NewMeter returns a meter with an empty grant and no lease deadline.
func NewMeter(controlAllowance units.Money) *Meter {
	return &Meter{
		controlAllowance: controlAllowance,
		startTime:        time.Now(),
		lowBalance:       make(chan struct{}, 1),
		links:            map[string]*link{},
		connections:      map[*Conn]struct{}{},
	}
}

// ApplyGrant sets the limit on cumulative spend, unless sequence is not newer than the current grant's.
// A lower limit is a recall, which returns only the money that is neither spent nor held.
func (m *Meter) ApplyGrant(sequence uint64, limit units.Money) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if sequence <= m.grant.Sequence {
		return
	}
	m.grant = Grant{Sequence: sequence, Limit: max(limit, min(m.grant.Limit, m.spent+m.held+m.controlReserve))}
	m.lowBalanceThreshold = max(m.computeBalance()/2, 0)
	m.retryWaiters()
}

// SetLeaseDeadline sets the time after which every debit fails with ErrLeaseExpired.
func (m *Meter) SetLeaseDeadline(deadline time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The provider expires a lease by the wall clock, which also advances while a VM is suspended.
	m.leaseDeadline = deadline.Round(0)
}

// SetRequestDeadline makes store requests block from deadline on, until it is set again.
func (m *Meter) SetRequestDeadline(deadline time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestDeadline = deadline.Round(0)
}

// SetPrice sets the price of sending to region. A region without a price costs the highest known price.
func (m *Meter) SetPrice(region string, price units.USDPerGB) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	link := m.getLink(region)
	link.price = price
	link.hasPrice = true
	m.highestPrice = max(m.highestPrice, price)
}

// SpendOnRequests debits amount for count store requests. It blocks until the grant covers amount.
func (m *Meter) SpendOnRequests(ctx context.Context, count int64, amount units.Money) error {
	m.mutex.Lock()
	isDebited, err := m.debitRequests(count, amount) // The closure of a wait would be one allocation for each object.
	m.mutex.Unlock()
	if isDebited || err != nil {
		return err
	}
	return m.awaitDebit(ctx, amount, func() (bool, error) { return m.debitRequests(count, amount) })
}

// debitRequests requires mutex.
func (m *Meter) debitRequests(count int64, amount units.Money) (isDebited bool, _ error) {
	now := time.Now()
	if err := m.checkLease(now); err != nil {
		return false, err
	}
	if amount > max(m.computeBalance(), 0) || hasExpired(m.requestDeadline, now) {
		return false, nil
	}
	m.spent += amount
	m.requestSpent += amount
	m.requestCount += count
	m.checkLowBalance()
	return true, nil
}

// HoldForRequest reserves maxAmount for a store request whose cost only its response reveals. It blocks until the
// grant covers maxAmount. settle must be called once, and replaces the hold with a debit.
func (m *Meter) HoldForRequest(ctx context.Context, maxAmount units.Money) (settle func(amount units.Money), _ error) {
	err := m.awaitDebit(ctx, maxAmount, func() (bool, error) {
		if err := m.checkLease(time.Now()); err != nil || maxAmount > max(m.computeBalance(), 0) {
			return false, err
		}
		m.held += maxAmount
		m.checkLowBalance()
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	return func(amount units.Money) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.held -= maxAmount
		m.spent += amount
		m.requestSpent += amount
		m.retryWaiters()
	}, nil
}

// ReserveForControl blocks until the grant covers a message of size to the coordinator, and keeps other spend from that
// money until release is called, once. A report that exceeded the control allowance could otherwise block halfway, and
// no later one could ask for more.
func (m *Meter) ReserveForControl(ctx context.Context, size units.Bytes) (release func(), _ error) {
	const framingDivisor = 4 // Covers HTTP/2, TLS and packet headers, and the acknowledgements.
	m.mutex.Lock()
	amount := m.controlPrice.ComputeCost(size + size/framingDivisor)
	m.mutex.Unlock()
	err := m.awaitDebit(ctx, amount, func() (bool, error) {
		if err := m.checkLease(time.Now()); err != nil || amount > max(m.computeBalance(), 0) {
			return false, err
		}
		m.controlReserve += amount
		m.checkLowBalance()
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.controlReserve -= amount
		m.retryWaiters()
	}, nil
}

// LowBalance is signalled when half of the balance of the last grant is used, and when a call blocks.
func (m *Meter) LowBalance() <-chan struct{} { return m.lowBalance }

// Snapshot returns the current counters.
func (m *Meter) Snapshot() Snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	snapshot := Snapshot{
		Grant:        m.grant,
		Spent:        m.spent,
		Held:         m.held,
		Links:        make(map[string]LinkUsage, len(m.links)),
		RequestCount: m.requestCount,
		RequestSpent: m.requestSpent,
		Uptime:       time.Since(m.startTime),
	}
	for _, waiter := range m.waiters {
		snapshot.Blocked += waiter.amount
	}
	if len(m.waiters) > 0 {
		snapshot.Blocked += m.controlReserve // The coordinator counts it as part of the balance.
	}
	for region, link := range m.links {
		snapshot.Links[region] = link.usage
	}
	return snapshot
}

// The methods below require mutex.

func (m *Meter) computeBalance() units.Money {
	return m.grant.Limit - m.spent - m.held - m.controlReserve
}

func (m *Meter) getLink(region string) *link {
	if m.links[region] == nil {
		m.links[region] = &link{}
	}
	return m.links[region]
}

func (m *Meter) checkLease(now time.Time) error {
	if hasExpired(m.leaseDeadline, now) {
		return ErrLeaseExpired
	}
	return nil
}

func (m *Meter) checkLowBalance() {
	if m.lowBalanceThreshold > 0 && m.computeBalance() < m.lowBalanceThreshold {
		m.signalLowBalance()
	}
}

func (m *Meter) signalLowBalance() {
	m.lowBalanceThreshold = 0
	select {
	case m.lowBalance <- struct{}{}:
	default:
	}
}

func hasExpired(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }
