# Bug 655: throttled streamed parts paused the job

**Found by** a model's test: S3 answered each `UploadPart` of an object of 672 GB with `503 SlowDown` after its body. The job paused within three minutes, whatever `--retry-for` said, and its reason omitted the 503.

**Cause.** The retry could not read the first range again. That error replaced the store's and counted as rejected content, of which four rounds pause a job.

**Fix.** By [the rule](streamed-parts.md#memory-slots-and-timeouts), the error is transient and names the store's response, and four rounds of it are an outage. With that alone the store refused 40 GB in 200 s, because one part at a time still fills a fast link. So a failed part stays open for another second, which leaves 16 GB over all probes of those 200 s.

**Cost.** A new error class between gateways. Each probe of the outage pays for the parts that it sends.

**Tests.** `TestTransientFailuresOfStreamedPartsEndAsAnOutage`, `TestStreamThatCannotBeRepeatedNamesTheErrorOfItsRequest`.
