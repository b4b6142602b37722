package hopcopyv1

// IsCompletedByJob reports whether the job has completed the destination, with or without the root's marker.
func (p *DestinationProgress) IsCompletedByJob() bool {
	return p.GetIsComplete() || p.GetIsMarkerWithheld()
}
