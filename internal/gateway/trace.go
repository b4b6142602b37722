package gateway

import (
	"context"
	"encoding/json"
	"log/slog"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/hopcopy/hopcopy/internal/wire"
)

const traceInterval = time.Second

// traceCounters writes the gateway's counters to Config.Trace at each traceInterval, until ctx ends.
func (g *gateway) traceCounters(ctx context.Context) {
	ticker := time.NewTicker(traceInterval)
	defer ticker.Stop()
	for g.config.Trace.Enabled(ctx, slog.LevelInfo) && ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		report := g.buildState()
		// These can name keys, and a trace must not.
		report.Results, report.ListBatches, report.Samples, report.Warnings = nil, nil, nil, nil
		counters, _ := protojson.Marshal(report) // It fails only for invalid UTF-8, which leaves the line without counters.
		g.config.Trace.Info("counters", "counters", json.RawMessage(counters))
	}
}

// traceTask writes the kind and the duration of a task that has ended to Config.Trace.
func (g *gateway) traceTask(task *wire.Task, start time.Time) {
	message := task.ProtoReflect()
	if kind := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind")); kind != nil {
		g.config.Trace.Info("task", "kind", kind.Name(), "seconds", time.Since(start).Seconds())
	}
}
