# One machine's mount halted the job

## How it showed

An independent review of commit 7481b8d found it.
One machine's mount of the file server gave errors for good. After five minutes the job halted, with spares idle.

## Cause

A rank cannot tell its own mount from the server, and assumed the server.

## Fix

A rank that has waited in vain, and has synced all its writes, now asks to be restarted elsewhere. Consensus grants that to the ranks of one machine (`control/src/rules/ranks.rs`).
If a second machine has the same trouble within a day, it is the server or the path, and the job halts as before. So nothing is restarted for ever.

**Still open** for a rank with writes that are not synced, and for the waits of scripts and children. The machine lives on, and its mount might deliver such a write after the successor has written over it. That would put a wrong file in the place of a halt.

## Cost

In an outage of the server, the ranks of one machine are restarted before the job halts. If no other machine uses the server, the halt comes later, and may say that the rank could not be started.
The machine stays in the job, and for a day the ranks of a lost one are packed onto the others before it is given any. The ledger has one more field. A restarted rank looks once more at each file that it had open.

## Test

`faults::outages::a_rank_moves_to_a_spare_if_its_machines_mount_gives_errors_for_good`, which waits for the five minutes, and `ranks_leave_one_machine_whose_mount_fails_and_a_second_halts_the_job` in `crates/control/tests/rules/ranks.rs`.
The first one's program made other calls on the bad machine than elsewhere, so that no replay could have agreed, and now makes the same. `so_does_one_that_has_a_write_under_way` is expected to fail.
With the wait cut to 12 s, ten ranks read and wrote through a FUSE mount on each of six machines. With one mount killed, with and without the job directory on it, output and files were right. With all killed, the job halted.

## The machine looked like a spare

An independent tester put a dead FUSE mount over one machine's directory, let its rank move, and killed another machine. The empty machine was chosen before a healthy spare. The successor waited twice for five minutes, took the outage for
the deletion of its open file, and halted the job. So did one on a spare whose mount was dead.

That machine is now the last choice (`a_machine_whose_mount_has_failed_is_not_taken_for_a_spare_at_the_next_failure`). And before a successor does anything live, it waits until the path of each open file gives an answer, or else asks to be restarted elsewhere (`await_server`).
It has written nothing by then, so that is always safe. The test is `faults::outages::a_successor_moves_on_from_a_spare_whose_mount_is_dead`.

A second independent tester found that this covered only open files. With a dead FUSE mount on the spare, the job still halted if replay read a protected input again, which was said to have changed,
or if only the rank's script had a file open there. A successor that had mapped a file there had not moved after ten minutes.
It now waits in the same way for the files of its mappings and of its script, and in replay for an input or a mapped file. That costs one more look at each.
The test is `a_successor_moves_on_from_a_dead_mount_that_it_needs_for_an_input_a_mapping_or_its_script`, which needs `/dev/fuse`. A restored script that only looks at such a mount [waits, and then halts the job](script-looks-in-an-outage.md).

A third independent tester lost a machine whose rank had a protected input, a mapping, or a script with a file open for reading or appending on such a mount. With a healthy mount on the spare, and with an outage of 15 s there,
each job gave the right result. So did one whose script had its working directory there, in that outage, and one that no longer needed a mount that stayed dead.
In one run of that test, a successor that was restored with a mapping waited for five minutes with no warning before the wait that has one, and so moved after ten. Its result was right.

## A capture came first

That test then failed in a run of all tests, since a successor stood still for ten minutes with no warning. It had been asked for a checkpoint before its first live call.
A capture looks for the files of the script and of mappings, and waited for each in silence, as it did again at the next capture. It now first waits for them as a live call does, with a warning, and then moves on.
That costs a successor one more look at each for every capture in replay. The test is `faults::outages::a_successor_that_is_captured_first_does_not_wait_for_that_mount_in_silence`.
