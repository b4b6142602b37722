package cli

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
)

// startTrace creates a gateway's trace file in directory, and starts its CPU profile. stop completes both.
func startTrace(directory, gatewayID string) (trace *slog.Logger, stop func() error, err error) {
	basePath := filepath.Join(directory, gatewayID)
	traceFile, err := os.Create(basePath + ".jsonl")
	if err != nil {
		return nil, nil, err
	}
	profileFile, err := os.Create(basePath + ".pprof")
	if err != nil {
		return nil, nil, errors.Join(err, traceFile.Close())
	}
	stop = func() error {
		pprof.StopCPUProfile()
		return errors.Join(traceFile.Close(), profileFile.Close())
	}
	if err := pprof.StartCPUProfile(profileFile); err != nil {
		return nil, nil, errors.Join(err, stop())
	}
	return slog.New(slog.NewJSONHandler(traceFile, nil)), stop, nil
}
