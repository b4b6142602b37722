package verification

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"path"
	"strconv"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// findingsFormat is specified in internal/job/README.md.
var findingsFormat = recordfile.Format{Magic: "HCVF", Version: 1}

func formatFindingsDirectory(jobID string) string {
	return manifest.FormatJobDirectory(jobID) + "/findings"
}

// parseWriterID returns zero for a file that no findingsWriter has named.
func parseWriterID(name string) uint64 {
	text, _, _ := strings.Cut(path.Base(name), "-")
	writerID, _ := strconv.ParseUint(text, 10, 64)
	return writerID
}

// A position orders the slices of all steps.
type position struct {
	step       uint32
	startAfter string
}

// A findingsFile holds consecutive findings of one slice, or of one step that is not divided.
type findingsFile struct {
	position
	findings []receipt.Finding
}

func (f findingsFile) encode() ([]byte, error) {
	writer := recordfile.NewWriter(0)
	writer.WriteUint(uint64(f.step))
	writer.WriteText(f.startAfter)
	previousKey := ""
	for _, finding := range f.findings {
		var detail []byte
		if finding.InvalidFileName != "" {
			detail = receipt.Encode([]receipt.Receipt{finding.Receipt})
		} else if finding.Conclusion != nil {
			var err error
			if detail, err = json.Marshal(finding.Conclusion); err != nil {
				return nil, err
			}
		}
		writer.WriteDelta(previousKey, finding.Key)
		for _, text := range []string{
			finding.Prefix, string(finding.Status), finding.Cause, finding.InvalidFileName, string(detail),
		} {
			writer.WriteText(text)
		}
		previousKey = finding.Key
	}
	return findingsFormat.Encode(writer, len(f.findings)), nil
}

func decodeFindings(content []byte) (file findingsFile, _ error) {
	reader, count, err := findingsFormat.Decode(content)
	if err != nil {
		return file, err
	}
	file.position = position{uint32(reader.ReadUint(math.MaxUint32)), reader.ReadText()}
	file.findings = make([]receipt.Finding, count)
	previousKey := ""
	for i := range file.findings {
		finding := &file.findings[i]
		finding.Key = reader.ReadDelta(previousKey)
		finding.Prefix, finding.Status, finding.Cause = reader.ReadText(), receipt.Status(
			reader.ReadText(),
		), reader.ReadText()
		finding.InvalidFileName = reader.ReadText()
		if err := decodeDetail([]byte(reader.ReadText()), finding); err != nil {
			reader.Reject("finding %d: %v", i, err)
		}
		previousKey = finding.Key
	}
	return file, reader.Finish()
}

func decodeDetail(detail []byte, finding *receipt.Finding) error {
	switch {
	case finding.InvalidFileName != "":
		receipts, err := receipt.Decode(detail)
		if len(receipts) != 1 {
			return fmt.Errorf("it has %d receipts, expected 1: %w", len(receipts), err)
		}
		finding.Receipt = receipts[0]
	case len(detail) > 0:
		return json.Unmarshal(detail, &finding.Conclusion)
	}
	return nil
}

func readFindings(ctx context.Context, work store.Metadata, name string) (file findingsFile, _ error) {
	content, err := work.ReadMetadata(ctx, name)
	if err == nil {
		file, err = decodeFindings(content)
	}
	if err != nil {
		return file, fmt.Errorf("read the findings in %s: %w", name, err)
	}
	return file, nil
}

// A findingsWriter stores the findings of one task, apart from the routine ones.
type findingsWriter struct {
	work      store.Metadata
	directory string
	writerID  uint64
	fileCount uint64
	// findingCount includes those of pending.
	findingCount int64
	pending      findingsFile
	pendingBytes int
}

func (w *findingsWriter) addFinding(ctx context.Context, finding receipt.Finding) error {
	if finding.Status.IsRoutine() {
		return nil
	}
	w.findingCount++
	w.pending.findings = append(w.pending.findings, finding)
	w.pendingBytes += len(finding.Prefix) + 2*len(finding.Key) + len(finding.Cause)
	if len(w.pending.findings) < recordfile.MaxRecords && w.pendingBytes < recordfile.TargetTextBytes {
		return nil
	}
	return w.flush(ctx)
}

func (w *findingsWriter) flush(ctx context.Context) error {
	if len(w.pending.findings) == 0 {
		return nil
	}
	content, err := w.pending.encode()
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%s/%d-%s", w.directory, w.writerID, recordfile.FormatIndex(w.fileCount))
	w.fileCount++
	w.pending.findings, w.pendingBytes = nil, 0
	return w.work.WriteMetadata(ctx, name, content)
}
