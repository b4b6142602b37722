package report

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/store"
)

// HistoryCSVHeader names the cells of FormatHistoryCSV.
const HistoryCSVHeader = "key,partner,destination,job_id,status,blake3,time,kind,size,region,source,key_hex\n"

// historyDocument is the JSON form of a history.Row.
type historyDocument struct {
	Key
	Partner     string      `json:"partner"`
	Destination string      `json:"destination"`
	JobID       string      `json:"job_id"`
	Status      Status      `json:"status"`
	Checksum    string      `json:"blake3"`
	Time        string      `json:"time"`
	Kind        string      `json:"kind"`
	Size        units.Bytes `json:"size"`
	Region      string      `json:"region"`
	Source      string      `json:"source"`
}

func describeRow(row *history.Row) historyDocument {
	destination := row.GetDestination()
	return historyDocument{
		Key: NewKey(row.Key), Partner: destination.Partner, Destination: destination.URL, JobID: row.Job.ID,
		Status: row.Change.GetStatus(), Checksum: formatChecksum(row.Checksum), Time: row.Time.Format(time.RFC3339),
		Kind: kindNames[row.Kind], Size: row.Size, Region: destination.Region, Source: row.Job.Source,
	}
}

// formatRows streams texts of whole lines. newFormatter returns a function that has written each line when it returns.
func formatRows(keys pipeline.Stream[[]history.Row], newFormatter func(*bytes.Buffer) func(*historyDocument) error,
) pipeline.Stream[[]byte] {
	return formatBatches(keys, func(output *bytes.Buffer, batch [][]history.Row) error {
		formatLine := newFormatter(output)
		for _, rows := range batch {
			for i := range rows {
				if err := formatLine(new(describeRow(&rows[i]))); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// FormatHistoryJSON streams texts with one JSON object on each line.
func FormatHistoryJSON(keys pipeline.Stream[[]history.Row]) pipeline.Stream[[]byte] {
	return formatRows(keys, func(output *bytes.Buffer) func(*historyDocument) error {
		return func(row *historyDocument) error {
			line, err := json.Marshal(row)
			output.Write(append(EscapeJSON(line), '\n'))
			return err
		}
	})
}

// FormatHistoryCSV escapes keys as WriteCSV does.
func FormatHistoryCSV(keys pipeline.Stream[[]history.Row]) pipeline.Stream[[]byte] {
	return formatRows(keys, func(output *bytes.Buffer) func(*historyDocument) error {
		table := csv.NewWriter(output)
		return func(row *historyDocument) error {
			defer table.Flush()
			keyCell, encodedKey := row.formatCells()
			return table.Write([]string{
				keyCell, EscapeCell(row.Partner), EscapeCell(row.Destination), EscapeCell(row.JobID), string(row.Status),
				row.Checksum, row.Time, row.Kind, strconv.FormatInt(int64(row.Size), 10), EscapeCell(row.Region),
				EscapeCell(row.Source), encodedKey,
			})
		}
	})
}

// FormatHistoryText streams lines for a terminal.
func FormatHistoryText(keys pipeline.Stream[[]history.Row]) pipeline.Stream[[]byte] {
	return formatRows(keys, func(output *bytes.Buffer) func(*historyDocument) error {
		return func(row *historyDocument) error {
			recipient := row.Partner
			if recipient == "" {
				recipient = row.Region + "=" + row.Destination
			}
			_, err := fmt.Fprintf(output, "%s  %s  %-7s  %s  %q\n",
				row.Time, EscapeCell(row.JobID), row.Status, EscapeCell(recipient), row.Text)
			return err
		}
	})
}

// OpenJobRecord returns what job has changed at the destinations with the given indexes, from the sender's record alone.
// It returns nil if work has no record of the job.
func OpenJobRecord(ctx context.Context, work store.Metadata, job *hopcopyv1.Job, destinationIndexes []int,
) (pipeline.Stream[[]Result], error) {
	search, err := history.Query{Glob: "**", JobID: job.GetId()}.Compile()
	if err != nil {
		return nil, err
	}
	if exists, err := search.HasCandidates(ctx, work); !exists {
		return nil, err
	}
	return func(ctx context.Context, emit func([]Result) error) error {
		return search.StreamRows(work)(ctx, func(rows []history.Row) error {
			var results []Result
			for i := range rows {
				if reportedIndex := slices.Index(destinationIndexes, rows[i].DestinationIndex); reportedIndex >= 0 {
					row := describeRow(&rows[i])
					// Only the last change of a key counts.
					results = append(slices.DeleteFunc(results, func(r Result) bool { return r.ReportedIndex == reportedIndex }),
						Result{
							Key: row.Key, Kind: row.Kind, Size: row.Size, Region: row.Region, Destination: row.Destination,
							Partner: row.Partner, Status: row.Status, Checksum: row.Checksum, Time: row.Time,
							ReportedIndex: reportedIndex, version: rows[i].Version,
						})
				}
			}
			if len(results) == 0 {
				return nil
			}
			return emit(results)
		})
	}, nil
}
