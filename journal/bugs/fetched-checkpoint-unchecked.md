# A fetched checkpoint was never checked again

## How it showed

An independent review of commit 7481b8d found it.
One bit went wrong in one of three copies, after a fetch had checked it and before it was used. The rank was restored with it, or an archive got a good checksum over it.
The job exited with 0 and a wrong answer. A read error in the same place made every deposit fail, until the job halted.

## Cause

A fetch handed over a file on the store, and its image was read from there without a check. The checksums of its tails were taken from the disk too, after the fetch had ended.

## Fix

A fetch, and the loading of an archive, take checksums from the verified bytes as they pass (`vault/src/checksums.rs`). The file is read only through those (`node/src/checkpoint.rs`).
A rank is restored from a checked copy in memory. If a read fails, the rank is restarted on another machine, or the archive is given up and the next one is tried.

## Cost

A restore makes one more copy of the image, and needs as much memory for it until the rank runs. The rank needs that much for staging afterwards in any case.
On two cores of a heavily loaded computer, a rank of 512 MiB took 1.4 to 3.1 s from its fetch until it had caught up, where it took 0.4 to 1.9 s (three kills each).

## Test

`faults::disks::damage_to_a_checkpoint_that_has_been_fetched_does_not_reach_the_rank` and `..._an_archive`, and `no_reader_of_a_fetched_image_gets_a_byte_that_has_gone_wrong_since` in `crates/node`.
An independent review saw the last of these fail without the checksum, and restored ranks under `ulimit -v` and `-f`.
