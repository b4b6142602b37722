package finished

import (
	"errors"
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/outage"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ownership"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// detailRetention is how long a finished job keeps its work files, events and history.
	detailRetention = 30 * 24 * time.Hour
	// SummaryRetention is how long it keeps its summary, its bill and its spend limit record: at least 13 months.
	SummaryRetention = 397 * 24 * time.Hour
)

// ComputeExpiry returns when the finished job of record next loses files.
func ComputeExpiry(record *wire.JobRecord) time.Time {
	if record.Job.IsArchived {
		return time.Unix(0, record.EndUnixNanos).Add(SummaryRetention)
	}
	return time.Unix(0, record.EndUnixNanos).Add(detailRetention)
}

// Job is a finished job that leaves the state machine.
type Job struct {
	Record *wire.JobRecord
	// View and Activity are its final status.
	View     *hopcopyv1.Job
	Activity *hopcopyv1.JobActivity
	// MonthlyCommitments is what it counts against the budget of each month.
	MonthlyCommitments map[string]units.Money
	TierUsage          *wire.TierUsage
}

// BuildBatch returns the batch of jobs, and their statuses, which only clients read.
func BuildBatch(number uint64, jobs []Job) (*wire.FinishedBatch, *wire.FinishedDetails) {
	batch := &wire.FinishedBatch{
		Number: number, MonthlyCommitments: map[string]int64{}, MonthlySpend: map[string]int64{},
	}
	statuses := &wire.FinishedJobs{}
	var summaries []*wire.JobRecord
	for _, job := range jobs {
		summaries = append(summaries, summarizeRecord(job.Record))
		statuses.Records = append(statuses.Records, &wire.JobRecord{Job: job.View, History: job.Activity.History})
		for month, amount := range job.MonthlyCommitments {
			batch.MonthlyCommitments[month] += int64(amount)
		}
		for month, amount := range job.View.MonthlySpentNanodollars {
			batch.MonthlySpend[month] += amount
		}
		addTierUsage(batch, job.TierUsage)
	}
	return ReplaceSummaries(batch, summaries), &wire.FinishedDetails{Statuses: compressJobs(statuses)}
}

// summarizeRecord returns the fields that lists, repeated requests and later jobs to the same destinations depend on.
func summarizeRecord(record *wire.JobRecord) *wire.JobRecord {
	job := record.Job
	summary := &wire.JobRecord{
		Job: &hopcopyv1.Job{
			Id: job.Id, Spec: job.Spec, State: job.State, SubmitTime: job.SubmitTime, IsArchived: job.IsArchived,
		},
		Outcome: record.Outcome, EndUnixNanos: record.EndUnixNanos, AnsweredMask: record.AnsweredMask,
		RequestIds: record.RequestIds, RequestSpecHashes: record.RequestSpecHashes,
	}
	if job.AdmittedPlan != nil || record.IsAdmitted {
		summary.Job.AdmittedPlan = &hopcopyv1.Plan{}
	}
	return summary
}

func addTierUsage(batch *wire.FinishedBatch, usage *wire.TierUsage) {
	if len(usage.GetPoolBytes()) == 0 {
		return
	}
	index := slices.IndexFunc(batch.TierUsages, func(sum *wire.TierUsage) bool {
		return sum.PeriodStartUnixNanos == usage.PeriodStartUnixNanos
	})
	if index < 0 {
		index = len(batch.TierUsages)
		batch.TierUsages = append(batch.TierUsages,
			&wire.TierUsage{PeriodStartUnixNanos: usage.PeriodStartUnixNanos, PoolBytes: map[string]int64{}})
	}
	for key, volume := range usage.PoolBytes {
		batch.TierUsages[index].PoolBytes[key] += volume
	}
}

