package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
)

// supplierFlag holds the values of --supplier.
type supplierFlag struct{ names []string }

func addSupplierFlag(command *cobra.Command) *supplierFlag {
	f := &supplierFlag{}
	command.Flags().StringArrayVar(&f.names, "supplier", nil,
		"let the other destinations in its region copy from this `destination` or partner of the job (repeatable)")
	return f
}

// applyFlag requires the destinations and the partners of spec. It warns of each supplier that can supply nobody.
func (f *supplierFlag) applyFlag(spec *hopcopyv1.JobSpec, warnings io.Writer) error {
	destinations := spec.GetDestinations()
	for _, name := range f.names {
		named, _ := jobspec.ParseStoreLocation(name) // It is nil for a name that is no location.
		matches := slices.DeleteFunc(slices.Clone(destinations), func(destination *hopcopyv1.Location) bool {
			isNamedLocation := named != nil && named.GetUrl() == destination.GetUrl() &&
				named.GetRemote() == destination.GetRemote() &&
				(named.GetRegion() == "" || named.GetRegion() == destination.GetRegion())
			return !isNamedLocation && (name == "" || name != destination.GetPartner())
		})
		if len(matches) != 1 {
			return fmt.Errorf("--supplier is %q and matches %d destinations, expected one of the job's, or a partner's name",
				name, len(matches))
		}
		matches[0].Supplies = true
	}
	for index, supplier := range destinations {
		hasRecipient := false
		for recipientIndex := range destinations {
			hasRecipient = hasRecipient || spec.CanSupply(index, recipientIndex)
		}
		if supplier.GetSupplies() && !hasRecipient {
			fmt.Fprintf(warnings, "Warning: %s supplies nobody, because no other destination is in its region.\n",
				render.FormatLocation(supplier))
		}
	}
	return nil
}
