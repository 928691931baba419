# Full stores

## The problem

A checkpoint needs k of the 2k-1 stores in its rank's replica set. With 14 machines, of which the three that held rank 0's checkpoint had filled up, the job
stood still without a word and halted after ten minutes, while eleven stores were nearly empty. A rank passed over a store that refused it, but only within its set, and sets changed only when machines came or went.

## Options

| Option | Verdict |
|---|---|
| Count the machine as lost | Its ranks would restart for nothing, and a few full disks would use up the spares. Not built |
| Drain it | Needs a spare too, and a checkpoint of its ranks, which is what cannot be had. Not built |
| Let a rank deposit outside its set | Recovery reads only the set, so it would miss those copies. Not built |
| Take the machine out of the sets | Chosen. A join or a loss already changes sets in this way, so recovery needs nothing new |

## How it works

The vault looks at its free space each second (`vault/src/fullness.rs`). It is *full* if a deposit was refused for space, a quota or a read-only disk, or if
less is free than its largest deposit, or than a twentieth of the disk, up to 1 GiB. The cap keeps a large disk at 96% from counting. The daemon proposes that, with a number so that a late report is void.

Fullness is only a preference, in the sets (`control/src/rules/partners.rs`) and in a rank's choice among its set. So a job whose stores are all nearly full runs as it did before. The order matters:

1. At most k-1 members in a rack, as ever. A job whose only room is in one rack stands still, and stays able to lose that rack.
2. k members with room, whatever their load.
3. No overloaded member, so that the last few stores do not also log for the whole job.
4. No full member.

Copies that leave a store make room in it, and each change of a set gives up a round. So a store counts as full until four times the threshold is free and a trial
file fits, and for at least 5 s, which doubles each time. Sets do not change back.

## What it was tried with

The job above went on, with no pause of 30 s in the minute after the stores had filled. In the simulator two of three full disks are now reported, and the third refuses in silence as before. Its 4,000 seeds keep every promise.

A store that hangs is not reported in this way. k of those in one set still stop its checkpoints.
