# One fixture for the process-level suites

## Problem

`test/{audit,cloud,deployment,e2e,faults,manual}` each built their own context, temporary directory and command runner.
Three had the same `fetchDocument` and `waitUntil`, and two each had the same `joinPath`, `getJob` and `waitForDelivery`.
Only `test/e2e` printed the nodes' logs after a failure.

## Options

| Option | Result |
|---|---|
| Keep the suites' unexported fields, and pass them to functions of `test/harness` | The state before: each suite needs a wrapper for each function. |
| Embed a pointer to a shared fixture | Rejected. Six tests copy their fixture and change the copy's `CLI`, which would change the original too. |
| Embed `harness.Fixture` by value | Chosen. Its names must be exported, so 212 files changed mechanically. |

Go has no generic methods, so `RequireDocument` is a function that accepts any type that embeds the fixture.

The first step removed no code: the fixture's documented methods are as long as the wrappers that they replace
(29 lines more). The saving is at the call sites, where a command and the check of its exit code became one call.

## What is not shared

- Each suite keeps its timeout and its poll interval, so no test's timing has changed.
- The audit's `client` records every command for its checker, and `test/faults` kills its nodes instead of stopping them.
- `week.Site` also serves a benchmark, which has no `testing.T`. It uses `harness.CLI` directly.
