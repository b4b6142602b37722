package decision

import (
	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Action is what a job does with one key at one destination. Manifest segments store its values.
type Action uint8

const (
	// Omit means that the key does not concern the destination.
	Omit Action = iota
	// Keep leaves the object and its receipt as they are.
	Keep
	// Check is Keep once the source object has passed the user's checksum list.
	Check
	// Inspect compares the copy with the source, and then decides again.
	Inspect
	// Send publishes the source's content.
	Send
	// Reuse is Send with the content of another key of the destination.
	Reuse
	// Adopt writes a receipt of the object in place.
	Adopt
	// SetMode is Adopt after the object has got the mode and modification time of its source.
	SetMode
	// Defer leaves the key to a later job.
	Defer
	// Fail fails the key by name.
	Fail
	// Retire makes the receipt state that the source lacks the key.
	Retire
	// Delete is Retire after the deletion of the copy, if that is unmodified.
	Delete
	// Withdraw removes a sentinel before its directory changes, if DecideWithdrawal permits that.
	Withdraw
	// Restrict removes, from the directories above the key, the permissions that the source's lack.
	Restrict

	// MaxAction is the highest Action.
	MaxAction = Restrict
)

// Actions is a set of actions.
type Actions uint16

const (
	// Publishing actions write the object.
	Publishing Actions = 1<<Send | 1<<Reuse
	// Recording actions write only a receipt of the object.
	Recording Actions = 1<<Adopt | 1<<SetMode
	// Hashing actions read the source object without sending it.
	Hashing Actions = 1<<Check | 1<<Inspect
	// Retiring actions precede the other actions of their segment, and need no source object.
	Retiring Actions = 1<<Retire | 1<<Delete | 1<<Withdraw | 1<<Restrict
	// Working actions need a task.
	Working = Publishing | Recording | Hashing | Retiring
	// Selecting actions are all but Omit.
	Selecting = ^Actions(1 << Omit)
	// Omitting actions leave the key out of the destination's totals.
	Omitting Actions = 1<<Omit | 1<<Defer
)

// Contains reports whether action is in the set.
func (s Actions) Contains(action Action) bool { return s&(1<<action) != 0 }

// Reason explains an Action. Manifest segments store its values.
type Reason uint8

const (
	// NoReason accompanies an action that needs no explanation.
	NoReason Reason = iota

	// OwnCopy is an adopted object that a job from this source wrote.
	OwnCopy
	// FoundInPlace is any other adopted object.
	FoundInPlace
	// UnattributedCopy is a kept object whose receipt names no source.
	UnattributedCopy
	// Published is an object that the running task has written.
	Published

	// TooRecent is an object below the minimum age, or a sentinel that was written during the listing.
	TooRecent
	// Archived is a source object in an offline storage class.
	Archived
	// OutdatedCopy is other content that the default would replace.
	OutdatedCopy
	// OtherContent is any other differing object, under Existing SkipExisting or FailExisting.
	OtherContent
	// ForeignObject is other content that no job from this source wrote or verified.
	ForeignObject
	// ModifiedCopy is a delivered object that another program has changed since.
	ModifiedCopy
	// UnreadableCopy is an object that cannot be read to tell whose it is.
	UnreadableCopy
	// PossibleOriginal is an object that the job protects because its source is a copy.
	PossibleOriginal
	// Withheld is a sentinel whose directory has a failed key.
	Withheld
	// DeferredDirectory is a sentinel whose directory has a deferred key.
	DeferredDirectory
	// Republished is a sentinel that is withdrawn while its directory changes.
	Republished
	// Unselected is a sentinel that the job withdraws although it does not select it.
	Unselected

	// SourceFailure is a key that cannot be listed or read. Nothing is known about the keys below it.
	SourceFailure
	// Vanished is a key that left the source before it had a receipt.
	Vanished
	// Rejected is a key that the destination could not publish.
	Rejected
	// TransferFailure is a key that failed after the listing.
	TransferFailure
	// NameTaken is a TransferFailure because another object has the name of the key or of one of its directories.
	NameTaken

	// RemovedAtSource is a copy that the source no longer has.
	RemovedAtSource
	// RefusedDeletion is such a copy whose deletion the store has refused before.
	RefusedDeletion
	// MissingCopy is a receipt whose key neither side has.
	MissingCopy
	// NotWritten is a removed key whose object no job from this source is known to have written.
	NotWritten
	// MissingMount is a removed key that may be on a mount that is missing.
	MissingMount
	// WithdrawnCopy is a removed key whose copy an earlier pass has removed without recording a deletion.
	WithdrawnCopy
	// DeletedCopy is a removed key whose copy the job has deleted.
	DeletedCopy

	// TakenCopy is an excluded key whose copy the recipient has taken between the listing and the deletion.
	TakenCopy

	// OtherSource is other content that a job from another source was the last to write or verify.
	OtherSource
	// Incomplete is a deferred key without a sentinel in or above its directory. A manifest omits it if it is new.
	Incomplete

	// MaxReason is the highest Reason.
	MaxReason = Incomplete
)

// A Decision is the outcome of one key at one destination.
type Decision struct {
	Action Action
	Reason Reason
	// IsNew means that the destination has neither an object nor a record of the key.
	IsNew bool
	// KeepsMode means that the job leaves a permission or the time different from the source's.
	KeepsMode bool
	// ReliesOnReceipt means that only a receipt has shown the sentinel of a Withdraw to have the source's content.
	ReliesOnReceipt bool
	// IsReverified means that an Adopt only gives a copy the more precise version of its unchanged source file.
	IsReverified bool
	// IsExcluded means that the Reason of a removed key applies to one that the destination does not select.
	IsExcluded bool
	// Delivery is that of the receipt on which a Keep or a Check relies, or of a MissingCopy.
	Delivery Delivery
	// Version is that of the object in place: the one to adopt, or the only one that a conditional write may replace.
	// It is empty if the key has no object, or if that was not inspected.
	Version store.Version
	// AttributesHash is the store.Attributes.ComputeHash of an equal object that an inspection has found.
	AttributesHash uint64
	// Cause is the error of a failure that its Reason does not describe.
	Cause string
}

// HasOtherContent reports whether the destination holds an object that differs from the source's.
func (d Decision) HasOtherContent() bool { return d.Version != "" && !Recording.Contains(d.Action) }

// DescribeFailure returns why the key fails at the destinations with destinationIndexes. spec may be nil.
func (d Decision) DescribeFailure(spec *hopcopyv1.JobSpec, destinationIndexes ...int) string {
	if d.Cause != "" {
		return d.Cause
	}
	subject := spec.FormatDestinations(destinationIndexes...) + " have "
	if len(destinationIndexes) == 1 {
		subject = spec.FormatDestination(destinationIndexes[0]) + " has "
	}
	object := "an object that no job from this source wrote or verified"
	switch d.Reason {
	case Archived:
		return "the object is archived; use --archived restore, or --archived skip"
	case Vanished:
		return "the object disappeared from the source after it was listed, and before a copy had a receipt"
	case OutdatedCopy, OtherContent:
		return subject + "other content under this key"
	case OtherSource:
		object = "an object that a job from another source was the last to write or verify"
	case ModifiedCopy:
		object = "a copy that was changed after its delivery"
	case UnreadableCopy:
		object = "an object that is archived or cannot be read, and that may be another program's"
	case PossibleOriginal:
		object = "other content, which may be the original of the source's copy"
	}
	return subject + object + "; to overwrite it, use --existing replace"
}

// IsRemovedCopy reports whether the destination has a copy of a key that the source lacks, or that is excluded.
func (d Decision) IsRemovedCopy() bool {
	return d.Action == Delete || d.Action == Retire && d.Reason != MissingCopy ||
		d.Action == Keep && d.Reason != NoReason && d.Reason != UnattributedCopy && d.Reason != DeletedCopy
}

// MayDelete reports whether the task of a removed key may record the deletion of its copy.
func (d Decision) MayDelete() bool { return d.Action == Delete || d.Reason == WithdrawnCopy }
