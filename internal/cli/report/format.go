package report

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/system"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// VisitResults calls visit for each result of each object.
func VisitResults(ctx context.Context, objects pipeline.Stream[[]Result], visit func(Result) error) error {
	return objects(ctx, func(results []Result) error { return pipeline.StreamSlice(results)(ctx, visit) })
}

// objectsPerBatch is the unit of work in which results are formatted on all cores.
const objectsPerBatch = 1024

// formatBatches streams what formatBatch returns for consecutive objects, in their order.
func formatBatches[Row any](
	objects pipeline.Stream[[]Row], formatBatch func(output *bytes.Buffer, batch [][]Row) error,
) pipeline.Stream[[]byte] {
	batches := pipeline.Batch(
		objects,
		objectsPerBatch,
		objectsPerBatch,
		func(results []Row) int { return len(results) },
	)
	return pipeline.Map(batches, 2*system.CountCores(), func(_ context.Context, batch [][]Row) ([]byte, error) {
		const typicalRowBytes = 320
		output := bytes.NewBuffer(make([]byte, 0, typicalRowBytes*len(batch)))
		err := formatBatch(output, batch)
		return output.Bytes(), err
	})
}

// WriteAll writes each of texts.
func WriteAll(ctx context.Context, output io.Writer, texts pipeline.Stream[[]byte]) error {
	return texts(ctx, func(text []byte) error {
		_, err := output.Write(text)
		return err
	})
}

// StreamJSONLines streams texts of whole lines, with one line for each result.
func StreamJSONLines(objects pipeline.Stream[[]Result]) pipeline.Stream[[]byte] {
	return formatBatches(objects, func(output *bytes.Buffer, batch [][]Result) error {
		encoder := json.NewEncoder(output)
		for _, results := range batch {
			for i := range results {
				if err := encoder.Encode(&results[i]); err != nil {
					return err
				}
			}
		}
		*output = *bytes.NewBuffer(EscapeJSON(output.Bytes()))
		return nil
	})
}

// WriteJSONLines writes one line for each result.
func WriteJSONLines(ctx context.Context, output io.Writer, objects pipeline.Stream[[]Result]) error {
	return WriteAll(ctx, output, StreamJSONLines(objects))
}

// WriteCSV writes a header and one row for each result. A key that had to be escaped is repeated exactly in
// hexadecimal.
func WriteCSV(ctx context.Context, output io.Writer, objects pipeline.Stream[[]Result]) error {
	const header = "key,kind,size,region,destination,status,blake3,cause,time,provider_checksum,key_hex,partner\n"
	if _, err := io.WriteString(output, header); err != nil {
		return err
	}
	return WriteAll(ctx, output, formatBatches(objects, func(output *bytes.Buffer, batch [][]Result) error {
		table := csv.NewWriter(output)
		for _, results := range batch {
			for i := range results {
				if err := writeRow(table, &results[i]); err != nil {
					return err
				}
			}
		}
		table.Flush()
		return table.Error()
	}))
}

func writeRow(table *csv.Writer, result *Result) error {
	keyCell, encodedKey := result.formatCells()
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
		EscapeCell(result.Partner),
	})
}

// ErrUnverified means that a checksum list omits objects whose delivery is not proven.
var ErrUnverified = errors.New("the checksum list is incomplete")

// WriteChecksumList writes the input of "b3sum -c": a line for each regular file that is verified at all reported
// destinations. It returns the number of files that it omitted because b3sum cannot check their names.
func WriteChecksumList(
	ctx context.Context, output io.Writer, objects pipeline.Stream[[]Result],
) (omittedCount int64, err error) {
	var unverified, omitted atomic.Int64
	err = WriteAll(ctx, output, formatBatches(objects, func(output *bytes.Buffer, batch [][]Result) error {
		for _, results := range batch {
			results = slices.DeleteFunc(results, func(result Result) bool {
				return result.Status == StatusDeferred || result.Status == StatusDeleted || result.Status == StatusExcluded ||
					result.Status == history.UnconfirmedDeletion.GetStatus() ||
					result.Status == StatusRemovedAtSource && !result.isDeliveredByJob
			})
			if len(results) == 0 {
				continue
			}
			switch first := &results[0]; {
			case slices.ContainsFunc(results, func(result Result) bool {
				return result.Checksum == "" || result.Checksum != first.Checksum
			}):
				unverified.Add(1)
			case first.Kind != kindNames[store.KindFile]:
			case !receipt.CanListChecksum(first.Text):
				omitted.Add(1)
			default:
				output.Write(receipt.AppendChecksumLine(output.AvailableBuffer(), []byte(first.Checksum), first.Text))
			}
		}
		return nil
	}))
	if err == nil && unverified.Load() > 0 {
		err = fmt.Errorf("%w: it omits %d objects that are failed, pending or unproven", ErrUnverified, unverified.Load())
	}
	return omitted.Load(), err
}
