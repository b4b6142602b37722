package bucket

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A PaidCopy is a copy of an object onto itself whose fees per byte have been admitted.
type PaidCopy struct{ object store.Object }

// PayForCopy precedes the first request that copies object onto itself. It admits the retrieval, the replication, and
// deletionPrice for the copy, which the job is about to replace. One admission covers all parts, so a cap pays for no
// incomplete copy.
func (r *Requester) PayForCopy(ctx context.Context, object store.Object, deletionPrice units.USDPerGB,
) (PaidCopy, error) {
	fee := object.Class.ComputeRetrievalFee(0, object.Size)
	fee += (deletionPrice + r.getReplicationPrice()).ComputeCost(object.Size)
	return PaidCopy{object}, r.admit.AdmitUsage(ctx, store.Usage{RetrievalFee: fee})
}

// DescribeRequest returns a write that makes the server copy at most length bytes of the object.
func (c PaidCopy) DescribeRequest(length units.Bytes) Request {
	request, fees := DescribeAssembly(c.object.Key), c.object.Class.GetRequestFees()
	request.Usage.RetrievalFee = fees.Read + fees.Write
	request.retryFee = c.object.Class.ComputeRetrievalFee(0, length)
	return request
}
