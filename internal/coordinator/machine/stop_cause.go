package machine

import (
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	causeNone          = wire.StopCause_STOP_CAUSE_UNSPECIFIED
	causeOther         = wire.StopCause_STOP_CAUSE_OTHER
	causeRequest       = wire.StopCause_STOP_CAUSE_REQUEST
	causeCap           = wire.StopCause_STOP_CAUSE_CAP
	causeMonthlyBudget = wire.StopCause_STOP_CAUSE_MONTHLY_BUDGET
	causeFilterChange  = wire.StopCause_STOP_CAUSE_FILTER_CHANGE
)

func selectCause(isCapTooLow bool) wire.StopCause {
	if isCapTooLow {
		return causeCap
	}
	return causeOther
}
