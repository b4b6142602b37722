package decision

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestDecisionWithoutADeliveryHasTheStatusOfItsAction(t *testing.T) {
	t.Parallel()
	for decided, expected := range map[Decision]Status{
		{Action: Omit}:     "",
		{Action: Withdraw}: "",
		{Action: Check}:    StatusUnchanged,
		{Action: Defer}:    StatusDeferred,
		{Action: Fail}:     StatusFailed,
	} {
		require.Equal(t, expected, decided.GetStatus(), "%+v", decided)
	}
	counts := &hopcopyv1.ObjectCounts{}
	Decision{Action: Defer}.AddToCounts(counts, 7, 2)
	Decision{Action: Fail}.AddToCounts(counts, 7, 3)
	require.EqualValues(t, 2, counts.Deferred)
	require.EqualValues(t, 3, counts.Failed)
}

func TestOnlyADeletionOrAnEarlierWithdrawalMayRecordADeletion(t *testing.T) {
	t.Parallel()
	deleted := Decide(Facts{Source: SourceAbsent, Copy: CopyAbsent, IsDeletedByJob: true}, Options{})
	require.Equal(t, Decision{Action: Keep, Reason: DeletedCopy}, deleted)
	require.False(t, deleted.IsRemovedCopy())
	require.False(t, deleted.MayDelete())

	withdrawn := Decide(Facts{Source: SourceAbsent, Copy: CopyAbsent, IsWithdrawnByJob: true}, Options{})
	require.Equal(t, Decision{Action: Retire, Reason: WithdrawnCopy}, withdrawn)
	require.True(t, withdrawn.MayDelete())
	require.True(t, Decision{Action: Delete, Reason: RemovedAtSource}.MayDelete())
}

func TestKeptCopyIsDescribedByItsReason(t *testing.T) {
	t.Parallel()
	for reason, expected := range map[Reason]string{
		NotWritten: "known to have written", ModifiedCopy: "changed after its delivery", PossibleOriginal: "the original",
		MissingMount: "mount", RefusedDeletion: "refused",
	} {
		require.Contains(t, Decision{Action: Retire, Reason: reason}.DescribeKeptCopy(), expected)
	}
	require.Empty(t, Decision{Action: Delete, Reason: RefusedDeletion}.DescribeKeptCopy())
	require.Empty(t, Decision{Action: Fail, Reason: ModifiedCopy}.DescribeKeptCopy())
}
