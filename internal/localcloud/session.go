package localcloud

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/pki"
)

// Purpose is what a command needs the cluster for.
type Purpose int

const (
	// PurposeInspect reads or changes job records. A cluster started for it rents no VM.
	PurposeInspect Purpose = iota
	// PurposeRunJobs waits for jobs to make progress, after Session.EnableWork.
	PurposeRunJobs
	// PurposeStayUp starts every missing node, and leaves the cluster running after the command.
	PurposeStayUp
)

const (
	// releaseTimeout bounds the wait for gateways to drain and settle before the cluster stops.
	releaseTimeout      = 15 * time.Second
	releasePollInterval = 20 * time.Millisecond
	// notificationTimeout bounds the wait of a temporary cluster for its webhook. The next start retries the events.
	notificationTimeout = 20 * time.Second
	// readinessTimeout bounds the wait for a coordinator that copies the leader's state before it votes.
	readinessTimeout = 2 * time.Minute
	// maxRestartCount bounds how often one session restarts nodes that have exited.
	maxRestartCount = 10
)

// Session is one command's use of a cluster. The last session of a temporary cluster stops it.
type Session struct {
	*client.Client
	// Options is what the cluster runs with.
	Options Options

	cluster     Cluster
	purpose     Purpose
	settings    settings
	sessionLock *os.File
	workLock    *os.File
	// startTime is when the session opened, or last restarted nodes.
	startTime       time.Time
	hasStartedNodes bool
	restartCount    int
	// logOffsets holds the size of each node's log when the session opened.
	logOffsets map[string]int64
}

// OpenSession uses the running cluster, or starts it.
func (c Cluster) OpenSession(options Options, purpose Purpose) (*Session, error) {
	// The state directory itself may have been created by the user, with any mode.
	for _, name := range []string{"run", "logs", "work"} {
		if err := os.MkdirAll(c.joinPath(name), 0o700); err != nil {
			return nil, err
		}
	}
	lock, err := c.acquireLock(startLock, syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	session := &Session{cluster: c, purpose: purpose, startTime: time.Now()}
	if err := session.joinCluster(options); err != nil {
		session.workLock.Close()
		session.sessionLock.Close()
		return nil, err
	}
	return session, nil
}

func (s *Session) joinCluster(options Options) (err error) {
	c := s.cluster
	purpose := s.purpose
	if s.sessionLock, err = c.acquireLock(sessionLock, syscall.LOCK_SH); err != nil {
		return err
	}
	if s.settings, err = c.applyOptions(options); err != nil {
		return err
	}
	s.Options = s.settings.Options
	s.logOffsets = c.measureLogs(s.settings.listNodeIDs())
	if purpose == PurposeStayUp {
		if err := os.WriteFile(c.joinPath("run", persistentMarker), nil, 0o600); err != nil {
			return err
		}
	}
	if purpose == PurposeStayUp || !c.canServe(s.settings) {
		if err := s.startMissingNodes(); err != nil {
			return err
		}
	}
	s.Client, err = c.newClient(s.settings, s.restartNodes)
	return err
}

// applyOptions stores options if the cluster is stopped, and otherwise checks that they match it.
func (c Cluster) applyOptions(options Options) (settings, error) {
	stored, err := c.readSettings()
	if err != nil {
		return stored, err
	}
	if len(c.findProcesses(stored.listNodeIDs())) > 0 {
		if options.mergeOnto(stored.Options) != stored.Options {
			err = c.newMismatchError(stored.Options)
		}
		return stored, err
	}
	if err := errors.Join(os.RemoveAll(c.joinPath("run", persistentMarker)),
		c.writeSettings(stored, options)); err != nil {
		return stored, err
	}
	return c.readSettings()
}

// CheckBudget fails if the cluster was already running and would let jobs spend more than configuredBudget,
// unless that is zero.
func (s *Session) CheckBudget(configuredBudget units.Money) error {
	if configuredBudget == 0 || cmp.Or(s.Options.resolveSupervision().MonthlyBudget, units.MaxMoney) <= configuredBudget {
		return nil
	}
	return fmt.Errorf("HOPCOPY_MONTHLY_BUDGET is %v: %w", configuredBudget, s.cluster.newMismatchError(s.Options))
}

// CheckProfile fails if the profile or the prices file that options name has changed since the cluster started.
func (s *Session) CheckProfile(options Options) error {
	if options.ProfileDirectory == "" && options.PricesPath == "" || s.settings.ProfileDigest == "" ||
		s.settings.InputDigest != "" && s.settings.InputDigest == computeInputDigest(options) {
		return nil
	}
	network, _, err := s.cluster.LoadProfile(options)
	if err != nil {
		return err
	}
	if digest, err := computeProfileDigest(network); err != nil || digest == s.settings.ProfileDigest {
		return err
	}
	return fmt.Errorf("%w: the files of --profile or --prices have changed since the cluster in %s started; "+
		"stop it with 'hopcopy cluster down' to apply them", ErrInvalidOptions, s.cluster.Directory)
}

// WaitForVoters waits until every coordinator votes. Before that, the loss of the leader stops the cluster.
func (s *Session) WaitForVoters(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	for _, id := range s.settings.listCoordinatorIDs() {
		if !concurrent.PollUntil(ctx, releasePollInterval, func() bool {
			err = s.restartNodes()
			return err != nil || s.IsReady(ctx, s.settings.Addresses[id])
		}) {
			return fmt.Errorf("%s has no vote, so the loss of the leader would stop the cluster; see %s: %w",
				id, s.cluster.getLogPath(id), ctx.Err())
		} else if err != nil {
			return err
		}
	}
	return nil
}

// GetWebhookURL returns the webhook that the cluster runs with, which may be empty.
func (s *Session) GetWebhookURL() string { return s.Options.resolveSupervision().WebhookURL }

// WaitForNotifications keeps a temporary cluster running until its webhook has accepted all events.
// It reports false after notificationTimeout.
func (s *Session) WaitForNotifications() (isDelivered bool) {
	if s.GetWebhookURL() == "" || s.cluster.isPersistent() {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), notificationTimeout)
	defer cancel()
	concurrent.PollUntil(ctx, releasePollInterval, func() bool {
		response, err := s.ListJobs(ctx, connect.NewRequest(&hopcopyv1.ListJobsRequest{HasPendingNotification: true}))
		isDelivered = err == nil && len(response.Msg.GetJobs()) == 0
		return isDelivered || err != nil
	})
	return isDelivered
}

