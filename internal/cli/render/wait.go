package render

import (
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

type waitDocument struct {
	Cause         string    `json:"cause"`
	Reason        string    `json:"reason"`
	Region        string    `json:"region,omitempty"`
	StartTime     time.Time `json:"start_time"`
	PauseTime     time.Time `json:"pause_time,omitzero"`
	NextProbeTime time.Time `json:"next_probe_time,omitzero"`
}

func convertOptionalTime(timestamp *timestamppb.Timestamp) time.Time {
	if timestamp == nil {
		return time.Time{}
	}
	return timestamp.AsTime()
}

func buildWaitDocument(wait *hopcopyv1.Wait) *waitDocument {
	if wait == nil {
		return nil
	}
	return &waitDocument{
		Cause: wait.Cause.Name(), Reason: wait.Reason, Region: wait.Region, StartTime: wait.StartTime.AsTime(),
		PauseTime: convertOptionalTime(wait.PauseTime), NextProbeTime: convertOptionalTime(wait.NextProbeTime),
	}
}

// printWait omits the reason, which is also the job's.
func printWait(output io.Writer, wait *hopcopyv1.Wait) {
	if wait == nil {
		return
	}
	fmt.Fprintf(output, "Waiting\tsince %s", wait.StartTime.AsTime().Format(time.RFC3339))
	if wait.NextProbeTime != nil {
		fmt.Fprintf(output, "; has no VM, and probes at %s", wait.NextProbeTime.AsTime().Format(time.RFC3339))
	}
	if wait.PauseTime != nil {
		fmt.Fprintf(output, "; pauses at %s", wait.PauseTime.AsTime().Format(time.RFC3339))
	}
	fmt.Fprintln(output)
}
