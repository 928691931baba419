# Dependencies

**Problem.** Regrow uses a crate for whatever is not its own idea, and so ships other people's code to every machine of a job.
`make dependencies` holds that to [`deny.toml`](../deny.toml): permissive licences (and MPL-2.0 for `foca`), one registry, and one version of
each crate. Eight second versions are allowed by name. Six come with `raft`, one with `reed-solomon-simd`, and one is only used by macros.

The first check removed two dependencies that nothing used, and second versions of `getrandom` and `object`.

## Advisories

Against RustSec's database of 2027-01-01, `cargo deny check advisories` finds two, and both come with `raft`. It missed the first until `deny.toml` asked for
unmaintained crates at any depth.

`fxhash` is unmaintained (RUSTSEC-2025-0057), with no known fault. We keep it, since `raft` hashes only its voters' ids with it.

`raft` 0.7 needs `protobuf` 2.28, which RUSTSEC-2024-0437 lists: unknown groups, nested deeply, overflow the parser's stack. We keep it:

- It parses in two places, both in `control/src/consensus.rs`: Raft's messages, and the changes of voters inside them.
  Those bytes have come in a datagram with a valid tag, or over a connection that proved the job's key. A holder of the key can
  [run code anyway](../docs/security.md#who-is-trusted).
- In 2.28, `skip_group` does not call itself: a group inside a group is an error.
  `groups_nested_a_million_deep_do_not_overflow_the_stack` holds that.

So the faulty code cannot be reached. The advisory names `CodedInputStream::skip_group`, which 2.28 does not have. Its `rt::skip_group` calls `skip_field` and so `read_unknown`, which refuses a group.

`raft`'s other codec, `prost`, would not help, since `raft` 0.7 depends on `protobuf` 2 with either.
With these two allowed in `deny.toml`, `cargo deny --offline check` (0.22.3) passes against that database, also since `ring` has been in the library that ranks load.

## What the tools for watching and checking cost

None of these is in the library that ranks load. The counts are from `cargo tree -e normal`, with the crate itself, and overlap.

| Crate | For | Crates that it brings | Verdict |
|---|---|--:|---|
| `ratatui` | `regrow top` | 60 | by far the heaviest. Kept, with one backend: raw mode, resizing and redrawing only what changed are not our idea |
| `clap_complete` | completions | 18 | all but one are `clap`'s |
| `prometheus` | the text format of metrics | 17 | without its default features, which would bring a second `protobuf` |
| `goblin` | the program's libraries and symbols | 9 | a second reader of ELF, beside the snapshot's `object`. Kept: it lists a file's libraries and imports in one call |
| `maud` | `regrow report` | 8 | escapes every name that goes into the page |
| `jiff` | local time | 2 | reads the system's zones, and bundles none |
| `hdrhistogram`, `httparse`, `textwrap` | histograms, requests for metrics, notices | 3, 1, 1 | |