func (c Cluster) newMismatchError(running Options) error {
	return fmt.Errorf("%w: the cluster in %s is running with %v; stop it with 'hopcopy cluster down' to change that",
		ErrInvalidOptions, c.Directory, running)
}

func (c Cluster) hasQuorum(current settings) bool {
	return len(c.findProcesses(current.listCoordinatorIDs())) > current.CoordinatorCount/2
}

func (c Cluster) canServe(current settings) bool {
	return c.hasQuorum(current) && c.isLockHeld(emulatorID)
}

func (c Cluster) newClient(current settings, beforeAttempt func() error) (*client.Client, error) {
	credentials, err := pki.ReadCredentials(c.joinPath(pki.ClientFile), pki.RoleClient)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, id := range current.listCoordinatorIDs() {
		addresses = append(addresses, current.Addresses[id])
	}
	return client.New(addresses, credentials, beforeAttempt), nil
}

// needsRestart reports whether a temporary cluster has lost a node that it needs. A persistent cluster is left to its
// operator. Just after a start, however, any node may be missing because it had been killed and still held its lock.
func (s *Session) needsRestart() bool {
	c := s.cluster
	ids := s.settings.listNodeIDs()
	isStarting := s.purpose == PurposeStayUp || time.Since(s.startTime) < terminationTimeout
	if isStarting && s.hasStartedNodes {
		// Coordinators that restart together wait for all of their group.
		return len(c.findProcesses(ids)) < len(ids)
	}
	return (isStarting || !c.isPersistent()) && !c.canServe(s.settings)
}

// startMissingNodes requires startLock.
func (s *Session) startMissingNodes() error {
	if err := checkDescriptorLimit(); err != nil {
		return err
	}
	s.startTime = time.Now()
	s.hasStartedNodes = true
	return s.cluster.startMissingNodes(s.settings)
}

func (s *Session) restartNodes() error {
	c := s.cluster
	if c.isStopping() || !s.needsRestart() {
		return nil
	}
	s.restartCount++
	if s.restartCount > maxRestartCount {
		causes := append(s.ListExhaustedResources(), c.describeExits(s.logOffsets)...)
		return fmt.Errorf("the cluster cannot run: %s", strings.Join(append(causes, "see "+c.joinPath("logs")), "; "))
	}
	lock, err := c.acquireLock(startLock, syscall.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	return s.startMissingNodes()
}

// Close ends the session, and stops a temporary cluster that no other command uses.
func (s *Session) Close() error {
	defer s.Client.Close()
	c := s.cluster
	lock, err := c.acquireLock(startLock, syscall.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	s.workLock.Close()
	s.sessionLock.Close()
	if c.isPersistent() || c.isLockHeld(sessionLock) {
		return nil
	}
	return c.shutDown(s.settings)
}

// Stop releases all VMs and ends the cluster's processes. Unfinished jobs continue at the next start.
func (c Cluster) Stop() error {
	current, err := c.readSettings()
	if err != nil || current.Version == 0 {
		return err
	}
	lock, err := c.acquireLock(startLock, syscall.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	// The marker keeps a command that is waiting on a temporary cluster from restarting it.
	return errors.Join(os.WriteFile(c.joinPath("run", persistentMarker), nil, 0o600), c.shutDown(current))
}

// shutDown requires startLock.
func (c Cluster) shutDown(current settings) error {
	lock, err := c.acquireLock(stopLock, syscall.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	if c.canServe(current) {
		err = c.waitForGatewayRelease(current)
	}
	return errors.Join(err, c.stopNodes(current.listNodeIDs()))
}

// waitForGatewayRelease gives gateways time to report their spend. After a timeout their grants count as spent.
func (c Cluster) waitForGatewayRelease(current settings) error {
	jobs, err := c.newClient(current, nil)
	if err != nil {
		return err
	}
	defer jobs.Close()
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	isGateway := func(node *hopcopyv1.Node) bool { return node.GetRole() == string(pki.RoleGateway) }
	for {
		response, err := jobs.GetCluster(ctx, connect.NewRequest(&hopcopyv1.GetClusterRequest{}))
		if err != nil || !slices.ContainsFunc(response.Msg.GetNodes(), isGateway) {
			return nil
		}
		time.Sleep(releasePollInterval)
	}
}
