package consensus_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

// Members run as child processes, because each needs its own working directory and tests send it signals.
const childConfigVariable = "CONSENSUS_TEST_MEMBER"

// exitOnPromotionFile in a member's directory makes it exit when a learner asks to be promoted.
const exitOnPromotionFile = "exit-on-promotion"

// exitOnJoinFile in a member's directory makes it exit before it asks to be added as a learner.
const exitOnJoinFile = "exit-on-join"

// refusePromotionFile in a member's directory makes it fail each request for a promotion.
const refusePromotionFile = "refuse-promotion"

// slowSyncFile in a member's directory delays its replies to the calls that wait for its disk.
const slowSyncFile = "slow-sync"

type exitingTransport struct{ http.RoundTripper }

func (t exitingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == consensus.HandlerPath+wireconnect.MembershipServiceAddLearnerProcedure &&
		os.Remove(exitOnJoinFile) == nil {
		os.Exit(1)
	}
	return t.RoundTripper.RoundTrip(request)
}

type childConfig struct {
	Index           int
	Addresses       []string
	Directory       string
	Credentials     []byte
	Bootstrap       bool
	EvictionTimeout time.Duration
}

var isCoordinator = pki.HasRole(pki.RoleCoordinator)

func TestMain(m *testing.M) {
	if encoded := os.Getenv(childConfigVariable); encoded != "" {
		panic(runCounterMember(encoded))
	}
	os.Exit(m.Run())
}

// runCounterMember serves /increment, which commits one more key and returns the number of keys.
func runCounterMember(encodedConfig string) error {
	var config childConfig
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	credentials, err := pki.ParseCredentials(config.Credentials)
	if err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	peers := map[string]consensus.Peer{}
	for index, address := range config.Addresses {
		if index != config.Index {
			peers[fmt.Sprint("member-", index)] = consensus.Peer{
				Address: address, Transport: exitingTransport{credentials.NewTransport(isCoordinator)},
			}
		}
	}
	service := &counterService{directory: config.Directory}
	member := consensus.NewMember(consensus.Config{
		ID: fmt.Sprint("member-", config.Index), Directory: config.Directory, Peers: peers,
		Bootstrap: config.Bootstrap, EvictionTimeout: config.EvictionTimeout, Health: service, Logger: slog.Default(),
	})
	mux := http.NewServeMux()
	mux.Handle(consensus.HandlerPath+"/", member.Handler())
	mux.HandleFunc(consensus.HandlerPath+wireconnect.MembershipServicePromoteLearnerProcedure,
		func(writer http.ResponseWriter, request *http.Request) {
			if os.Remove(filepath.Join(config.Directory, exitOnPromotionFile)) == nil {
				os.Exit(1)
			}
			if _, err := os.Stat(filepath.Join(config.Directory, refusePromotionFile)); err == nil {
				http.Error(writer, "injected fault", http.StatusServiceUnavailable)
				return
			}
			member.Handler().ServeHTTP(writer, request)
		})
	for _, procedure := range []string{
		wireconnect.MembershipServiceAddLearnerProcedure, wireconnect.MembershipServiceDissolvePairProcedure,
	} {
		mux.HandleFunc(consensus.HandlerPath+procedure, func(writer http.ResponseWriter, request *http.Request) {
			reply := httptest.NewRecorder()
			member.Handler().ServeHTTP(reply, request)
			if _, err := os.Stat(filepath.Join(config.Directory, slowSyncFile)); err == nil {
				time.Sleep(2 * time.Second)
			}
			maps.Copy(writer.Header(), reply.Header())
			writer.WriteHeader(reply.Code)
			_, _ = reply.Body.WriteTo(writer) // The caller may have timed out.
		})
	}
	mux.HandleFunc("/increment", func(writer http.ResponseWriter, request *http.Request) {
		count := 1
		term, ok := service.lastTerm.Load().(replicated.Term)
		if ok && term.LoadState(request.Context(), "", func(string, []byte) error { count++; return nil }) == nil &&
			term.CommitWrites(request.Context(), []replicated.Write{{Key: strconv.Itoa(count), Value: []byte{1}}}) == nil {
			fmt.Fprint(writer, count)
		}
	})
	mux.HandleFunc("/confirm", func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, member.ConfirmLeadership(request.Context()) == nil)
	})
	mux.HandleFunc("/exact", func(writer http.ResponseWriter, _ *http.Request) {
		if term, ok := service.lastTerm.Load().(replicated.GroupTerm); ok {
			fmt.Fprint(writer, term.HasExactState())
		}
	})
	mux.HandleFunc("/confirm-state", func(writer http.ResponseWriter, request *http.Request) {
		term, ok := service.lastTerm.Load().(replicated.GroupTerm)
		fmt.Fprint(writer, ok && term.ConfirmState(request.Context()) == nil)
	})
	mux.HandleFunc("/follower", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, member.IsFollower())
	})
	server := &http.Server{Handler: mux, TLSConfig: credentials.ServerConfig(isCoordinator)}
	go func() { panic(server.ServeTLS(listener, "", "")) }()
	return member.Run(context.Background(), service.Lead)
}

