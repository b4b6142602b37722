package receipt

import (
	"context"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	markerName = "complete.json"
	// MarkerPath is the completion marker, relative to the root.
	MarkerPath = store.MetadataDirectory + "/" + markerName
)

// Marker states that a job verified every object of its source at this destination.
type Marker struct {
	// FormatVersion and CompletionTime are set by WriteMarker.
	FormatVersion  int       `json:"format_version"`
	CompletionTime time.Time `json:"completion_time"`
	Origin
	Pass    uint32      `json:"pass,omitempty"`
	Objects int64       `json:"objects"`
	Bytes   units.Bytes `json:"bytes"`
	// IsPartial means that the job copied only the keys that its globs, file list or minimum age selected.
	IsPartial bool `json:"partial"`
	// DeliversOnce means that the recipient may take away the objects of this source.
	DeliversOnce bool `json:"deliver_once,omitempty"`
	// DeliveryDigest is the Digest of the job's delivery record.
	DeliveryDigest string `json:"delivery_digest,omitempty"`
	// ReceiptFileCounts holds the number of files in each run of receipts, by directory.
	ReceiptFileCounts map[string]int `json:"receipt_files,omitempty"`
	// LostRuns names those of them that already had fewer files, which no job for some directories can replace.
	LostRuns []string `json:"lost_runs,omitempty"`
	// Unfinished names the earlier jobs that left part of another source or selection in the destination.
	Unfinished []Origin `json:"unfinished_deliveries,omitempty"`
}

// WriteMarker stores the completion marker. It is the last file that a job writes.
func WriteMarker(ctx context.Context, writer store.MetadataWriter, marker Marker) error {
	return writeMarker(ctx, writer.WriteRevocableMetadata, markerName, marker)
}

func writeMarker(ctx context.Context, write WriteFunc, name string, marker Marker) error {
	marker.FormatVersion = documentVersion
	marker.CompletionTime = time.Now().UTC()
	return writeDocument(ctx, write, name, marker)
}

// FormatCompletionName returns the metadata name of the Marker which states that the job of origin is complete. That of a
// job for some directories is in its delivery record, and has the file counts of only its own runs.
func FormatCompletionName(origin Origin) string {
	if origin.Directories.IsWholeRoot() {
		return markerName
	}
	return formatDeliveryDirectory(origin.JobID) + "/" + markerName
}

// WriteCompletion is WriteMarker for the name that FormatCompletionName returns. The marker appears only after
// waitForFiles, which may be called repeatedly, has returned nil.
func WriteCompletion(ctx context.Context, writer store.MetadataWriter, marker Marker, waitForFiles func() error) error {
	write := func(ctx context.Context, name string, content []byte) error {
		return store.GetPreparer(writer).WriteRevocableAfter(ctx, name, content, waitForFiles)
	}
	return writeMarker(ctx, write, FormatCompletionName(marker.Origin), marker)
}

// ReadCompletion is ReadMarker for the name that FormatCompletionName returns.
func ReadCompletion(ctx context.Context, destination store.Metadata, origin Origin) (*Marker, error) {
	return readDocument[Marker](ctx, destination, FormatCompletionName(origin))
}

// ReadMarker returns the completion marker, or nil if there is none.
func ReadMarker(ctx context.Context, destination store.Metadata) (*Marker, error) {
	return readDocument[Marker](ctx, destination, markerName)
}
