package coordinator

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// claimDirectory holds empty files named CLUSTER_ID.SEQUENCE.
	claimDirectory = identity.ClaimDirectory
	// lostClaimKey holds, in the replicated state, the sequence of the last claim that disappeared during its term.
	lostClaimKey = "lost-claim"
)

var (
	claimNamePattern = regexp.MustCompile(`^` + claimDirectory + `/(cluster-[0-9a-f]+)\.([0-9]{1,19})$`)

	errWorkStoreInUse = errors.New("the work store belongs to another cluster")
	errClaimLost      = errors.New("this term's claim is not in the work store")
)

// A workStoreClaim is one term's ownership of the work store. See journal/work-store-ownership.md.
//
// A term deletes all earlier claims before it reads the spend limit records, and uses a new limit record only if its
// own claim exists after the write. So every limit record that is spent from is one that the next owner reads.
type workStoreClaim struct {
	work      store.Metadata
	term      replicated.Term
	clusterID string
	// sequence exceeds that of every earlier claim.
	sequence uint64
	// isExclusive is set once all other claims are deleted.
	isExclusive bool
}

func (c *workStoreClaim) formatName(sequence uint64) string {
	return fmt.Sprintf("%s/%s.%d", claimDirectory, c.clusterID, sequence)
}

// listSequences returns errWorkStoreInUse if a claim is of a cluster with other credentials.
func (c *workStoreClaim) listSequences(ctx context.Context) (sequences []uint64, err error) {
	for name, err := range c.work.ListMetadata(ctx, claimDirectory) {
		switch match := claimNamePattern.FindStringSubmatch(name); {
		case err != nil:
			return nil, fmt.Errorf("list the claims in the work store: %w", err)
		case match == nil:
		case match[1] != c.clusterID:
			return nil, fmt.Errorf("%w, %s", errWorkStoreInUse, match[1])
		default:
			sequence, _ := strconv.ParseUint(match[2], 10, 64) // 19 digits fit.
			sequences = append(sequences, sequence)
		}
	}
	return sequences, nil
}

// chooseSequence lets coordinators that have lost their state take over a claim with their cluster ID.
// If its holders still run, they find their claim lost, and are refused from then on.
func (c *workStoreClaim) chooseSequence(ctx context.Context) error {
	var lostSequence uint64
	err := c.term.LoadState(ctx, lostClaimKey, func(_ string, value []byte) (err error) {
		lostSequence, err = strconv.ParseUint(string(value), 10, 64)
		return err
	})
	if err != nil {
		return err
	}
	sequences, err := c.listSequences(ctx)
	if err != nil {
		return err
	}
	c.sequence = uint64(time.Now().UnixNano())
	for _, sequence := range sequences {
		if lostSequence != 0 && sequence > lostSequence {
			return fmt.Errorf("%w with the same credentials", errWorkStoreInUse)
		}
		c.sequence = max(c.sequence, sequence+1)
	}
	// A successor must not take this term's claim for that of another cluster.
	return c.term.CommitWrites(ctx, []replicated.Write{{Key: lostClaimKey}})
}

func (c *workStoreClaim) writeClaim(ctx context.Context) error {
	return c.work.WriteMetadata(ctx, c.formatName(c.sequence), nil)
}

// deleteOtherClaims must follow writeClaim, so that of two concurrent claimants at least one sees the other.
func (c *workStoreClaim) deleteOtherClaims(ctx context.Context) error {
	sequences, err := c.listSequences(ctx)
	if err == nil {
		// The commit fails for a deposed leader, which may have listed its successor's claim.
		err = c.term.CommitWrites(ctx, nil)
	}
	if err != nil {
		return errors.Join(err, c.work.DeleteMetadata(ctx, c.formatName(c.sequence)))
	}
	for _, sequence := range sequences {
		if sequence != c.sequence {
			err = errors.Join(err, c.work.DeleteMetadata(ctx, c.formatName(sequence)))
		}
	}
	c.isExclusive = err == nil
	return err
}

// confirmClaim returns errClaimLost, after which the term must end, if the work store was emptied or taken over.
func (c *workStoreClaim) confirmClaim(ctx context.Context) error {
	if !c.isExclusive {
		return errClaimLost
	}
	if _, err := c.work.ReadMetadata(ctx, c.formatName(c.sequence)); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	write := replicated.Write{Key: lostClaimKey, Value: strconv.AppendUint(nil, c.sequence, 10)}
	return errors.Join(errClaimLost, c.term.CommitWrites(ctx, []replicated.Write{write}))
}
