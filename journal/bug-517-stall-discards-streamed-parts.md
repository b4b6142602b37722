# Bug 517: a stall discarded streamed parts

**Found by** a model's reading of the design, and then its test: a cut of 36 s to one partner discarded 676 of 700 MiB at the other.

**Cause.** A stream ended after 30 s without its next range, although the transport keeps a session for 45 s, and although a slow source may be sending other parts.

**Fix.** By [the rule](streamed-parts.md#memory-slots-and-timeouts), each range renews the streams that its source still sends, and the timeout is 90 s without any. The same case loses nothing on a server that keeps an idle request. [Bug 675](bug-675-idle-streamed-request.md) is the remainder.

**Cost.** A few bytes in each range for each open part. If a source abandons a stream and sends that gateway nothing more, the stream lasts 90 s instead of 30.

**Tests.** `TestStreamOutlastsAStallThatKeepsTheSession`, `TestStreamWaitsWhileASlowSourceSendsOtherStreams`, `TestStreamEndsWithoutATimeoutWhenItsSourceStopsSendingIt`.
