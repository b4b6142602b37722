// Package policy holds the controller's clock and derives all of its timers.
package policy

import "time"

// ResponsiveInterval is the report age up to which a gateway gets tasks and its view of links is trusted.
const ResponsiveInterval = 1200 * time.Millisecond

// TimeScales are the durations that a job's timers follow.
type TimeScales struct {
	Boot      time.Duration
	RoundTrip time.Duration
	// Remaining is the projected time until the job's last byte.
	Remaining time.Duration
}

// Timers are the controller's timeouts and periods. See journal/controller.md for what each was tried at.
type Timers struct {
	TimeScales
	// After Suspicion, a silent gateway is routed around. After Replacement, another VM is requested.
	// After QuotaRelease, its VM is given up if the region has no room for that replacement.
	Suspicion, Replacement, QuotaRelease time.Duration
	// OverloadGrace delays the loss of a silent gateway, and the separation of a slow destination, if overload may
	// explain them.
	OverloadGrace time.Duration
	// Absence is how long provider listings must omit a silent gateway before it counts as dead.
	// UnconfirmedAbsence applies if they are empty, or if the VM is so new that a stale listing would omit it.
	Absence, UnconfirmedAbsence time.Duration
	// Stop bounds the wait for the provider to confirm a stop. FinalStop applies when the job waits for it.
	Stop, FinalStop time.Duration
	// Stall is how long a failure of all links at once is attributed to none of them.
	Stall time.Duration
	// FleetChangeDelay is the age from which a fault may change the fleet. By then, idle VMs have cost about as much
	// as the time that replacing them loses.
	FleetChangeDelay time.Duration
	// Straggling is how long one gateway may be slow or cut off before it is replaced.
	Straggling time.Duration
	// Handshake is how long a link must be dialed before the absence of a failure proves it reachable.
	Handshake time.Duration
	// RatePeriod and FleetPeriod separate the solves that no event asks for.
	RatePeriod, FleetPeriod time.Duration
	// MinFleetGain is the time that a change of the fleet must save.
	MinFleetGain time.Duration
}

// DeriveTimers returns the timers for scales.
func DeriveTimers(scales TimeScales) Timers {
	boot := scales.Boot
	replacement := 5*time.Second + 2*scales.RoundTrip
	timers := Timers{
		TimeScales:         scales,
		Suspicion:          2*time.Second + 2*scales.RoundTrip,
		Replacement:        replacement,
		QuotaRelease:       replacement + boot/2,
		OverloadGrace:      3 * replacement,
		Absence:            boot / 40,
		UnconfirmedAbsence: boot,
		Stop:               5*time.Second + boot,
		FinalStop:          5 * time.Second,
		Stall:              boot / 2,
		FleetChangeDelay:   4*time.Second + 4*boot,
		Straggling:         3*time.Second + boot/4,
		Handshake:          4*time.Second + 4*scales.RoundTrip,
		RatePeriod:         Clamp(scales.Remaining/20, time.Second, time.Minute),
		FleetPeriod:        Clamp(scales.Remaining/10, 3*time.Second, 5*time.Minute),
		MinFleetGain:       Clamp(scales.Remaining/30, time.Second, 10*time.Second),
	}
	if boot > timers.FinalStop {
		// A provider that is slow to start VMs is slow to stop them, and their leases are paid for.
		timers.FinalStop = time.Second
	}
	return timers
}

// MaxBootTimeouts is the age, in boot timeouts, at which an overdue VM is given up even if nothing needs its quota.
const MaxBootTimeouts = 3

// ComputeBootTimeout returns the age at which a VM that usually boots in boot is overdue.
func ComputeBootTimeout(boot time.Duration) time.Duration {
	return max(boot+20*time.Second, boot*7/4)
}

// ComputeMinRetryTime returns how long a job waits for a store or a region that may not exist.
func (t Timers) ComputeMinRetryTime() time.Duration { return time.Minute + 3*t.Boot }