// ReplaceSummaries returns a batch with the number and the sums of previous, and an index of summaries.
func ReplaceSummaries(previous *wire.FinishedBatch, summaries []*wire.JobRecord) *wire.FinishedBatch {
	batch := &wire.FinishedBatch{
		Number: previous.Number, MonthlyCommitments: previous.MonthlyCommitments, MonthlySpend: previous.MonthlySpend,
		TierUsages: previous.TierUsages, Summaries: compressJobs(&wire.FinishedJobs{Records: summaries}),
		FirstSubmitUnixNanos: math.MaxInt64, NextExpiryUnixNanos: math.MaxInt64,
	}
	for _, summary := range summaries {
		submitUnixNanos := summary.Job.SubmitTime.AsTime().UnixNano()
		batch.FirstSubmitUnixNanos = min(batch.FirstSubmitUnixNanos, submitUnixNanos)
		batch.LastSubmitUnixNanos = max(batch.LastSubmitUnixNanos, submitUnixNanos)
		batch.LastEndUnixNanos = max(batch.LastEndUnixNanos, summary.EndUnixNanos)
		batch.NextExpiryUnixNanos = min(batch.NextExpiryUnixNanos, ComputeExpiry(summary).UnixNano())
		batch.HasProbe = batch.HasProbe || summary.Job.Spec.Probe != nil
		batch.IdHashes = append(batch.IdHashes, HashKey(summary.Job.Id))
		for _, key := range listKeys(summary) {
			batch.KeyHashes = append(batch.KeyHashes, HashKey(key))
		}
	}
	if needed := ownership.OmitRepetitions(summaries); 2*len(needed) <= len(summaries) {
		batch.RecipientSummaries = compressJobs(&wire.FinishedJobs{Records: needed})
	}
	slices.Sort(batch.IdHashes)
	slices.Sort(batch.KeyHashes)
	batch.KeyHashes = slices.Clone(slices.Compact(batch.KeyHashes))
	return batch
}

// listKeys returns what a job is looked up by, apart from its ID.
func listKeys(summary *wire.JobRecord) []string {
	keys := slices.Concat(ownership.ListHistoryKeys(summary.Job.Spec), outage.ListAnswerKeys(summary))
	for _, id := range summary.RequestIds {
		keys = append(keys, formatRequestKey(id))
	}
	if !summary.Job.IsArchived {
		keys = append(keys, ListDirectories(summary.Job.Spec)...)
	}
	return keys
}

func formatRequestKey(requestID string) string { return "request " + requestID }

// ListDirectories returns the work store's directories of the file list and the checksum list of spec.
func ListDirectories(spec *hopcopyv1.JobSpec) (directories []string) {
	selection := spec.GetSelection()
	for _, list := range []*hopcopyv1.ListReference{selection.GetFileList(), selection.GetChecksumList()} {
		if list != nil {
			directories = append(directories, keylist.FormatDirectory(list))
		}
	}
	return directories
}

// HashKey returns the stored hash of a job ID or of another key.
func HashKey(key string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(key))
	return hash.Sum64()
}

func compressJobs(jobs *wire.FinishedJobs) []byte {
	encoded, marshalErr := proto.MarshalOptions{Deterministic: true}.Marshal(jobs)
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	if err := errors.Join(marshalErr, err); err != nil {
		panic(fmt.Sprintf("encode finished jobs: %v", err)) // Every string is valid UTF-8, and the options are constant.
	}
	return slices.Clone(encoder.EncodeAll(encoded, nil))
}

// DecompressJobs returns the records in the summaries of a batch, or in the statuses of its details.
func DecompressJobs(compressed []byte) ([]*wire.JobRecord, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	jobs := &wire.FinishedJobs{}
	encoded, err := decoder.DecodeAll(compressed, nil)
	if err == nil {
		err = proto.Unmarshal(encoded, jobs)
	}
	return jobs.Records, err
}

// ListSummaries returns new copies of the summaries of a batch from BuildBatch or ReplaceSummaries.
func ListSummaries(batch *wire.FinishedBatch) []*wire.JobRecord {
	return decodeSummaries(batch, batch.Summaries)
}

func decodeSummaries(batch *wire.FinishedBatch, compressed []byte) []*wire.JobRecord {
	summaries, err := DecompressJobs(compressed)
	if err != nil {
		panic(fmt.Sprintf("decode finished batch %d: %v", batch.Number, err))
	}
	return summaries
}
