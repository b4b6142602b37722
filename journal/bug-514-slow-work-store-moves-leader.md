# Bug 514: a slow work store makes the coordinators pass the leadership around

- **Found by** a run on 252 machines, whose store took 0.5 to 1 s a request: ten changes of leader in 200 s.
- **Cause.** A probe of three requests failed after 1 s, so a leader yielded to any peer whose probe happened to be faster.
  For the same reason, a leader with a real error could never yield to a peer whose store was merely slow.
- **Rule.** Only an error, or a contrast with a peer, moves [the leadership](leadership.md).

  | The leader's probe | It yields to a peer whose probe passes |
  |---|---|
  | Fails | Within 20 s, if its own then fails again. Otherwise the end of a common outage would move the leadership |
  | Has no answer for 5 s or more | Within a tenth of that time, while its own still has none |

- **Rejected.** A longer fixed timeout only moves the latency at which the leaders alternate, and delays every handover from a dead mount.
- **Cost.** The handover from a mount that hangs takes about 6.5 s instead of 2.5, by the timeouts. One from an error is as fast as before.
- **Tests.** `TestLeaderWaitsForItsSlowProbe` and `TestLeadershipMovesToAMemberWhoseProbeIsSlow` failed without the fix. `TestLeadershipLeavesAMemberWhoseProbeNeverReturns` guards the second row.
  With a median of 0.4 s a request, the script saw no change of leader in 120 s.
