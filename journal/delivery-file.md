# The delivery file

## Problem

`--destination-filter INDEX=FILE` binds a filter to a position. Bug 451 showed what an inserted destination then discloses, and a
command line with twelve partners has 24 arguments whose order matters. Status and webhooks could name a recipient only by number or URL.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Decoder | `pelletier/go-toml/v2`. Its decoder rejects repeated keys and tables with their line, and its syntax tree gives the order and the line of every other key | `BurntSushi/toml` reports undecoded keys without a line |
| Flags in the file | Each top-level key sets the flag of its name, while cobra checks the arguments. That precedes the environment and the check of required flags, so a new flag needs no code | A struct with a field per flag would fall behind `cp` |
| Order | The file's, for partners and for `include` and `exclude` | A decoded map has none, and sorted names would renumber the destinations |
| An edit while a watch runs | It exits before its next submit, and its service restarts it | A warning was first: a check withdrew a participant, and the running watch sent the data again |

TOML cannot repeat a key, so `include`, `exclude`, `include` cannot be interleaved. A partner's filter can.

## The filter check with names

The check of bug 451 could not tell a partner's new destination from a new partner. The cluster now also looks for the last job with the
partner's name. One rule covers it: a restricted partner may change its filter, or its name or destination, but not both in one job.

The first idea was to keep the positional rule as it was. A watch broke it: its job for a changed filter has only that partner, so widening one
to `+ **` looked like taking the filter of an absent partner. Between named destinations, only a real exchange now counts.

## Input variants

Of 25 variants of a sample, 19 gave the same job, including CRLF, a byte-order mark and UTF-16. Six were rejected with their line or cause: bare
carriage returns, a Markdown fence, a no-break space after a key, an empty value, a missing key and an empty file. None was misread.
The decoder names the no-break space by its first byte, `U+00C2`.
