package decision

// MayRestrict reports whether a key with the outcome decided permits a Restrict of its directories. A job from a copy
// that keeps existing objects changes no directory of an origin, so it needs an object that it is known to have written.
func MayRestrict(decided Decision, isFromCopy bool, options Options) bool {
	return !isFromCopy || !options.Existing.KeepsExisting() || decided.Reason == OutdatedCopy || decided.Reason == OwnCopy
}
