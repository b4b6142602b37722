package receipt

// Once a job's claim has ended, other jobs may merge its runs. If it claims the destination again, only its delivery record
// still has those receipts. A RecordWriter replaces that record in place, so it reads them from a copy.

import (
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
)

const earlierRecordDirectory = "earlier"

// earlierFilePattern captures the directory of a preserved record, the pass that has preserved it, and its digest.
var earlierFilePattern = regexp.MustCompile(`^(` + deliveryDirectory + `/[^/]+/` + earlierRecordDirectory +
	`/(\d{10})-([0-9a-f]+)/)(?:` + segmentCopyDirectory + `/)?` + recordfile.IndexPattern + `(?:-[0-9a-f]{32})?$`)

// An earlierRecord is a copy of a job's delivery record. It supersedes the job's runs of the passes before pass.
type earlierRecord struct {
	directory, digest string
	pass              uint64
	names             []string
}

// findEarlierRecord returns the newest preserved record, which covers the older ones, or the zero value.
func (n RecordNames) findEarlierRecord() (newest earlierRecord) {
	for _, name := range n {
		fields := earlierFilePattern.FindStringSubmatch(name)
		if fields == nil {
			continue
		}
		if fields[1] != newest.directory {
			newest = earlierRecord{directory: fields[1], digest: fields[3]}
			newest.pass, _ = strconv.ParseUint(fields[2], 10, 64) // The pattern admits ten digits only.
		}
		newest.names = append(newest.names, name)
	}
	return newest
}

// PreserveRecord copies the receipt files of the delivery record of jobID, if they agree with its summary. It precedes each
// claim in a later pass of a job that has none, and continues an interrupted copy.
func PreserveRecord(ctx context.Context, destination store.Metadata, jobID string, pass uint32) error {
	delivery, err := ReadDelivery(ctx, destination, jobID)
	if isUndecodable(err) {
		return nil
	} else if delivery == nil {
		return err
	}
	storedNames, err := ListRecord(ctx, destination, jobID)
	if err != nil {
		return err
	}
	names := slices.DeleteFunc(slices.Clone(storedNames),
		func(name string) bool { return !deliveryFilePattern.MatchString(name) })
	if err := checkRecordDigest(ctx, destination, []string(names), delivery.Digest); errors.Is(err, ErrLost) {
		return nil // It is damaged, or a pass that has preserved it has begun to replace it.
	} else if err != nil {
		return err
	}
	recordDirectory := formatDeliveryDirectory(jobID) + "/"
	earlier := storedNames.findEarlierRecord()
	if earlier.digest != delivery.Digest {
		earlier.directory = fmt.Sprintf("%s%s/%010d-%s/", recordDirectory, earlierRecordDirectory, pass, delivery.Digest)
	}
	return pipeline.VisitIndexes(ctx, len(names), deliveryWriteConcurrency, func(ctx context.Context, i int) error {
		copyName := earlier.directory + strings.TrimPrefix(names[i], recordDirectory)
		if _, isCopied := slices.BinarySearch(earlier.names, copyName); isCopied {
			return nil
		}
		content, err := readFile(ctx, destination, names[i], func(content []byte) ([]byte, error) { return content, nil })
		if errors.Is(err, ErrLost) {
			return nil
		} else if err != nil {
			return err
		}
		return writeContent(ctx, destination, copyName, content)
	})
}

// AddEarlierRecord returns a writer that also reads the record that PreserveRecord has copied, if storedNames has one.
func (w RecordWriter) AddEarlierRecord(storedNames RecordNames) RecordWriter {
	earlier := storedNames.findEarlierRecord()
	if earlier.directory == "" {
		return w
	}
	firstLater := slices.IndexFunc(w.ownRuns, func(r run) bool { return r.parsePass() >= earlier.pass })
	if firstLater < 0 {
		firstLater = len(w.ownRuns)
	}
	preserved := &Table{}
	for _, name := range earlier.names {
		_ = preserved.addFile(name) // It returns no error.
	}
	w.Table = w.Table.replaceRuns(slices.Concat(w.ownRuns[:firstLater], preserved.runs, w.ownRuns[firstLater:]))
	return w
}

// parsePass returns the number of the pass that wrote the run, or zero if its name has none.
func (r run) parsePass() uint64 {
	_, suffixes, _ := strings.Cut(path.Base(r.directory), ".")
	number, _, _ := strings.Cut(suffixes, ".")
	pass, _ := strconv.ParseUint(number, 10, 32)
	return pass
}
