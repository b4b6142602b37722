package machine

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const maxRequestIDCount = 32

// A submission identifies one SubmitJob request, so that its retries are idempotent.
type submission struct {
	requestID string
	spec      *hopcopyv1.JobSpec
	specHash  uint64
}

func newSubmission(requestID string, spec *hopcopyv1.JobSpec) submission {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(spec) // spec has been decoded, so it is valid.
	hash := fnv.New64a()
	hash.Write(encoded)
	return submission{requestID: requestID, spec: spec, specHash: hash.Sum64()}
}

// isRecordedIn reports whether record has the request ID. It fails if the ID came with another spec.
func (s submission) isRecordedIn(record *wire.JobRecord) (bool, error) {
	if !slices.Contains(record.GetRequestIds(), s.requestID) {
		return false, nil
	}
	// A record of release c4617ce has no hashes.
	if record.RequestSpecHashes[s.requestID] != s.specHash && !proto.Equal(record.Job.Spec, s.spec) {
		return true, fmt.Errorf("%w: request ID %q was already used for job %s with a different spec",
			ErrConflict, s.requestID, record.Job.Id)
	}
	return true, nil
}

func (s submission) addToRecord(record *wire.JobRecord) {
	if s.requestID == "" {
		return
	}
	record.RequestIds = keepLast(append(record.RequestIds, s.requestID), maxRequestIDCount)
	hashes := map[string]uint64{s.requestID: s.specHash}
	maps.Copy(hashes, record.RequestSpecHashes)
	maps.DeleteFunc(hashes, func(id string, _ uint64) bool { return !slices.Contains(record.RequestIds, id) })
	record.RequestSpecHashes = hashes
}