const (
	// faultFile in a member's directory makes its service unable to serve.
	faultFile = "fault"
	// With slowProbeFile, a probe takes slowProbeDuration and then creates probedFile.
	slowProbeFile, probedFile = "slow-probe", "probed"
	slowProbeDuration         = 2 * time.Second
	// With stalledProbeFile, a probe never returns.
	stalledProbeFile = "stalled-probe"
)

type counterService struct {
	directory string
	// lastTerm is never cleared, so that a deposed leader still tries to commit.
	lastTerm atomic.Value
}

func (s *counterService) Lead(ctx context.Context, term replicated.Term) error {
	s.lastTerm.Store(term)
	<-ctx.Done()
	return nil
}

func (s *counterService) hasFile(name string) bool {
	_, err := os.Stat(filepath.Join(s.directory, name))
	return err == nil
}

func (s *counterService) IsServing() bool {
	return !slices.ContainsFunc([]string{faultFile, slowProbeFile, stalledProbeFile}, s.hasFile)
}

func (s *counterService) ListCallingGateways() ([]string, bool) { return nil, false }

func (s *counterService) CheckSuccessor([]string) bool { return true }

func (s *counterService) ProbeDependencies(ctx context.Context) error {
	switch {
	case s.hasFile(faultFile):
		return errors.New("injected fault")
	case s.hasFile(stalledProbeFile):
		select {} // As a system call on a dead mount.
	case s.hasFile(slowProbeFile):
		if err := concurrent.Sleep(ctx, slowProbeDuration); err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(s.directory, probedFile), nil, 0o600)
	}
	return nil
}

type testGroup struct {
	t         *testing.T
	root      string
	config    childConfig
	tlsConfig *tls.Config
	listeners []*os.File
	processes []*exec.Cmd
	lastCount int
}

func startGroup(t *testing.T, size int, config childConfig) *testGroup {
	t.Parallel()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleCoordinator})
	require.NoError(t, err)
	group := &testGroup{
		t: t, root: t.TempDir(), tlsConfig: credentials.ClientConfig(isCoordinator), processes: make([]*exec.Cmd, size),
	}
	config.Credentials = credentials.PEM()
	group.config = config
	for range size {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		file, err := listener.File()
		require.NoError(t, err)
		group.listeners = append(group.listeners, file)
		group.config.Addresses = append(group.config.Addresses, listener.Addr().String())
		listener.Close()
	}
	for index := range size {
		group.startMembers(index)
		t.Cleanup(func() { group.killMembers(index) })
	}
	group.config.Bootstrap = false
	return group
}

func (g *testGroup) getDirectory(index int) string { return filepath.Join(g.root, strconv.Itoa(index)) }

func (g *testGroup) startMembers(indexes ...int) {
	for _, index := range indexes {
		g.config.Index = index
		g.config.Directory = g.getDirectory(index)
		encoded, err := json.Marshal(g.config)
		require.NoError(g.t, err)
		process := exec.Command(os.Args[0])
		process.Env = append(os.Environ(), childConfigVariable+"="+string(encoded))
		process.ExtraFiles = g.listeners[index : index+1]
		process.Stderr = g.t.Output()
		require.NoError(g.t, process.Start())
		g.processes[index] = process
	}
}

func (g *testGroup) signalMembers(signal syscall.Signal, indexes ...int) {
	for _, index := range indexes {
		require.NoError(g.t, g.processes[index].Process.Signal(signal))
	}
}

func (g *testGroup) killMembers(indexes ...int) {
	for _, index := range indexes {
		_ = g.processes[index].Process.Kill()
	}
	for _, index := range indexes {
		_ = g.processes[index].Wait()
	}
}

func (g *testGroup) createFile(name string, indexes ...int) {
	for _, index := range indexes {
		require.NoError(g.t, os.WriteFile(filepath.Join(g.getDirectory(index), name), nil, 0o600))
	}
}

