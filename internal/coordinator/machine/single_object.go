package machine

import "github.com/hopcopy/hopcopy/internal/job/selection"

// convertToSingleObject restarts a job whose source is one file or object, which its client could not see.
func convertToSingleObject(j *job) {
	converted, err := selection.ConvertToSingleObject(j.getSpec())
	if err != nil {
		j.record.Job.HasInvalidInput = true
		j.end(stateFailed, causeOther, err.Error())
		return
	}
	j.record.Job.Spec = converted
	// A gateway receives the spec only once.
	j.AddEvent("replanned", "replacing all gateways, because the source is the one object %q", converted.Source.ObjectKey)
	j.end(stateRunning, causeNone, "")
}
