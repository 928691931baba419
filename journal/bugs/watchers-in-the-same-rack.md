# A lost rack took over five seconds to be declared lost

## How it showed

One of the project's own tests found it, when it was run with other seeds.
In the simulated job of 128 machines with cold paths, the last machine of a rack was declared lost after up to 5.6 s, on 3 seeds of 12. The test asks for 5 s, and ran only a seed that passed.

## Cause

A machine's watchers were chosen among the four before it, and a rack mate was as good as a second watcher from one other rack. So some machines of a lost rack had one witness left, or none but gossip.
With one witness a voter waits for the whole failure timeout itself, from a report that may have spent two seconds on a cold path.

## Fix

Watchers are chosen among twelve, and a rack mate only if those have no two others (`control/src/watch.rs`). The slowest verdict on seeds 0 to 23 now takes 3.8 s.

## Cost

A machine of a very small rack watches up to twelve others, where it was four. The mean is still two.

## Test

`busy::a_silent_rack_whose_machines_are_neighbours_is_lost_within_five_seconds` in `crates/control/tests/network`. `SEEDS=24 cargo test -p regrow-control --test network busy::silent -- --nocapture` gives the figures.
An independent review added `failures::silent_machines_are_lost_within_five_seconds_however_many_racks_there_are`.
