package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxSampledObjects bounds the listing that this machine makes for a quote.
const maxSampledObjects = 100_000

var errNotConfirmed = errors.New("not confirmed; nothing was rented")

func (o *globalOptions) needsConfirmation(command *cobra.Command) bool {
	input, _ := command.InOrStdin().(io.Writer)
	isConfirmed, _ := command.Flags().GetBool("yes")
	return !isConfirmed && o.order.Spec != nil && isTerminal(input)
}

// confirmRental asks before cp rents any VM, if its input is a terminal.
// unfinished is the job that it resumes, or nil.
func (o *globalOptions) confirmRental(command *cobra.Command, unfinished *hopcopyv1.Job, request quote.Request) error {
	if !o.needsConfirmation(command) {
		return nil
	}
	output := command.ErrOrStderr()
	if unfinished != nil {
		fmt.Fprintf(output, "This continues job %s, which has spent %v.\n", unfinished.GetId(),
			units.Money(unfinished.GetSpentNanodollars()))
	} else if request.Spec.GetVerification() == nil {
		if err := o.printSampleQuote(command.Context(), output, request); err != nil {
			return err
		}
	}
	limit := "the full listing's quote plus its reserve"
	if request.MaxCost != nil {
		limit = request.MaxCost.String()
	}
	fmt.Fprintf(output, "Rent VMs, and spend up to %s in all? [y/N] ", limit)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // An error is a refusal.
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-command.Context().Done():
	}
	return errNotConfirmed
}

// A sourceSample describes the source's first maxSampledObjects objects.
type sourceSample struct {
	objectCount, archivedCount int64
	size, archivedSize         units.Bytes
}

func (o *globalOptions) measureSource(ctx context.Context) (sample sourceSample, _ error) {
	source, err := o.getRemotes().OpenStore(ctx, o.order.Spec.GetSource(), "")
	if err != nil {
		return sample, err
	}
	defer source.Close()
	for object, err := range source.List(ctx, store.KeyRange{}) {
		if _, isOneObject := errors.AsType[*store.ObjectError](err); err != nil && !isOneObject {
			return sample, err
		}
		sample.size += object.Size
		if object.Class == store.ClassOffline {
			sample.archivedCount++
			sample.archivedSize += object.Size
		}
		if sample.objectCount++; sample.objectCount == maxSampledObjects {
			break
		}
	}
	return sample, nil
}

func (o *globalOptions) printSampleQuote(ctx context.Context, output io.Writer, request quote.Request) error {
	sample, err := o.measureSource(ctx)
	if err != nil {
		return fmt.Errorf("list the source for a quote: %w", err)
	}
	if sample.archivedCount > 0 {
		fmt.Fprintf(
			output,
			"Archived: %s (%v). This quote omits the fees and the wait of a restore; --dry-run states them.\n",
			render.FormatObjectCount(sample.archivedCount),
			sample.archivedSize,
		)
	}
	objectCount, size, extent := sample.objectCount, sample.size, "all"
	if objectCount == maxSampledObjects {
		extent = "only the first"
	}
	fmt.Fprintf(output, "Quote for %s %d objects of the source (%v), before filters, comparison and compression:\n",
		extent, objectCount, size)
	assumeDataset(&request, objectCount, size)
	report, err := (&planOptions{globalOptions: o, objectCount: objectCount}).computeReport(request)
	if refusal, ok := errors.AsType[*quote.RefusalError](err); ok {
		fmt.Fprintln(output, "Unless less must be sent, the job will be refused:", refusal)
		return nil
	} else if err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	report.PrintChosenPlan(table)
	return table.Flush()
}
