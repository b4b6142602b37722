package pool

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/hopcopy/hopcopy/internal/base/system"
	"github.com/hopcopy/hopcopy/internal/gateway/control"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// terminationTimeout is the time that a gateway gets for its final report when its host stops.
const terminationTimeout = 5 * time.Second

// GatewayAddresses says where a gateway accepts its peers.
type GatewayAddresses struct {
	Listen string
	// Advertise is HOST or HOST:PORT. What it omits is taken from the listener.
	Advertise string
}

// OpenListener returns the listener and the address that peers must dial.
func (a GatewayAddresses) OpenListener() (net.Listener, string, error) {
	listener, err := net.Listen("tcp", a.Listen)
	if err != nil {
		return nil, "", err
	}
	bound := listener.Addr().(*net.TCPAddr)
	host, port, err := net.SplitHostPort(a.Advertise)
	if err != nil {
		host = strings.Trim(a.Advertise, "[]")
	}
	host = cmp.Or(host, bound.IP.String())
	if net.ParseIP(host).IsUnspecified() {
		listener.Close()
		return nil, "", fmt.Errorf("other gateways cannot connect to %q; name this machine's address with --advertise",
			a.Listen)
	}
	return listener, net.JoinHostPort(host, cmp.Or(port, fmt.Sprint(bound.Port))), nil
}

// GatewayOptions holds the flags that a pool host passes on to its gateways.
type GatewayOptions struct {
	GatewayAddresses
	TLSPayload     bool
	TraceDirectory string
}

// GatewayProcess runs each gateway of a pool host as a child process. A job's keys, memory and stuck system
// calls then end with its gateway, and the host can kill a frozen one.
type GatewayProcess struct {
	Executable string
	Options    GatewayOptions
	Log        io.Writer
	// HostCtx ends when the host stops, which makes the gateway stop in order.
	HostCtx context.Context
}

// RunGateway returns when the process has exited. The end of ctx kills it.
func (p GatewayProcess) RunGateway(ctx context.Context, launch *wire.Launch) error {
	encoded, err := protojson.Marshal(launch)
	if err != nil {
		return err
	}
	ctx, kill := context.WithCancel(ctx)
	defer kill()
	command := exec.CommandContext(ctx, p.Executable, "gateway",
		"--launch=-", "--listen="+p.Options.Listen, "--advertise="+p.Options.Advertise,
		fmt.Sprint("--tls-payload=", p.Options.TLSPayload), "--trace-dir="+p.Options.TraceDirectory)
	command.Stdin = bytes.NewReader(encoded)
	var crashLog control.CrashLog
	command.Stderr = io.MultiWriter(&crashLog, p.Log)
	err = system.RunBoundToParent(command, func(process *os.Process) {
		go func() {
			select {
			case <-p.HostCtx.Done():
				_ = process.Signal(syscall.SIGTERM) // It fails only after the exit.
				time.AfterFunc(terminationTimeout, kill)
			case <-ctx.Done():
			}
		}()
	})
	return errors.Join(err, crashLog.ReportCrash(ctx, launch))
}
