// Package linerate measures one gateway per end in virtual time, where CPU time is free. Whatever keeps a job below
// its VM's rate there is a window, a count or a sequence of requests. See journal/rate-times-delay.md.
package linerate
