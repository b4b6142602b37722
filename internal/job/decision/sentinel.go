package decision

// Directory is the state of one directory at one destination: the union of the effects of the decisions in and below
// it. The zero value is a directory that stays as it is.
type Directory uint8

const (
	// HasChange means that the job writes or deletes a key.
	HasChange Directory = 1 << iota
	// HasDeferral means that the job leaves a key to a later one.
	HasDeferral
	// HasFailure means that a key has failed.
	HasFailure
	// hasOutdatedSentinel means that SkipExisting has deferred a sentinel, unless a change withdraws its copy.
	hasOutdatedSentinel
)

// GetEffect returns what the decision contributes to the directories above its key.
func (d Decision) GetEffect() Directory {
	switch {
	case Publishing.Contains(d.Action), d.Action == Delete && d.Reason != RefusedDeletion:
		return HasChange
	case d.Action == Defer:
		return HasDeferral
	case d.Action == Fail:
		return HasFailure
	}
	return 0
}

// Siblings is the state of the sentinels of one directory, each of which covers the others.
type Siblings struct {
	// once holds the effects of at least one sentinel, and twice those of at least two.
	once, twice Directory
	// HasArchived means that a selected sentinel is archived at the source, so that it cannot be published again.
	HasArchived bool
}

// AddSentinel adds the decision that Decide has returned for a sentinel.
func (s *Siblings) AddSentinel(own Decision) {
	s.twice |= s.once & getSentinelEffect(own)
	s.once |= getSentinelEffect(own)
}

func getSentinelEffect(own Decision) Directory {
	if own.Action == Defer && own.Reason == OutdatedCopy {
		return hasOutdatedSentinel
	}
	return own.GetEffect()
}

// GetOthers returns the effects of all added sentinels except one, whose decision is own.
// An outdated sentinel defers its siblings, so their changes do not take place, and are no reason to replace it.
func (s Siblings) GetOthers(own Decision) Directory {
	others := s.twice | s.once&^getSentinelEffect(own)
	if s.once&hasOutdatedSentinel != 0 {
		others &^= HasChange
	}
	return others
}

// GetArchivalEffect returns HasDeferral if a change defers an archived sentinel. directory omits the sentinels.
func (s Siblings) GetArchivalEffect(directory Directory, options Options) Directory {
	if s.HasArchived && options.SkipsArchived && (directory|s.once)&HasChange != 0 {
		return HasDeferral
	}
	return 0
}

// DecideSentinel revises own, the result of Decide for a sentinel whose state at the source is source. directory covers
// all other keys in and below the sentinel's directory. withdrawal precedes the actions of those keys, and publication
// follows them.
func DecideSentinel(own Decision, source Source, directory Directory, options Options,
) (withdrawal, publication Decision) {
	if own.Action == Omit {
		if directory != 0 && source != SourceVanished {
			withdrawal = Decision{Action: Withdraw, Reason: Unselected}
		}
		return withdrawal, own
	}
	if directory == 0 {
		return withdrawal, own
	}
	reason := Republished
	if directory&HasFailure != 0 {
		reason = Withheld
	} else if directory&HasDeferral != 0 || directory&HasChange == 0 {
		reason = DeferredDirectory
	}
	if !own.IsNew {
		withdrawal = Decision{Action: Withdraw, Reason: reason, ReliesOnReceipt: own.Action == Keep}
		withdrawal.AttributesHash = own.AttributesHash
	}
	publication = Decision{Action: Send, IsNew: own.IsNew}
	if own.HasOtherContent() {
		publication.Version = own.Version
	}
	// The withdrawal of an outdated copy leaves no object to skip.
	isSkipped := own.Action == Defer && own.Reason != OutdatedCopy
	switch {
	case own.Action == Fail, isSkipped:
		publication = own
	case reason != Republished:
		publication.Action, publication.Reason = Defer, reason
	case source == SourceArchived && options.SkipsArchived:
		publication.Action, publication.Reason = Defer, Archived
	}
	return withdrawal, publication
}

// A Withdrawal is the outcome of Withdraw for a sentinel that the destination has.
type Withdrawal uint8

const (
	// RemoveSentinel deletes the inspected version.
	RemoveSentinel Withdrawal = iota
	// IgnoreSentinel leaves a sentinel that the job does not answer for, and lets its directory change.
	IgnoreSentinel
	// LockDirectory leaves a sentinel that the job may not replace, and fails the changes of its directory.
	LockDirectory
)

// DecideWithdrawal returns what a Withdraw with reason does with the existing object that facts describe.
func DecideWithdrawal(reason Reason, facts Facts, options Options) Withdrawal {
	isReplaceable, isEqual := classifyOtherContent(facts) == OutdatedCopy, facts.Content >= ContentEqual
	switch {
	case reason == Unselected && (!isReplaceable || !facts.Provenance.IsWritten()): // No later step restores it.
		return IgnoreSentinel
	case isReplaceable, !options.IsConditional(), isEqual && !facts.IsFromCopy:
		return RemoveSentinel
	case isEqual, options.Existing.KeepsExisting():
		return IgnoreSentinel
	}
	return LockDirectory
}
