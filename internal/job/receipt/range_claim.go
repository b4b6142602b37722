package receipt

import (
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

// RangeDirectory has a subdirectory with the claim of each job for some directories: an owner record, and empty flags
// that announce what the job is about to do. A job writes its flag before it lists those of the others, so of two jobs
// at least one sees the other. See journal/ownership-by-range.md.
const RangeDirectory = "ranges"

// A FlagKind is what a RangeFlag announces.
type FlagKind string

const (
	// FlagClaiming precedes the writers of a job that has no owner record yet.
	FlagClaiming FlagKind = "claiming"
	// FlagWriting precedes the job's first change, and remains until its range is complete.
	FlagWriting FlagKind = "writing"
	// FlagCompacting precedes a merge of the receipts of ended jobs.
	FlagCompacting FlagKind = "compacting"
	// FlagClosing names a writer that may write the root's marker.
	FlagClosing FlagKind = "closing"
	// FlagReleasing is FlagClosing for a job that is ending its claim. Its writer may also delete the shared record.
	FlagReleasing FlagKind = "releasing"
)

var flagNamePattern = regexp.MustCompile(`^([a-z]+)-(\d{1,9})(?:-(\w+))?$`)

// A RangeFlag is a file of a range claim. It is void unless Pass is that of the job's owner record, except that
// FlagWriting outlasts its pass, as the changes do.
type RangeFlag struct {
	JobID string
	Kind  FlagKind
	Pass  uint32
	// WriterID is set for FlagClosing and FlagReleasing.
	WriterID string
}

// FormatName returns the flag's metadata name.
func (f RangeFlag) FormatName() string {
	name := fmt.Sprintf("%s/%s-%d", FormatRangeDirectory(f.JobID), f.Kind, f.Pass)
	if f.WriterID != "" {
		name += "-" + f.WriterID
	}
	return name
}

// FormatRangeDirectory returns the metadata directory of the range claim of jobID.
func FormatRangeDirectory(jobID string) string { return RangeDirectory + "/" + jobID }

// A RangeClaim holds the files of one job below RangeDirectory.
type RangeClaim struct {
	JobID string
	// Owner is nil before the job has made its claim, and after it has ended it.
	Owner *Owner
	Flags []RangeFlag

	hasRecord bool
}

// HasFlag reports whether the claim has a flag of kind that is not void.
func (c RangeClaim) HasFlag(kind FlagKind) bool {
	return c.Owner != nil && slices.ContainsFunc(c.Flags,
		func(f RangeFlag) bool { return f.Kind == kind && (kind == FlagWriting || f.Pass == c.Owner.Pass) })
}

// ListWritingFlags returns the names of the flags of jobID with FlagWriting.
func ListWritingFlags(ctx context.Context, destination store.Metadata, jobID string) (names []string, err error) {
	isWriting := func(name string) bool { return strings.HasPrefix(path.Base(name), string(FlagWriting)+"-") }
	err = listNames(destination, FormatRangeDirectory(jobID), isWriting)(ctx, func(name string) error {
		names = append(names, name)
		return nil
	})
	return names, err
}

// ListRangeFlags is ListRangeClaims without the owner records. It makes one listing.
func ListRangeFlags(ctx context.Context, destination store.Metadata) (claims []RangeClaim, err error) {
	isClaimFile := func(name string) bool { return path.Dir(path.Dir(name)) == RangeDirectory }
	err = listNames(destination, RangeDirectory, isClaimFile)(ctx, func(name string) error {
		jobID := path.Base(path.Dir(name))
		if len(claims) == 0 || claims[len(claims)-1].JobID != jobID {
			claims = append(claims, RangeClaim{JobID: jobID})
		}
		claim := &claims[len(claims)-1]
		claim.hasRecord = claim.hasRecord || path.Base(name) == ownerName
		if fields := flagNamePattern.FindStringSubmatch(path.Base(name)); fields != nil {
			pass, _ := strconv.ParseUint(fields[2], 10, 32) // The pattern admits nine digits only.
			claim.Flags = append(claim.Flags, RangeFlag{jobID, FlagKind(fields[1]), uint32(pass), fields[3]})
		}
		return nil
	})
	return claims, err
}

// ListRangeClaims returns the claims of all jobs for some directories. A record that cannot be decoded is ErrOwned.
func ListRangeClaims(ctx context.Context, destination store.Metadata) ([]RangeClaim, error) {
	claims, err := ListRangeFlags(ctx, destination)
	if err != nil {
		return nil, err
	}
	return claims, pipeline.VisitIndexes(ctx, len(claims), checkConcurrency, func(ctx context.Context, i int) (err error) {
		if claims[i].hasRecord {
			claims[i].Owner, err = ReadOwnerRecord(ctx, destination, FormatOwnerName(claims[i].JobID, false))
		}
		return err
	})
}
