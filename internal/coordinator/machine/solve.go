package machine

import (
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/quote"
	"github.com/hopcopy/hopcopy/internal/units"
)

// negligibleFloorGbps makes a quote minimize cost without constraining the rate.
const negligibleFloorGbps = 1e-12

// PlanRequest is a planning problem. It shares no mutable state with the machine.
type PlanRequest struct {
	jobID   string
	request quote.Request
	// margin is a projected cost that the planner's model lacks. The plan leaves it unspent if it can.
	margin units.Money
	// exclusiveVMLimits are the limits without other jobs, whose VMs the job waits for rather than fail.
	exclusiveVMLimits map[string]int
	remainder         remainder
	cause             string
	// isOptional marks a plan that is adopted only if it is clearly better than the one in force.
	isOptional bool
}

// PlanResult is the answer to a PlanRequest.
type PlanResult struct {
	request      *PlanRequest
	quote        *quote.Quote
	cheapestCost units.Money
	err          error
}

// Solve computes the plan. It may take seconds, and may run concurrently with the machine.
func (r *PlanRequest) Solve() PlanResult {
	request := r.request
	chosen, err := quote.Compute(request)
	if err != nil {
		request.VMLimits = r.exclusiveVMLimits
		chosen, err = quote.Compute(request)
	}
	if err != nil {
		return PlanResult{request: r, err: err}
	}
	cheapest, err := quote.Compute(buildCheapestRequest(request))
	if err != nil {
		cheapest = chosen
	}
	if r.margin > 0 {
		request.Spent += r.margin
		if chosen, err = quote.Compute(request); err != nil {
			chosen = cheapest
		}
	}
	return PlanResult{request: r, quote: chosen, cheapestCost: min(cheapest.Cost.Total(), chosen.Cost.Total())}
}

func buildCheapestRequest(request quote.Request) quote.Request {
	request.Spec = proto.CloneOf(request.Spec)
	request.Spec.MinGbps, request.Spec.DeadlineSeconds = negligibleFloorGbps, 0
	return request
}
