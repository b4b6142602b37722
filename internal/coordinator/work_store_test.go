package coordinator

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/prepayment"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestRetriesOfALimitRecordEndWithItsPrepaidRequests(t *testing.T) {
	var writeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			writeCount.Add(1)
			response.WriteHeader(http.StatusBadGateway)
		}
		fmt.Fprint(response, "{}")
	}))
	defer server.Close()
	t.Setenv("STORAGE_EMULATOR_HOST", server.URL)
	work, err := openWorkStore(t.Context(), "gs://work")
	require.NoError(t, err)
	defer work.Close()
	ctx := withLimitRecordAllowance(t.Context())
	err = work.writeLimitRecord(ctx, &wire.SpendLimitRecord{Job: &hopcopyv1.Job{Id: "job-1"}})
	require.ErrorIs(t, err, errNotPrepaid)
	require.ErrorContains(t, err, "502")
	require.EqualValues(t, prepayment.LimitRecordWriteCount, writeCount.Load())
}

func TestLimitRecordOfALaterFormatIsRefused(t *testing.T) {
	work, err := openWorkStore(t.Context(), t.TempDir())
	require.NoError(t, err)
	defer work.Close()
	limitRecord := &wire.SpendLimitRecord{Job: &hopcopyv1.Job{Id: "job-1"}}
	encoded, err := proto.Marshal(
		&wire.Record{FormatVersion: 127, Kind: &wire.Record_LimitRecord{LimitRecord: limitRecord}},
	)
	require.NoError(t, err)
	require.NoError(t, work.WriteMetadata(t.Context(), formatLimitRecordName(limitRecord), encoded))
	_, err = work.readLimitRecords(t.Context(), lookupNoLimitRecord)
	require.ErrorIs(t, err, storage.ErrUnsupportedVersion)
	require.ErrorContains(t, err, formatLimitRecordName(limitRecord))
}
