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
