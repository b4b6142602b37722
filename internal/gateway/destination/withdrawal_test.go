package destination

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// An unavailableStore fails each deletion without applying it.
type unavailableStore struct{ store.Store }

func (s unavailableStore) OpenWriter(ctx context.Context, jobID, gatewayID string) (store.Writer, error) {
	writer, err := s.Store.OpenWriter(ctx, jobID, gatewayID)
	return unavailableDeleter{writer}, err
}

type unavailableDeleter struct{ store.Writer }

func (unavailableDeleter) DeleteObject(context.Context, store.Deletion) error {
	return store.ErrUnavailable
}

func TestRetryKeepsTheWithdrawalOfAnUnselectedSentinel(t *testing.T) {
	for name, wrapStore := range map[string]func(store.Store) store.Store{
		"before the deletion": func(target store.Store) store.Store { return unavailableStore{target} },
		"after the deletion":  func(target store.Store) store.Store { return interruptedStore{target} },
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			first := startGateway(t, root, "a-2", "first")
			first.recordFiles(root, "a-1", &wire.Pass{Number: 1}, "DONE")
			require.NoError(t, first.startListing())
			entry := buildAbsentEntry("DONE", decision.Withdraw, decision.Unselected)
			request := &wire.RetireReceiptsRequest{Segment: manifest.EncodeSegment(manifest.Segment{
				Stage: manifest.Stage{PublishLast: true, IsWithdrawal: true}, Entries: []manifest.Entry{entry},
			})}
			first.config.Assignment.Spec.Selection = &hopcopyv1.Selection{PublishLast: []string{"DONE"}}
			require.Error(t, first.retireReceipts(t.Context(), wrapStore(first.target), firstPass, request))

			second := startGateway(t, root, "a-2", "second")
			second.config.Assignment.Spec.Selection = first.config.Assignment.Spec.Selection
			require.NoError(t, second.retireReceipts(t.Context(), second.target, firstPass, request))
			require.NoFileExists(t, filepath.Join(root, "DONE"))
			table, err := receipt.OpenTable(t.Context(), second.target)
			require.NoError(t, err)
			receipts, err := table.LookupKeys(t.Context(), []string{"DONE"})
			require.NoError(t, err)
			require.Equal(t, receipt.StateAbsent, receipts[0].State)
		})
	}
}

func TestCopyThatIsTakenBeforeTheUpdateOfItsTimeDoesNotFail(t *testing.T) {
	for _, deliversOnce := range []bool{true, false} {
		root := t.TempDir()
		g := startGateway(t, root, "a-1", "gateway")
		g.policy.DeliversOnce = deliversOnce
		g.writeObject("run/key")
		object, err := g.target.Stat(t.Context(), "run/key")
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(filepath.Join(root, "run")))

		entry := manifest.Entry{
			Object: object, Decisions: []decision.Decision{{Action: decision.SetMode, Version: object.Version}},
		}
		reply := &wire.DestinationReply{}
		err = g.setModeAndTime(t.Context(), g.target,
			manifest.EncodeSegment(manifest.Segment{Entries: []manifest.Entry{entry}}), reply)
		require.Empty(t, reply.GetObjectErrors())
		require.NoDirExists(t, filepath.Join(root, "run"))
		if deliversOnce {
			require.NoError(t, err)
			require.Equal(t, [][]byte{[]byte(object.Version)}, reply.GetVersions())
		} else {
			require.Equal(t, describeLoss("run/key").Error(), err.Error())
		}
	}
}
