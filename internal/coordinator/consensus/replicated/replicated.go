// Package replicated is the contract of the coordinators' replicated state. Its users need not link etcd.
package replicated

import "context"

// Write is one change to the replicated state.
type Write struct {
	Key string
	// Value is the new value. Nil deletes the key.
	Value []byte
	// IsPrefix makes a delete apply to all keys that start with Key.
	IsPrefix bool
}

// Term is one coordinator's exclusive access to the replicated state while it is the leader.
type Term interface {
	// LoadState calls visit for each key with the prefix, in key order.
	LoadState(ctx context.Context, prefix string, visit func(key string, value []byte) error) error
	// CommitWrites applies writes atomically on a majority, if this term is still the newest.
	// Keys must be distinct. After an error the outcome is unknown, and the caller must end the term.
	CommitWrites(ctx context.Context, writes []Write) error
}

// A GroupTerm is a Term of a group of several coordinators, which loses no commit until it is restarted from one log.
type GroupTerm interface {
	Term
	// HasExactState reports whether an earlier term has called ConfirmState since the group's last restart.
	HasExactState() bool
	// ConfirmState records that the committed state allows for all commits that a restart may have lost. After an error
	// the caller must end the term.
	ConfirmState(ctx context.Context) error
}
