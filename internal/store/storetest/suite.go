// Package storetest checks a back end against the contract of store.Store.
package storetest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Config describes a back end.
type Config struct {
	// OpenStore returns a new empty store, which the suite closes.
	OpenStore func(t *testing.T) store.Store
	// PartSize is the smallest part size that the store accepts.
	PartSize units.Bytes
	// FixedDataset is set for a store that accepts only certain objects: in key order, one of 8 parts and at least
	// two smaller ones that are not empty. The suite then skips the tests that need other keys.
	FixedDataset []store.WholeObject
	// UnsupportedKeys lists the unusual keys that the store cannot hold, and that must fail by name.
	UnsupportedKeys []string
	// HasUnorderedBatches lets either of two conflicting keys in one batch be published. Otherwise the first must be.
	HasUnorderedBatches bool
	// IgnoresCompletionPrecondition is set for a test server that completes an upload unconditionally.
	IgnoresCompletionPrecondition bool
}

func generateDataset(partSize units.Bytes) []store.WholeObject {
	var objects []store.WholeObject
	for size := range units.Bytes(40) {
		objects = append(objects, GenerateObject(fmt.Sprintf("small/%d/%02d", size/10, size), size))
	}
	return append(objects, GenerateObject("whole-part", partSize), GenerateObject("z/large", 8*partSize-3))
}

// fixture is an empty store, a writer, and objects to write.
type fixture struct {
	store  store.Store
	writer store.Writer
	// objects is in key order.
	objects []store.WholeObject
	large   Multipart

	unsupportedKeys                                    []string
	hasUnorderedBatches, ignoresCompletionPrecondition bool
}

const firstGatewayID = "gateway-1"

var allParts = []int{0, 1, 2, 3, 4, 5, 6, 7}

// RunSuite runs every conformance test as a subtest.
func RunSuite(t *testing.T, config Config) {
	for _, test := range []struct {
		name             string
		run              func(*testing.T, fixture)
		usesArbitraryKey bool
	}{
		{"PublishedObjectsAreListedAndRead", testPublishedObjects, false},
		{"CorruptObjectIsNotPublished", testCorruptObject, false},
		{"FailedGuardPreventsPublication", testPublishGuard, false},
		{"ConcurrentDuplicateWritesSucceed", testConcurrentDuplicates, false},
		{"OvertakenWriteKeepsThePublishedVersion", testOvertakenWrite, true},
		{"OvertakenCompletionKeepsThePublishedVersion", testOvertakenCompletion, true},
		{"RepeatedUploadKeepsThePublishedVersion", testRepeatedUpload, true},
		{"ConditionalWriteKeepsAnExistingObject", testConditionalWrite, true},
		{"ConditionalCompletionKeepsAnExistingObject", testConditionalCompletion, true},
		{"ConditionalWriteReplacesOnlyTheGivenVersion", testReplacingWrite, true},
		{"ConditionalCompletionReplacesOnlyTheGivenVersion", testReplacingCompletion, true},
		{"ReplacedObjectFailsPinnedRead", testReplacedObject, true},
		{"UnusualKeysArePreserved", testUnusualKeys, true},
		{"ListingIsInByteOrder", testByteOrder, true},
		{"ChildrenOfOneDirectoryAreVisited", testVisitChildren, true},
		{"ConflictingKeysAreCopiedOrFailByName", testConflictingKeys, true},
		{"PartsFromSeveralWritersAreCombined", testSharedUpload, false},
		{"DuplicatePartDoesNotReplaceMissingPart", testMissingPart, false},
		{"CorruptPartIsDiscarded", testCorruptPart, false},
		{"StreamedPartIsVerified", testStreamedPart, false},
		{"PartsOfDifferentVersionsAreNotCombined", testUploadIdentity, false},
		{"MisalignedPartIsRejected", testMisalignedPart, false},
		{"LatePartDoesNotModifyPublishedObject", testLatePart, false},
		{"AbortDiscardsParts", testAbortUpload, false},
		{"FencedWriterPublishesNothing", testFenceWriter, false},
		{"FencedWriterChangesNoMetadata", testFencedMetadata, false},
		{"PreparedChangesFollowTheFence", testPreparedMetadata, false},
		{"OnlyTheGivenVersionIsDeleted", testDeleteObject, true},
		{"FinishedJobAdmitsNoWriter", testFinishJob, false},
		{"MetadataIsStoredApartFromObjects", testMetadata, false},
		{"OneConcurrentCreateSucceeds", testConcurrentCreate, false},
	} {
		if !test.usesArbitraryKey || config.FixedDataset == nil {
			t.Run(test.name, func(t *testing.T) { test.run(t, newFixture(t, config)) })
		}
	}
}

func newFixture(t *testing.T, config Config) fixture {
	f := fixture{
		store: config.OpenStore(t), unsupportedKeys: config.UnsupportedKeys, hasUnorderedBatches: config.HasUnorderedBatches,
	}
	f.ignoresCompletionPrecondition = config.IgnoresCompletionPrecondition
	t.Cleanup(func() { require.NoError(t, f.store.Close()) })
	f.writer = OpenWriter(t, f.store, firstGatewayID)
	dataset := config.FixedDataset
	if dataset == nil {
		dataset = generateDataset(config.PartSize)
	}
	for _, whole := range dataset {
		if whole.Source.Size > 7*config.PartSize {
			f.large = SplitObject(whole, config.PartSize)
		} else {
			f.objects = append(f.objects, whole)
		}
	}
	return f
}

// corruptContent returns a copy of content with one bit inverted.
func corruptContent(content []byte) []byte {
	return append([]byte{content[0] ^ 1}, content[1:]...)
}
