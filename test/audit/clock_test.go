//go:build linux

package audit

import (
	"context"
	"encoding/json"
	"net"
	"time"
)

const (
	clockSampleInterval = 500 * time.Millisecond
	clockSampleTimeout  = time.Second
)

var processStart = time.Now()

// convertToMonotonic returns a result of time.Now without the steps that the wall clock has made since processStart.
func convertToMonotonic(instant time.Time) time.Time {
	return processStart.Add(instant.Sub(processStart))
}

// serveClock sends the current time to each connection until ctx ends. It reads nothing.
func serveClock(ctx context.Context, listener net.Listener) error {
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		connection, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		_ = json.NewEncoder(connection).Encode(convertToMonotonic(time.Now())) // The recorder retries after an error.
		connection.Close()
	}
}

// recordClockSample records one reading of the reference clock at address.
func (r recorder) recordClockSample(address string) error {
	start := time.Now()
	connection, err := net.DialTimeout("tcp", address, clockSampleTimeout)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(clockSampleTimeout)); err != nil {
		return err
	}
	var referenceTime time.Time
	if err := json.NewDecoder(connection).Decode(&referenceTime); err != nil {
		return err
	}
	r.appendEvent(event{Start: start, ReferenceTime: referenceTime})
	return nil
}

// recordClockSamples reads the reference clock at address until ctx ends.
func (r recorder) recordClockSamples(ctx context.Context, address string) {
	for ; ctx.Err() == nil; time.Sleep(clockSampleInterval) {
		_ = r.recordClockSample(address) // Samples fail during a partition. alignClocks accounts for the gap.
	}
}
