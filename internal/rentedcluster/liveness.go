package rentedcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

// livenessInterval is well below responseTimeout, so that a few failed writes do not pass for a hang.
const livenessInterval = 5 * time.Second

// A livenessRecord is rewritten in the work store while a coordinator runs. It distinguishes an unreachable coordinator
// from a hung one, and tells other machines where to connect.
type livenessRecord struct {
	// Name is that of the rental. Address and TerminationTime are those of the VM that leads it.
	Name    string `json:"name"`
	Address string `json:"address"`
	// StartTime is launchConfig.RentalStartTime.
	StartTime       time.Time   `json:"start_time"`
	TerminationTime time.Time   `json:"termination_time"`
	MonthlyBudget   units.Money `json:"monthly_budget_nanodollars"`
	ProfileDigest   string      `json:"profile_digest"`
	// Sequence increases with each write, so that a reader compares no clocks.
	Sequence uint64 `json:"sequence"`
	// IsStopping means that the coordinator is about to close its port, or has closed it.
	IsStopping bool `json:"is_stopping"`
	// HasEnded means that this is the last write of the rental, which now deletes its own VMs.
	HasEnded bool `json:"has_ended,omitempty"`
	// Providers are those at which the rental may have gateways.
	Providers []string `json:"providers,omitempty"`
}

// mayBeRunning is false if the record alone shows that its rental runs no job. A standby rewrites the record within
// responseTimeout of the termination of its predecessor.
func (r *livenessRecord) mayBeRunning() bool {
	return !r.HasEnded && time.Since(r.TerminationTime) < responseTimeout
}

// readLiveness returns a record without a name if no coordinator in region has written one.
func (c *Cluster) readLiveness(ctx context.Context, region string) (liveness livenessRecord, _ error) {
	url := c.getWorkStoreURL(region)
	content, err := readWorkFile(ctx, url, livenessName)
	if err == nil && content != nil {
		err = json.Unmarshal(content, &liveness)
	}
	if err != nil {
		return liveness, fmt.Errorf("read %s in the work store %q of %s: %w", livenessName, url, region, err)
	}
	return liveness, nil
}

// A livenessWriter maintains the livenessRecord of this coordinator.
type livenessWriter struct {
	workStoreURL string
	logger       *slog.Logger
	// record belongs to the periodic writes until done is closed.
	record     livenessRecord
	isStopping atomic.Bool
	cancel     context.CancelFunc
	done       chan struct{}
}

// startLivenessWriter returns after the first write, so that no job runs before other machines can find it.
func startLivenessWriter(ctx context.Context, content launchConfig, logger *slog.Logger) *livenessWriter {
	writer := &livenessWriter{workStoreURL: content.WorkStore.URL, logger: logger, done: make(chan struct{})}
	ctx, writer.cancel = context.WithCancel(context.WithoutCancel(ctx))
	writer.record = livenessRecord{
		Name: parseRentalName(content.Name), Address: content.Address, TerminationTime: content.TerminationTime,
		StartTime: content.RentalStartTime, MonthlyBudget: content.Supervision.MonthlyBudget,
		ProfileDigest: jobProfile{files: content.ProfileFiles}.computeDigest(), Providers: content.Settings.Providers,
	}
	writer.writeRecord(ctx)
	go func() {
		defer close(writer.done)
		for concurrent.Sleep(ctx, livenessInterval) == nil {
			writer.writeRecord(ctx)
		}
	}()
	return writer
}

func (w *livenessWriter) writeRecord(ctx context.Context) {
	// A write is never canceled, because it could then take effect after the work store has been emptied.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), livenessInterval)
	defer cancel()
	w.record.Sequence++
	w.record.IsStopping = w.isStopping.Load()
	encoded, _ := json.Marshal(w.record) // No field can fail to encode.
	if err := writeWorkFile(ctx, w.workStoreURL, livenessName, encoded); err != nil {
		w.logger.Warn("writing the liveness record failed", "error", err)
	}
}

// reportEnd makes the last write, which spares commands the responseTimeout. No standby may be able to take over.
func (w *livenessWriter) reportEnd(ctx context.Context, mayHaveGateways bool) {
	w.stopWrites()
	if w.record.HasEnded = true; !mayHaveGateways {
		w.record.Providers = nil
	}
	w.writeRecord(ctx)
}

// reportStopping also bounds the remaining writes, so that a shutdown that hangs is detected.
func (w *livenessWriter) reportStopping() {
	w.isStopping.Store(true)
	time.AfterFunc(cloud.DefaultShutdownTime, w.cancel)
}

// stopWrites returns after the last write.
func (w *livenessWriter) stopWrites() {
	w.cancel()
	<-w.done
}

// A silenceMonitor classifies a coordinator that does not answer.
type silenceMonitor struct {
	name    string
	timeout time.Duration
	last    livenessRecord
	// firstReadTime starts the timeout, because until then this machine may have had no network.
	firstReadTime, changeTime time.Time
}

// observeLiveness takes a record that was read after a request at requestTime had failed.
// It returns errUnreachable for a coordinator that may be running jobs, and false and nil while that is undecided.
func (m *silenceMonitor) observeLiveness(liveness livenessRecord, requestTime, now time.Time) (isHung bool, _ error) {
	if m.firstReadTime.IsZero() {
		m.firstReadTime = now
		m.changeTime = now
		m.last = liveness
	}
	hasChanged := liveness.Sequence != m.last.Sequence
	if hasChanged {
		m.changeTime = now
		m.last = liveness
	}
	isOwnRecord := liveness.Name == m.name
	if requestTime.Sub(m.firstReadTime) >= m.timeout && (!isOwnRecord || hasChanged && !liveness.IsStopping) {
		return false, errUnreachable
	}
	return isOwnRecord && requestTime.Sub(m.changeTime) >= m.timeout, nil
}
