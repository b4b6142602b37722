// Command history writes a sender's record of generated jobs, on which to time 'hopcopy history --work-store DIRECTORY'.
// Each job delivers one run to two partners. The sizes of the runs follow Zipf's law.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
)

const (
	keysPerSample    = 1000
	writeConcurrency = 32
)

var (
	jobCount     = flag.Int("jobs", 5000, "job count")
	keyCount     = flag.Int("keys", 90_000_000, "approximate key count of all jobs")
	hasChecksums = flag.Bool("checksums", true, "store checksums, which are most of the bytes")
	hasOverlap   = flag.Bool(
		"overlap",
		false,
		"add a file whose range covers all keys, so that a search sorts all of its rows",
	)
)

func main() {
	flag.Parse()
	ctx := context.Background()
	work, err := backend.Open(ctx, flag.Arg(0), store.Options{})
	if err != nil {
		log.Fatalf("usage: history [FLAGS] DIRECTORY: %v", err)
	}
	weightSum := 0.0
	for index := range *jobCount {
		weightSum += 1 / float64(index+1)
	}
	err = pipeline.VisitIndexes(ctx, *jobCount, writeConcurrency, func(ctx context.Context, index int) error {
		return writeJob(ctx, work, index, int(float64(*keyCount)/weightSum/float64(index+1))+1)
	})
	if err == nil && *hasOverlap {
		_, err = history.WriteEntries(
			ctx,
			work,
			buildJob(*jobCount),
			time.Now(),
			[]history.Entry{buildEntry("a"), buildEntry("z")},
		)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func buildJob(index int) *history.Job {
	return &history.Job{
		ID: fmt.Sprintf("job-%012x", index), Source: "aws:us-west-2=s3://lab/runs", SourceID: "0123456789abcdef",
		Destinations: []history.Destination{
			{Partner: "ghent", Region: "gcp:europe-west1", URL: "gs://ghent/runs"},
			{Partner: "seoul", Region: "azure:koreacentral", URL: "az://seoul/runs"},
		},
	}
}

func buildEntry(key string) history.Entry {
	entry := history.Entry{
		Object:   store.Object{Key: key, Size: 1 << 20, Version: "1", ModTime: time.Unix(1.8e9, 0)},
		Outcomes: []history.Outcome{{Version: "1"}, {DestinationIndex: 1, Version: "1"}},
	}
	if *hasChecksums {
		entry.Checksum = checksum.HashObject([]byte(key))
	}
	return entry
}

func writeJob(ctx context.Context, work store.Metadata, index, count int) error {
	var entries []history.Entry
	for keyIndex := range count {
		entries = append(entries, buildEntry(fmt.Sprintf("run%04d/S%04d-%05d/tile%03d.cbcl",
			index, index, keyIndex/keysPerSample, keyIndex%keysPerSample)))
		if len(entries) == recordfile.MaxRecords || keyIndex == count-1 {
			if _, err := history.WriteEntries(ctx, work, buildJob(index), time.Now(), entries); err != nil {
				return err
			}
			entries = entries[:0]
		}
	}
	return nil
}
