package wire

import "google.golang.org/protobuf/proto"

// MaxUnansweredBytes stops the directives to a silent gateway, so that the closing allowance covers them.
// Any report lets them continue.
const MaxUnansweredBytes = 16 << 10

// HasLargeAssignment reports whether the gateway must answer d at once, because the directives that start its work
// could otherwise exceed MaxUnansweredBytes and wait for its next heartbeat.
func (d *Directive) HasLargeAssignment() bool {
	return d.GetAssignment() != nil && proto.Size(d) >= MaxUnansweredBytes/2
}

// MaxAssignmentBytes bounds an assignment apart from its destination filters, together with a topology in the same
// directive. A gateway has no grant until it has read that directive, so its control allowance has to cover it, with
// its framing and the TLS handshake.
const MaxAssignmentBytes = 36 << 10

// ComputeSizeWithoutFilters returns the encoded size to which MaxAssignmentBytes applies.
func (a *Assignment) ComputeSizeWithoutFilters() int {
	return proto.Size(a) - a.GetSpec().ComputeFilterSize()
}
