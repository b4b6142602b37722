package control

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// crashReportTimeout bounds the attempt at one coordinator.
	crashReportTimeout = 2 * time.Second
	maxCrashLineBytes  = 300
)

var (
	crashPattern = regexp.MustCompile(`^(panic|fatal error|SIG[A-Z]+): `)
	framePattern = regexp.MustCompile(`^github\.com/hopcopy/hopcopy/(?:[\w/]+/)?(.+)\(`)
)

// A CrashLog finds the Go runtime's crash message in the standard error of a gateway, which is written to it.
// A process cannot report its own panic, so its parent does. See journal/gateway-exit-causes.md.
type CrashLog struct {
	line              []byte
	message, function string
}

// Write implements io.Writer in constant memory.
func (l *CrashLog) Write(content []byte) (int, error) {
	for piece := range bytes.Lines(content) {
		text, endsLine := bytes.CutSuffix(piece, []byte("\n"))
		l.line = append(l.line, text[:min(len(text), maxCrashLineBytes-len(l.line))]...)
		if endsLine {
			l.parseLine()
			l.line = l.line[:0]
		}
	}
	return len(content), nil
}

func (l *CrashLog) parseLine() {
	if l.message == "" && crashPattern.Match(l.line) {
		l.message = string(bytes.ToValidUTF8(l.line, nil))
	} else if l.message != "" && l.function == "" {
		if match := framePattern.FindSubmatch(l.line); match != nil {
			l.function = string(bytes.ToValidUTF8(match[1], nil))
		}
	}
}

// DescribeCrash returns the crash message and the innermost function of this program, or "" without a crash.
func (l *CrashLog) DescribeCrash() string {
	if l.function == "" {
		return l.message
	}
	return l.message + ", in " + l.function
}

// ReportCrash tells the leader why the gateway of launch, which has exited, has crashed. It does nothing without a crash.
// The allowances that the gateway forfeits pay for it.
func (l *CrashLog) ReportCrash(ctx context.Context, launch *wire.Launch) error {
	cause := l.DescribeCrash()
	if cause == "" {
		return nil
	}
	credentials, err := pki.ParseCredentials(launch.GetCredentialsPem())
	if err != nil {
		return fmt.Errorf("report the crash: %w", err)
	}
	var errs []error
	for _, peer := range launch.GetCoordinators() {
		coordinator := newClient(Config{Credentials: credentials, Dial: transport.DialTCP}, peer, &atomic.Int64{})
		attemptCtx, cancel := context.WithTimeout(ctx, crashReportTimeout)
		_, err := coordinator.attachStream(
			attemptCtx,
			attemptCtx,
			func() *wire.Report { return &wire.Report{ExitCause: cause} },
		)
		cancel()
		coordinator.closeConnection()
		if err == nil || errors.Is(err, io.EOF) { // The leader ends the stream once it has committed the loss.
			return nil
		}
		errs = append(errs, fmt.Errorf("report the crash to %s: %w", peer.GetAddress(), err))
	}
	return errors.Join(errs...)
}
