package decision

// MayRestrict reports whether a key with facts and the outcome decided permits a Restrict of its directories. From a copy,
// they may be the origin's, so a job from this source must have written the object.
func MayRestrict(facts Facts, decided Decision) bool {
	return !facts.IsFromCopy || facts.Provenance.IsWritten() || decided.Reason == OutdatedCopy
}
