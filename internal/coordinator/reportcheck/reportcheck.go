// Package reportcheck validates a gateway's report before the state machine applies it.
//
// A relay is untrusted. Its report is reduced to statements about its own traffic, and is invalid if those
// exceed what the coordinator has granted. See docs/guarantees.md.
package reportcheck

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// maxCounter keeps sums over a job's gateways from overflowing. In nanoseconds it is 417 days.
	maxCounter = 1 << 55
	// maxLinkCount does not depend on the profile, because a gateway keeps its links to regions that have left it.
	maxLinkCount = profile.MaxRegions + 1
	// maxAddressBytes fits a DNS name and a port.
	maxAddressBytes = 260
	// minOverdraftBytes covers handshakes and retransmissions, which a meter charges whatever its balance.
	minOverdraftBytes = units.MiB
)

// relayFields names the fields of wire.Report that a relay may set. All others are cleared.
var relayFields = []string{
	"address", "pid", "grant", "spent", "held", "blocked", "links", "buffered_bytes", "resent_bytes", "resent_cost",
	"idle", "final", "topology_epoch", "uptime_nanos", "wait_times", "received_bytes", "abandoned_handshake_count",
}

// clearedFieldIndexes holds the struct fields of wire.Report that relayFields omits.
var clearedFieldIndexes = func() (indexes []int) {
	for field := range reflect.TypeFor[wire.Report]().Fields() {
		if field.IsExported() && !slices.Contains(relayFields, getProtobufName(field)) {
			indexes = append(indexes, field.Index[0])
		}
	}
	return indexes
}()

func getProtobufName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return name
}

// Sender is what the coordinator knows about the gateway that sent a report.
type Sender struct {
	Profile *profile.Profile
	// Record holds the gateway's account and its last accepted counters.
	Record  *wire.GatewayRecord
	IsRelay bool
	// DestinationRegions has one element for each destination of the job.
	DestinationRegions []string
	// MaxTopologyEpoch is the newest epoch that the gateway can have received.
	MaxTopologyEpoch uint64
}

// SanitizeReport removes from report what the sender has no authority to state.
// After an error, the report must not be applied and the gateway must be released.
func (s Sender) SanitizeReport(report *wire.Report) error {
	if s.IsRelay {
		if err := s.sanitizeRelayReport(report); err != nil {
			return fmt.Errorf("invalid report: %w", err)
		}
	}
	// An unknown region is not the sender's fault: a peer may have named it.
	report.Links = slices.DeleteFunc(report.Links, func(link *wire.LinkReport) bool {
		return !s.isKnownRegion(link.Region)
	})
	report.EmptyDestinationMask &= s.computeOwnDestinationMask()
	return nil
}

func (s Sender) isKnownRegion(name string) bool {
	return name == profile.ControlRegion || s.Profile.HasRegion(name)
}

func (s Sender) computeOwnDestinationMask() (mask uint32) {
	for index, region := range s.DestinationRegions {
		if region == s.Record.Peer.Region {
			mask |= 1 << index
		}
	}
	return mask
}

func (s Sender) sanitizeRelayReport(report *wire.Report) error {
	message := reflect.ValueOf(report)
	for _, index := range clearedFieldIndexes {
		message.Elem().Field(index).SetZero()
	}
	err := cmp.Or(
		checkAtMost("the link count", len(report.Links), maxLinkCount),
		checkAtMost("the address length", len(report.Address), maxAddressBytes),
		checkAtMost("the grant sequence", report.Grant.GetSequence(), s.Record.Account.Grant.GetSequence()),
		checkAtMost("the topology epoch", report.TopologyEpoch, s.MaxTopologyEpoch),
	)
	if err != nil {
		return err
	}
	if err := sanitizeCounters(message); err != nil {
		return err
	}
	return s.sanitizeSpend(report)
}

func checkAtMost[T int | uint64 | units.Money](name string, value, limit T) error {
	if value > limit {
		return fmt.Errorf("%s is %v, expected at most %v", name, value, limit)
	}
	return nil
}

// sanitizeCounters checks the range of every int64 below message, which points to a generated struct, and drops unknown
// fields, which would be stored. It reads the struct, because protoreflect would take a third of the time of a report.
func sanitizeCounters(message reflect.Value) error {
	message.Interface().(proto.Message).ProtoReflect().SetUnknown(nil)
	fields := message.Elem()
	for index := range fields.NumField() {
		if field := fields.Field(index); field.CanInterface() {
			if err := sanitizeValue(field); err != nil {
				return fmt.Errorf("%s %w", getProtobufName(fields.Type().Field(index)), err)
			}
		}
	}
	return nil
}

func sanitizeValue(value reflect.Value) (err error) {
	switch kind := value.Kind(); {
	case kind == reflect.Int64 && (value.Int() < 0 || value.Int() > maxCounter):
		err = fmt.Errorf("is %d, expected 0 to %d", value.Int(), int64(maxCounter))
	case kind == reflect.Pointer && !value.IsNil() && value.Elem().Kind() == reflect.Struct:
		err = sanitizeCounters(value)
	case kind == reflect.Pointer && !value.IsNil():
		err = sanitizeValue(value.Elem())
	case kind == reflect.Slice:
		for index := 0; index < value.Len() && err == nil; index++ {
			err = sanitizeValue(value.Index(index))
		}
	}
	return err
}

// sanitizeSpend rejects spend that the grant cannot explain, and limits the money that the relay may ask for.
func (s Sender) sanitizeSpend(report *wire.Report) error {
	account := s.Record.Account
	price := max(s.Profile.HighestPrice(s.Record.Peer.Region), s.Profile.HighestPrice(profile.ControlRegion))
	// Each buffered chunk is forwarded on at most one branch per destination.
	bufferCost := price.ComputeCost(units.Bytes(s.Record.BufferBytes) * units.Bytes(len(s.DestinationRegions)))
	authorized := units.Money(account.MaxGrantLimit + account.ControlAllowance + account.ClosingAllowance)
	maxSpend := authorized + max(min(authorized, bufferCost), price.ComputeCost(minOverdraftBytes))
	spent := units.Money(report.Spent)
	err := cmp.Or(
		checkAtMost("the spend", spent, maxSpend),
		checkAtMost("the previous spend", units.Money(s.Record.Counters.GetSpent()), spent),
		checkAtMost("the spend on links", s.sumLinkSpend(report), spent),
	)
	report.Held = min(report.Held, int64(maxSpend-spent))
	report.Blocked = min(report.Blocked, int64(bufferCost))
	report.ResentCost = min(report.ResentCost, report.Spent)
	return err
}

// sumLinkSpend includes the links that report omits as unchanged.
func (s Sender) sumLinkSpend(report *wire.Report) (total units.Money) {
	spendByRegion := map[string]int64{}
	for _, link := range slices.Concat(s.Record.Counters.GetLinks(), report.Links) {
		spendByRegion[link.Region] = link.Spent
	}
	for _, spent := range spendByRegion {
		total += units.Money(spent)
	}
	return total
}