func (g *testGroup) backUpDisk(index int) (restoreDisk func()) {
	backup := g.getDirectory(index) + ".backup"
	require.NoError(g.t, exec.Command("cp", "-a", g.getDirectory(index), backup).Run())
	return func() {
		require.NoError(g.t, os.RemoveAll(g.getDirectory(index)))
		require.NoError(g.t, os.Rename(backup, g.getDirectory(index)))
	}
}

// callMember returns the response body, or an empty string if the member does not answer.
func (g *testGroup) callMember(index int, path string) string {
	client := http.Client{
		Transport: &http.Transport{TLSClientConfig: g.tlsConfig, DisableKeepAlives: true}, Timeout: time.Second,
	}
	response, err := client.Get("https://" + g.config.Addresses[index] + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// tryIncrement reports whether the member committed, and fails the test if an earlier commit was lost.
func (g *testGroup) tryIncrement(index int) bool {
	count, err := strconv.Atoi(g.callMember(index, "/increment"))
	if err != nil {
		return false
	}
	require.Greater(g.t, count, g.lastCount, "a confirmed commit was lost")
	g.lastCount = count
	return true
}

// incrementOnLeader waits until one of the members commits, and returns its index.
func (g *testGroup) incrementOnLeader(indexes ...int) int {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for _, index := range indexes {
			if g.tryIncrement(index) {
				return index
			}
		}
	}
	require.FailNow(g.t, "no member committed")
	return 0
}

// waitForLeaderAndFollowers returns the leader and the two followers, once those have been promoted.
func (g *testGroup) waitForLeaderAndFollowers() (leader, first, second int) {
	isFollower := func(index int) bool { return g.callMember(index%3, "/follower") == "true" }
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		leader = g.incrementOnLeader(0, 1, 2)
		if isFollower(leader+1) && isFollower(leader+2) {
			break
		}
		require.True(g.t, time.Now().Before(deadline), "member %d has fewer than two followers", leader)
	}
	return leader, (leader + 1) % 3, (leader + 2) % 3
}

func (g *testGroup) requireNoCommit(indexes ...int) {
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for _, index := range indexes {
			require.False(g.t, g.tryIncrement(index), "member %d committed", index)
		}
	}
}

func TestSoleMemberKeepsCommitsAcrossKill(t *testing.T) {
	group := startGroup(t, 1, childConfig{Bootstrap: true})
	group.incrementOnLeader(0)
	group.killMembers(0)
	group.startMembers(0)
	group.incrementOnLeader(0)
}

func TestSoleMemberLeadsAfterACrashDuringItsFirstStart(t *testing.T) {
	group := startGroup(t, 1, childConfig{Bootstrap: true})
	group.incrementOnLeader(0)
	group.killMembers(0)
	memberDirectory := filepath.Join(group.getDirectory(0), "log-sole", "member")
	logDirectory := filepath.Join(memberDirectory, "wal")
	log, err := wal.OpenForRead(zap.NewNop(), logDirectory, &walpb.Snapshot{})
	require.NoError(t, err)
	metadata, _, _, err := log.ReadAll()
	require.NoError(t, errors.Join(err, os.RemoveAll(memberDirectory), os.Mkdir(memberDirectory, 0o700)))
	log, err = wal.Create(zap.NewNop(), logDirectory, metadata)
	require.NoError(t, err)
	require.NoError(t, log.Close())

	group.lastCount = 0
	group.startMembers(0)
	group.incrementOnLeader(0)
}

// callLeader returns the first response of a member that has just committed, other than ignoredResponse or none.
func (g *testGroup) callLeader(path, ignoredResponse string, indexes ...int) string {
	for deadline := time.Now().Add(time.Minute); ; {
		if response := g.callMember(g.incrementOnLeader(indexes...), path); response != "" && response != ignoredResponse {
			return response
		}
		require.True(g.t, time.Now().Before(deadline), "no leader answered path %q", path)
	}
}

func TestTermIsExactFromAConfirmationUntilTheGroupRestarts(t *testing.T) {
	g := startGroup(t, 3, childConfig{Bootstrap: true})
	replaceLeader := func() (isExact string) {
		leader, first, second := g.waitForLeaderAndFollowers()
		g.killMembers(leader)
		defer g.startMembers(leader)
		return g.callLeader("/exact", "", first, second)
	}
	require.Equal(t, "false", replaceLeader())
	g.callLeader("/confirm-state", "false", 0, 1, 2)
	require.Equal(t, "true", replaceLeader())
	require.Equal(t, "true", replaceLeader())

	g.waitForLeaderAndFollowers()
	g.killMembers(0, 1, 2)
	g.startMembers(0, 1, 2)
	require.Equal(t, "false", g.callLeader("/exact", "", 0, 1, 2))
	require.Equal(t, "false", replaceLeader())
}

