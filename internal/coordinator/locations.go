package coordinator

import (
	"cmp"
	"fmt"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// validateLocations checks the locations as they are written. The gateways check where their links lead.
func validateLocations(spec *hopcopyv1.JobSpec, config *machine.Config) error {
	if spec.GetProbe() != nil {
		return nil
	}
	return cmp.Or(
		checkRentedDirectories(spec, config),
		jobspec.CheckSourceURL(spec.GetSource().GetUrl(), config.WorkStoreURL),
		jobspec.CheckDestinationURLs(spec, config.WorkStoreURL),
		jobspec.CheckDestinationURLs(spec, config.Rental.Coordinator.WorkStoreURLs...),
	)
}

// checkRentedDirectories fails if a VM that has only its own disk would have to use a directory.
func checkRentedDirectories(spec *hopcopyv1.JobSpec, config *machine.Config) error {
	workStore := &hopcopyv1.Location{Region: spec.GetSource().GetRegion(), Url: config.WorkStoreURL}
	for _, location := range append(spec.ListLocations(), workStore) {
		_, isDirectory := storeurl.GetDirectory(location.GetUrl())
		if isDirectory && config.Rental.IsLeaseFinal && !config.Rental.IsPoolRegion(location.GetRegion()) {
			return fmt.Errorf("the rented VMs of %s cannot reach the directory %q; directories, a work store among them, "+
				"need a region of the pool", location.GetRegion(), location.GetUrl())
		}
	}
	return nil
}
