package fleet

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/decay"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// HeartbeatInterval is the longest time between two directives of a stream.
	HeartbeatInterval = 400 * time.Millisecond
	// ClosingBytes bounds the traffic that ends a control stream after the final report.
	ClosingBytes = 4 * units.KiB
	// handshakeReplyBytes bounds a coordinator's part of a TLS handshake.
	handshakeReplyBytes = 5 * units.KiB
	// maxHandshakeRate bounds the handshakes per second that a gateway, which may be an untrusted relay, can abandon.
	maxHandshakeRate = 3
	// directiveFramingBytes bounds the Connect, HTTP/2, TLS and TCP/IP framing of one directive.
	directiveFramingBytes = 128
)

// Stream is what a gateway's current control stream has carried.
type Stream struct {
	id     uint64
	isOpen bool

	lastSend        time.Time
	mode            wire.GatewayMode
	grant           *wire.Grant
	topology        *wire.Topology
	lastTaskID      uint64
	batchSequence   uint64
	settledTaskIDs  []uint64
	unansweredBytes units.Bytes
	// unconfirmedFilterBytes is the part of the assignment that the filter allowance covers, until a report confirms it.
	unconfirmedFilterBytes units.Bytes
	// sendRate estimates the bytes that may still be in flight when the final report arrives.
	sendRate decay.Sum
}

// JobState is the part of a directive that comes from the job.
type JobState struct {
	// Topology is nil if the gateway is not in it.
	Topology *wire.Topology
	// Autonomy is nil unless the gateway is in the source region.
	Autonomy        *wire.Autonomy
	ListSplitLimits func(*Gateway) map[uint64]uint32
	BuildAssignment func(*Gateway) *wire.Assignment
}

// ID returns the stream's ID. A gateway's later streams have higher IDs.
func (s *Stream) ID() uint64 { return s.id }

// Open makes the stream with the given ID the current one of g, unless it already is.
func (s *Stream) Open(g *Gateway, id uint64) {
	if id > s.id {
		g.Record.UnmeteredBytes += int64(s.EstimateUnreadBytes())
		*s = Stream{id: id, isOpen: true}
	}
}

// addAbandonedHandshakes adds the replies that the meter of g has missed since its last report, and limits the count
// in report.
func (g *Gateway) addAbandonedHandshakes(report *wire.Report) {
	lifetime := g.fleet.clock.Since(time.Unix(0, g.Record.Account.StartUnixNanos))
	previousCount := g.Record.Counters.GetAbandonedHandshakeCount()
	count := max(previousCount, min(report.AbandonedHandshakeCount, maxHandshakeRate*(1+int64(lifetime.Seconds()))))
	g.Record.UnmeteredBytes += (count - previousCount) * int64(handshakeReplyBytes)
	report.AbandonedHandshakeCount = count
}

// Close stops the directives if id is that of the current stream.
func (s *Stream) Close(id uint64) { s.isOpen = s.isOpen && id != s.id }

// SettleTask makes the next directive confirm the result of a task.
func (s *Stream) SettleTask(id uint64) { s.settledTaskIDs = append(s.settledTaskIDs, id) }

// EstimateUnreadBytes bounds the directives that the gateway's meter misses if the stream ends now.
func (s *Stream) EstimateUnreadBytes() units.Bytes {
	return max(s.unansweredBytes, units.Bytes(2*s.sendRate.ComputeTotal(s.lastSend))) + s.unconfirmedFilterBytes
}

func selectMode(state State) wire.GatewayMode {
	switch state {
	case Draining:
		return wire.GatewayMode_GATEWAY_MODE_DRAIN
	case Stopping:
		return wire.GatewayMode_GATEWAY_MODE_STOP
	default:
		return wire.GatewayMode_GATEWAY_MODE_RUN
	}
}

func (s *Stream) needsTopology(job JobState) bool {
	return job.Topology != nil && job.Topology.Epoch != s.topology.GetEpoch()
}

func (s *Stream) isDue(g *Gateway, job JobState) bool {
	tasks := g.Record.Tasks
	hasTaskNews := len(tasks) > 0 && s.topology != nil &&
		(tasks[len(tasks)-1].Id > s.lastTaskID || s.batchSequence != g.Record.BatchSequence)
	return g.fleet.clock.Since(s.lastSend) >= HeartbeatInterval || s.mode != selectMode(g.state) ||
		s.grant != g.Account.Grant() || len(s.settledTaskIDs) > 0 || s.needsTopology(job) || hasTaskNews
}

// TakeDirective returns what the stream of g has not carried yet, and records it as sent. It is nil if nothing is due.
func (s *Stream) TakeDirective(g *Gateway, job JobState) *wire.Directive {
	isCovered := max(s.unansweredBytes, units.Bytes(g.Record.UnmeteredBytes)) < wire.MaxUnansweredBytes
	if !s.isOpen || g.state == Releasing || !isCovered || !s.isDue(g, job) {
		return nil
	}
	directive := &wire.Directive{
		Mode:                   selectMode(g.state),
		LeaseDeadlineUnixNanos: g.Account.LeaseDeadline().UnixNano(),
		Autonomy:               job.Autonomy,
		SettledTaskIds:         s.settledTaskIDs,
		CommittedBatchSequence: g.Record.BatchSequence,
		SplitLimits:            job.ListSplitLimits(g),
	}
	if s.lastSend.IsZero() && !g.Record.Counters.GetHasAssignment() {
		directive.Assignment = job.BuildAssignment(g)
		s.unconfirmedFilterBytes = quote.ComputeFilterTraffic(directive.Assignment.GetSpec())
	}
	if s.grant != g.Account.Grant() {
		directive.Grant = g.Account.Grant()
	}
	// A topology that does not fit follows in the next directive, for which the grant in this one pays.
	isFull := directive.Assignment != nil &&
		directive.Assignment.ComputeSizeWithoutFilters()+proto.Size(job.Topology) > wire.MaxAssignmentBytes
	if s.needsTopology(job) && !isFull {
		if s.topology == nil {
			directive.Topology = job.Topology
		} else {
			directive.TopologyDelta = job.Topology.ComputeDelta(s.topology)
		}
		s.topology = job.Topology
	}
	for _, task := range g.Record.Tasks {
		if task.Id > s.lastTaskID && s.topology != nil {
			directive.Tasks = append(directive.Tasks, task)
			s.lastTaskID = task.Id
		}
	}
	s.lastSend = g.fleet.clock.Now()
	s.mode = directive.Mode
	s.grant = g.Account.Grant()
	s.batchSequence = g.Record.BatchSequence
	s.settledTaskIDs = nil
	size := proto.Size(directive) - directive.Assignment.GetSpec().ComputeFilterSize() + directiveFramingBytes
	s.unansweredBytes += units.Bytes(size)
	s.sendRate.AddSample(s.lastSend, float64(size))
	return directive
}