func TestEmptyGroupDoesNotBootstrapImplicitly(t *testing.T) {
	startGroup(t, 3, childConfig{}).requireNoCommit(0, 1, 2)
}

func TestFrozenLeaderCannotCommitAfterWaking(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	leader, first, second := group.waitForLeaderAndFollowers()
	group.signalMembers(syscall.SIGSTOP, leader)
	group.incrementOnLeader(first, second)
	group.signalMembers(syscall.SIGCONT, leader)
	group.requireNoCommit(leader)
}

func TestLeaderWithoutFollowersCannotConfirmItsTerm(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	leader, first, second := group.waitForLeaderAndFollowers()
	group.killMembers(first, second)
	require.NotEqual(t, "true", group.callMember(leader, "/confirm"))
}

func TestVotersKeepTheirLogsThroughALongFreeze(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	_, first, second := group.waitForLeaderAndFollowers()
	listLogs := func() []string {
		paths, err := filepath.Glob(filepath.Join(group.root, "*", "log-*"))
		require.NoError(t, err)
		return paths
	}
	expectedLogs := listLogs()
	group.signalMembers(syscall.SIGSTOP, first, second)
	const freezeDuration = 6 * time.Second
	time.Sleep(freezeDuration)
	group.signalMembers(syscall.SIGCONT, first, second)
	group.waitForLeaderAndFollowers()
	require.Equal(t, expectedLogs, listLogs())
}

func TestWipedMemberCatchesUpAndVotes(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	_, wiped, _ := group.waitForLeaderAndFollowers()
	group.killMembers(wiped)
	require.NoError(t, os.RemoveAll(group.getDirectory(wiped)))
	group.startMembers(wiped)
	leader, first, second := group.waitForLeaderAndFollowers()
	group.killMembers(leader)
	group.incrementOnLeader(first, second)
}

func TestGroupRestartsAfterTheLeaderDiesBeforeAPromotion(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	leader, learner, _ := group.waitForLeaderAndFollowers()
	group.killMembers(learner)
	require.NoError(t, os.WriteFile(filepath.Join(group.getDirectory(leader), exitOnPromotionFile), nil, 0o600))
	group.startMembers(learner)
	// The timeout applies if the leader has changed meanwhile.
	process := group.processes[leader]
	defer time.AfterFunc(10*time.Second, func() { _ = process.Process.Kill() }).Stop()
	require.Error(t, process.Wait())
	group.startMembers(leader)
	group.incrementOnLeader(0, 1, 2)
}

func TestRolledBackAndLaggingMembersWaitForLatestLog(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	leader, intact, lagging := group.waitForLeaderAndFollowers()
	group.killMembers(lagging)
	restoreDisk := group.backUpDisk(leader)
	// Only the intact follower keeps this commit, and it may not know that the entry is committed.
	group.requireRestartWaitsForThird(leader, lagging, intact, restoreDisk)
}

func TestLeadershipMovesToTheOnlyMemberThatCanServe(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	leader, faulty, healthy := group.waitForLeaderAndFollowers()
	for _, index := range []int{faulty, leader} {
		require.NoError(t, os.WriteFile(filepath.Join(group.getDirectory(index), faultFile), nil, 0o600))
	}
	group.incrementOnLeader(healthy)
}

func TestLeaderWaitsForItsSlowProbe(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	group.waitForLeaderAndFollowers()
	group.createFile(slowProbeFile, 0, 1, 2)
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(group.root, "*", probedFile))
		return len(paths) > 0
	}, time.Minute, 50*time.Millisecond)
}

func TestLeadershipMovesToAMemberWhoseProbeIsSlow(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	leader, first, second := group.waitForLeaderAndFollowers()
	group.createFile(slowProbeFile, first, second)
	group.createFile(faultFile, leader)
	group.incrementOnLeader(first, second)
}

func TestLeadershipLeavesAMemberWhoseProbeNeverReturns(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	leader, first, second := group.waitForLeaderAndFollowers()
	group.createFile(stalledProbeFile, leader)
	group.incrementOnLeader(first, second)
}

