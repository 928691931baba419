# Late writes and other ranks

## The problem

[A lost machine's write](unfinished-changes.md) may land at any time. Its own rank's successor looks before it writes there again, and knows what should be there. Other ranks do neither.
The job tried to tell from the file whether the call had landed on their bytes. [Each fix](bugs/truncation-hides-a-late-append.md) left another case, and three still gave a wrong file with code 0:

- The call landed between two adjoining writes of another rank, which share one claim.
- The other rank's claims had been dropped, or were in an earlier leg.
- The machine was rebooted after the call had landed.

## The options

| Option | Verdict |
|---|---|
| Keep the edges of every write, and compare each piece | Not built. Claims would grow with every small write, and be kept for weeks. A long write also lands in parts, whose edges nobody knows |
| Doubt if any byte that another rank has changed equals the call's | Sound, but nearly always true of real numbers. So it is the last option with more code |
| Let every rank look before it writes | Not built. Each run of writes would have to list `JOB/in-flight` |
| Replace the file by a copy at once | Other ranks [may have it open](nfs-calls-in-flight.md#the-fence) |
| **Doubt whenever another rank has changed those bytes** | Chosen |

## The decision

The claims alone decide (`files/src/late/in_flight/company.rs`), and a reboot does not clear the call. Only the user can, by deleting its record. Three things keep a claim from being missed:

- Those of all legs since the call are read.
- A rank that drops old claims first leaves a mark for each call that they meet.
- The record of a call that is over stays while another rank's claim on those bytes is open.

A file that has been deleted leaves a doubt only if some rank may have read those bytes. **A reboot clears only what a look at the file can clear.** So it no longer does for a file that has gone, which another rank may have read first, nor for an append whose count of copies is spoilt.

## The price

A doubt now follows a machine that merely crashed, if that was inside a write whose bytes another rank then changes. It had been fenced, or forgotten at the reboot.
Files with one writer are not affected, nor are parts that each have one writer, nor rehearsals. Parallel netCDF is, since one rank may write the fill values of another's part. How often was not measured. `NF90_NOFILL` avoids those writes.

## A race that this uncovered

The rule shifted the simulator's steps, and `22 --only mislead --then freeze --within 2` then ended with an append made twice. The rank had read the file's length, the call landed, and the rank counted two copies.
The unchanged length vouched for that count, and the fence then expected two. The length is now read after the count.

## Tests

The four tests in `leases::` with `another_rank` in their names each ended with code 0 before. `regrow-file-sim 0 200 --overwrites 1 --only freeze` gave 2,919 right runs with one fault, 806 doubts, 151 halts and no wrong one.
An independent test made 22 late writes over another rank's bytes, by several kinds of call, and all ended with 1.

No test runs for the 20 minutes after which claims are dropped. With `FULL` in `claims.rs` set to zero, the test of a reboot passes, and without the mark it then ends with code 0 and a wrong file.
