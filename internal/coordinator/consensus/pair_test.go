package consensus_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startPair returns a group whose third member was frozen until it lost its vote.
func startPair(t *testing.T) (group *testGroup, leader, follower, evicted int) {
	group = startGroup(t, 3, childConfig{Bootstrap: true, EvictionTimeout: time.Millisecond})
	leader = group.incrementOnLeader(0, 1, 2)
	group.waitForVoterCount(leader, 3)
	follower = (leader + 1) % 3
	evicted = (leader + 2) % 3
	group.signalMembers(syscall.SIGSTOP, evicted)
	group.waitForVoterCount(leader, 2)
	group.incrementOnLeader(leader, follower)
	return group, leader, follower, evicted
}

func (g *testGroup) waitForVoterCount(index, expectedCount int) {
	require.Eventually(g.t, func() bool {
		members := g.callMember(index, "/consensus/members")
		return strings.Count(members, `"peerURLs"`)-strings.Count(members, `"isLearner":true`) == expectedCount
	}, time.Minute, 50*time.Millisecond)
}

func TestPairRestartsWithoutTheEvictedMember(t *testing.T) {
	group, leader, follower, _ := startPair(t)
	group.killMembers(follower)
	group.startMembers(follower)
	group.incrementOnLeader(leader, follower)

	restoreDisk := group.backUpDisk(leader)
	group.incrementOnLeader(leader, follower)
	group.killMembers(leader, follower)
	restoreDisk()
	group.startMembers(leader, follower)
	group.incrementOnLeader(leader, follower)
}

// requireRestartWaitsForThird commits without lagging, rolls back the disk of rolledBack, and restarts all members.
func (g *testGroup) requireRestartWaitsForThird(rolledBack, lagging, third int, restoreDisk func()) {
	g.incrementOnLeader(rolledBack, third)
	g.killMembers(rolledBack, third)
	restoreDisk()
	g.startMembers(rolledBack, lagging)
	g.requireNoCommit(rolledBack, lagging)
	g.startMembers(third)
	g.incrementOnLeader(0, 1, 2)
}

func TestRollbackDoesNotRestoreAPairThatAPromotionEnded(t *testing.T) {
	group, leader, follower, evicted := startPair(t)
	restoreDisk := group.backUpDisk(leader)
	group.signalMembers(syscall.SIGCONT, evicted)
	group.waitForVoterCount(leader, 3)
	group.killMembers(follower)
	group.requireRestartWaitsForThird(leader, follower, evicted, restoreDisk)
}

func TestRollbackDoesNotRestoreAPairThatARestartEnded(t *testing.T) {
	group, leader, follower, evicted := startPair(t)
	group.killMembers(0, 1, 2)
	// The member with the more recent log restarts the group, and its partner exits instead of joining.
	getPath := func(index int) string { return filepath.Join(group.getDirectory(index), exitOnJoinFile) }
	restoreDisk := map[int]func(){}
	for _, index := range []int{leader, follower} {
		restoreDisk[index] = group.backUpDisk(index)
		require.NoError(t, os.WriteFile(getPath(index), nil, 0o600))
	}
	group.startMembers(0, 1, 2)
	require.Eventually(t, func() bool {
		leader, follower = follower, leader
		_, err := os.Stat(getPath(follower))
		return err != nil
	}, time.Minute, 50*time.Millisecond)
	group.killMembers(follower)
	group.requireRestartWaitsForThird(leader, follower, evicted, restoreDisk[leader])
}

func TestPairRestartsThirtySecondsAfterTheLossOfTheLeader(t *testing.T) {
	group := startGroup(t, 3, childConfig{Bootstrap: true})
	lost, first, second := group.waitForLeaderAndFollowers()
	group.killMembers(lost)
	time.Sleep(30 * time.Second)
	group.killMembers(first)
	group.startMembers(first)
	group.incrementOnLeader(first, second)
}

func TestPairRestartsOnDisksThatSyncSlowly(t *testing.T) {
	group, leader, follower, _ := startPair(t)
	group.killMembers(leader, follower)
	group.createFile(slowSyncFile, leader, follower)
	group.startMembers(leader, follower)
	group.incrementOnLeader(leader, follower)
}

func TestLearnerRejoinsALeaderThatDoesNotKnowIt(t *testing.T) {
	group, leader, follower, learner := startPair(t)
	group.killMembers(0, 1, 2)
	restoreLeader, restoreFollower := group.backUpDisk(leader), group.backUpDisk(follower)
	savedCount := group.lastCount
	group.startMembers(leader, follower)
	group.incrementOnLeader(leader, follower)
	group.createFile(refusePromotionFile, leader, follower)
	group.startMembers(learner)
	require.Eventually(t, func() bool {
		return strings.Contains(group.callMember(learner, "/consensus/members"), `"isLearner":true`)
	}, time.Minute, 50*time.Millisecond)
	group.signalMembers(syscall.SIGSTOP, learner)

	group.killMembers(leader, follower)
	restoreLeader()
	restoreFollower()
	group.lastCount = savedCount
	group.startMembers(leader, follower)
	group.incrementOnLeader(leader, follower)
	group.signalMembers(syscall.SIGCONT, learner)
	group.waitForLeaderAndFollowers()
}

func TestPairWaitsForTheThirdAfterACrashDuringItsRestart(t *testing.T) {
	group, first, second, evicted := startPair(t)
	group.killMembers(0, 1, 2)
	group.createFile(exitOnPromotionFile, first, second)
	group.startMembers(first, second)
	getPath := func(index int) string { return filepath.Join(group.getDirectory(index), exitOnPromotionFile) }
	require.Eventually(t, func() bool {
		first, second = second, first
		_, err := os.Stat(getPath(first))
		return err != nil
	}, time.Minute, 50*time.Millisecond)
	require.NoError(t, os.Remove(getPath(second)))
	group.killMembers(first, second)
	group.startMembers(first, second)
	group.requireNoCommit(first, second)
	group.startMembers(evicted)
	group.incrementOnLeader(0, 1, 2)
}