func TestMemberOfAGroupDoesNotStartAlone(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	leader, _, _ := group.waitForLeaderAndFollowers()
	group.killMembers(0, 1, 2)
	for _, bootstraps := range []bool{false, true} {
		alone := consensus.NewMember(consensus.Config{
			ID: fmt.Sprint("member-", leader), Directory: group.getDirectory(leader), Bootstrap: bootstraps,
			Logger: slog.New(slog.DiscardHandler),
		})
		ctx, cancel := context.WithCancel(t.Context())
		err := alone.Run(ctx, func(context.Context, replicated.Term) error { cancel(); return nil })
		cancel()
		require.ErrorContains(t, err, "a group of several coordinators")
	}
	group.startMembers(0, 1, 2)
	group.incrementOnLeader(0, 1, 2)
}

func TestJoinWithTheIDOfARunningMemberIsRejected(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	leader, running, lost := group.waitForLeaderAndFollowers()
	group.killMembers(lost)
	client := wireconnect.NewMembershipServiceClient(
		&http.Client{Transport: &http.Transport{TLSClientConfig: group.tlsConfig}, Timeout: 10 * time.Second},
		"https://"+group.config.Addresses[leader]+consensus.HandlerPath)
	_, err := client.AddLearner(t.Context(),
		connect.NewRequest(&wire.AddLearnerRequest{CoordinatorId: fmt.Sprint("member-", running)}))
	require.Error(t, err)
	group.incrementOnLeader(leader, running)
}

func TestGroupStartsFromABackupWhoseDatabaseIsAheadOfItsLog(t *testing.T) {
	for _, indexes := range [][]int{{0}, {0, 1, 2}} {
		t.Run(fmt.Sprint(len(indexes), " members"), func(t *testing.T) {
			group := startGroup(t, len(indexes), childConfig{Bootstrap: true})
			if group.incrementOnLeader(indexes...); len(indexes) > 1 {
				group.waitForLeaderAndFollowers()
			}
			logs, err := filepath.Glob(filepath.Join(group.root, "*", "log-*", "member", "wal"))
			require.NoError(t, err)
			for _, log := range logs {
				require.NoError(t, os.CopyFS(log+".backup", os.DirFS(log)))
			}
			// etcd writes its database once a second.
			for range 30 {
				group.incrementOnLeader(indexes...)
				time.Sleep(100 * time.Millisecond)
			}
			group.killMembers(indexes...)
			for _, log := range logs {
				require.NoError(t, errors.Join(os.RemoveAll(log), os.Rename(log+".backup", log)))
			}
			group.lastCount = 0
			group.startMembers(indexes...)
			group.incrementOnLeader(indexes...)
		})
	}
}

func TestTornDatabaseCountsAsLostState(t *testing.T) {
	group := startGroup(t, 1, childConfig{Bootstrap: true})
	group.incrementOnLeader(0)
	group.killMembers(0)
	path := filepath.Join(group.getDirectory(0), "log-sole", "member", "snap", "db")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	const metaPageCount = 2
	clear(content[metaPageCount*os.Getpagesize():])
	require.NoError(t, os.WriteFile(path, content, 0o600))
	group.lastCount = 0
	group.startMembers(0)
	group.incrementOnLeader(0)
}

func TestDatabaseThatEtcdCannotStartFromCountsAsLostState(t *testing.T) {
	// deleteAfterSnapshot leaves a log that etcd no longer replays from its first entry.
	deleteAfterSnapshot := func(directory, path string) error {
		log, err := wal.Open(zap.NewNop(), filepath.Join(directory, "member", "wal"), &walpb.Snapshot{})
		if err != nil {
			return err
		}
		_, state, _, err := log.ReadAll()
		snapshot := &walpb.Snapshot{
			Index: new(state.GetCommit()), Term: new(state.GetTerm()), ConfState: &raftpb.ConfState{},
		}
		return errors.Join(err, log.SaveSnapshot(snapshot), log.Close(), os.Remove(path))
	}
	for name, damageDatabase := range map[string]func(directory, path string) error{
		"truncated":      func(_, path string) error { return os.Truncate(path, 5000) },
		"no meta page":   func(_, path string) error { return os.WriteFile(path, make([]byte, 1<<20), 0o600) },
		"behind its log": deleteAfterSnapshot,
	} {
		t.Run(name, func(t *testing.T) {
			group := startGroup(t, 1, childConfig{Bootstrap: true})
			group.incrementOnLeader(0)
			group.killMembers(0)
			directory := filepath.Join(group.getDirectory(0), "log-sole")
			require.NoError(t, damageDatabase(directory, filepath.Join(directory, "member", "snap", "db")))
			group.lastCount = 0
			group.startMembers(0)
			group.incrementOnLeader(0)
		})
	}
}
