package hopcopyv1

// HasPassedAdmission reports whether the listing has accepted the job's rules, so that it may have changed its
// destinations.
func (x *Job) HasPassedAdmission() bool {
	return x.GetAdmittedPlan() != nil || x.GetState() == JobState_JOB_STATE_DONE
}
