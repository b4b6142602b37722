package report

import (
	"context"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// VisitResults calls visit for each result of each object.
func VisitResults(ctx context.Context, objects pipeline.Stream[[]Result], visit func(Result) error) error {
	return objects(ctx, func(results []Result) error { return pipeline.StreamSlice(results)(ctx, visit) })
}

// WriteJSONLines writes one line for each result.
func WriteJSONLines(ctx context.Context, output io.Writer, objects pipeline.Stream[[]Result]) error {
	return VisitResults(ctx, objects, func(result Result) error {
		encoded, err := json.Marshal(result)
		if err == nil {
			_, err = output.Write(append(EscapeJSON(encoded), '\n'))
		}
		return err
	})
}

// WriteCSV writes a header and one row for each result. A key that had to be escaped is repeated exactly in
// hexadecimal.
func WriteCSV(ctx context.Context, output io.Writer, objects pipeline.Stream[[]Result]) error {
	table := csv.NewWriter(output)
	header := []string{
		"key", "kind", "size", "region", "destination", "status", "blake3", "cause", "time",
		"provider_checksum", "key_hex",
	}
	if err := table.Write(header); err != nil {
		return err
	}
	err := VisitResults(ctx, objects, func(result Result) error {
		keyCell := EscapeCell(result.Text)
		encodedKey := ""
		if keyCell != result.Text {
			encodedKey = hex.EncodeToString([]byte(result.Text))
		}
		return table.Write([]string{
			keyCell,
			result.Kind,
			strconv.FormatInt(int64(result.Size), 10),
			EscapeCell(result.Region),
			EscapeCell(result.Destination),
			string(result.Status),
			result.Checksum,
			EscapeCell(result.Cause),
			result.Time,
			result.ProviderChecksum,
			encodedKey,
		})
	})
	table.Flush()
	if err != nil {
		return err
	}
	return table.Error()
}

// ErrUnverified means that a checksum list omits objects whose delivery is not proven.
var ErrUnverified = errors.New("the checksum list is incomplete")

// WriteChecksumList writes the input of "b3sum -c": a line for each regular file that is verified at all reported
// destinations. It returns the number of files that it omitted because b3sum cannot check their names.
func WriteChecksumList(
	ctx context.Context, output io.Writer, objects pipeline.Stream[[]Result],
) (omittedCount int64, err error) {
	var unverifiedCount int64
	err = objects(ctx, func(results []Result) (err error) {
		results = slices.DeleteFunc(results, func(result Result) bool {
			return result.Status == StatusDeferred || result.Status == StatusDeleted ||
				result.Status == StatusRemovedAtSource && !result.isDeliveredByJob
		})
		if len(results) == 0 {
			return nil
		}
		switch first := results[0]; {
		case slices.ContainsFunc(results, func(result Result) bool {
			return result.Checksum == "" || result.Checksum != first.Checksum
		}):
			unverifiedCount++
		case first.Kind != kindNames[store.KindFile]:
		case !receipt.CanListChecksum(first.Text):
			omittedCount++
		default:
			_, err = output.Write(receipt.AppendChecksumLine(nil, []byte(first.Checksum), first.Text))
		}
		return err
	})
	if err == nil && unverifiedCount > 0 {
		err = fmt.Errorf("%w: it omits %d objects that are failed, pending or unproven", ErrUnverified, unverifiedCount)
	}
	return omittedCount, err
}
