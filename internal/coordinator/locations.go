package coordinator

import (
	"cmp"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
)

// validateLocations checks the locations as they are written. The gateways check where their links lead.
func validateLocations(spec *hopcopyv1.JobSpec, workStoreURL string) error {
	if spec.GetProbe() != nil {
		return nil
	}
	err := jobspec.CheckSourceURL(spec.GetSource().GetUrl(), workStoreURL)
	for _, destination := range spec.GetDestinations() {
		err = cmp.Or(err, jobspec.CheckDestinationURL(destination.GetUrl(), workStoreURL))
	}
	return err
}
