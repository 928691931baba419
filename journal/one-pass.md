# One pass over a checkpoint

**Decision:** one thread reads a stripe, compresses and codes it, and encrypts and sends each share's block (`crates/vault/src/pass.rs`). A holder receives a block
where it is to stay, and decrypts it there. Blocks are encrypted for each connection, and not once for all.

## The problem

With a rank on every core, a checkpoint costs the job its vaults' CPU time. That was 2.3 s for a GiB of image. Five threads shared a window of stripes. Each read its own blocks from staging again,
copied them into a frame and encrypted that. The holder decrypted the frame, and copied it out.

## The limit

For a GiB and a 3+2 code, a core must read 1 GiB, sum and code it, and encrypt, send, receive and decrypt 1.33. This is where the time goes now, from a profile on one core, before the last row of the next table:

| | Part |
|---|--:|
| AES-GCM, at both ends | 16% |
| Reading staging, and the kernel's two copies | 16% |
| Coding, with the library's own copies, and the share that stays at home | 9% |
| CRC-32, at both ends | 5% |
| Timers for pacing | 11% |
| The rest, nearly all of it the kernel's TCP and its pages | 43% |

So the arithmetic and the copies need about 0.5 s, and TCP over loopback as much again.

## What each change gains

    cargo run --release -p regrow-vault --example checkpoint_cost -- /dev/shm noise 128 3+2 memory

Five vaults with a rank each, on five cores of an EPYC virtual machine whose other cores were busy. Each figure is the median of seven checkpoints, and the two turns alternated.

| Each row adds to the one above | CPU s/GiB | A fetch, wall s/GiB | With two shares to decode |
|---|---|---|---|
| Before, with stores on tmpfs | 1.71, 1.79 | 0.72, 0.79 | 1.18, 1.19 |
| [AWS-LC](cipher.md) | 1.77, 1.53 | 0.65, 0.67 | 1.17, 1.03 |
| One pass, and a fetch on several cores | 1.65, 1.48 | 0.47, 0.42 | 0.59, 0.52 |
| [Copies in memory](checkpoints-in-memory.md), received in place | 1.26, 1.25 | 0.37, 0.40 | 0.44, 0.49 |
| Reno, chosen before connecting | 1.19, 1.21 | 0.41, 0.40 | 0.46, 0.45 |

The third row also lost the mapping through which a store on tmpfs was written, so it understates the pass. With the stores on a disk, the first and the last code took 1.61 and 1.00.
With a 6+2 code they took 1.49 and 1.08, and with `model` 1.14 and 0.86. Those are one turn each.

Deposits within one computer were meant to use Reno already. But a socket that has had BBR goes on pacing, which the profile showed as timers. That row gains nothing on a real network.

## A whole job

`bench/checkpoints build /tmp noise --checkpoint-every 5s --seconds 19`, with 20 ranks of 256 MiB on 20 cores of a quiet computer, by turns. The later commit also has the beats and the shorter path of messages.

| | ms lost at each checkpoint | Durable in 19 s | Daemons' CPU s/GiB |
|---|---|--:|---|
| Before, 3ebd1546 | 1,718; 1,273 and 1,093; 1,449 | 1 or 2 | not comparable: the last was unfinished |
| Now, c0f4f691 | 1,113, 1,111, 966; 1,145, 1,126, 835; 1,106, 1,031, 886 | 3 | 2.93, 2.75, 2.70 |
| The same with sockets of 160 KiB | 1,278, 1,028, 925; 1,136, 911, 763; 1,161, 874, 854 | 3 | 2.95, 2.75, 2.59 |
| Now, on 30 cores; one run | 84, 229, 176 | 3 | 2.70 |

**The aim of 1.2 s for a GiB is met by five vaults alone, and not by this job, and nor is that of 0.45 s lost.** Its figure also has the event loops, and the new pages of two checkpoints in three.
That does not explain a factor of two. The guesses are the bandwidth of memory, and that the 32 CPUs are 16 cores. [Both were right](cost-on-full-cores.md#the-limit), as far as can be told from inside a virtual machine.

Small sockets keep the bytes in the caches, and gained about a tenth in all six later checkpoints. They were left out: they help only within one computer, and would starve a holder that sleeps until a beat.

## Encrypting once

A study proposed to encrypt each capture once, under its own key, and to code the ciphertext. Holders would never decrypt. But a holder must still detect tampering as a block arrives,
so each share needs a GMAC at both ends. For a GiB that is 1 of AES-GCM and 3 of GMAC, in place of 2.67 of AES-GCM. With AWS-LC the two run at much the same speed.

[The patch](patches/encrypt-once.patch) does that work in the real vault, with one key and no way back, so it serves only for timing. It applies to 76f111ce, and `VAULT_RACE` has its letters.

| CPU s/GiB | Letters | Five cores | One core |
|---|---|---|---|
| **For each connection** | `p` | 1.23, 1.23, 1.25 | 1.08, 1.00, 0.91 |
| Once, with GMAC | `ps` | 1.26, 1.18, 1.11 | 0.97, 0.91, 0.80 |
| For each connection, an earlier race with pacing | | 1.27, 1.26 | 1.11, 0.97 |
| Once, with GMAC | `s` | 1.21, 1.19 | 1.13, 1.15 |
| Once, with only a CRC, which an attacker could mend | `sc` | 1.17, 1.20 | 1.14, 1.09 |

It gains between nothing and a tenth. It would need a key and a nonce for every block that outlives its capture, since parity is of the old ciphertext of unchanged blocks. And holders could no longer
put tails together from pieces. A wrong nonce would show in no test. So it was not built. It would also keep files on a disk encrypted, which may one day be worth that.

## Also tried

Three turns each, on five cores and on one, or two for the first. None differed from the others by more than turns do.

- No CRC on arrival, where the tag has been checked.
- Waking a holder only for 256 KiB or 1 MiB, by `SO_RCVLOWAT`.
- Blocks of 64 and of 256 KiB.

RAID-6's code would save some 5% (calculated), for a second decoder. It was not tried. `sendfile` from staging is gone, since it served only `--no-encrypt`. What that costs such jobs was not measured.

## A peer that hangs

One thread now waits for all of a checkpoint's vaults, so a slow one is *left behind*, with a mover of its own. The window did that after 2 s and 16 ms a block. But behind one slow link all vaults are late, and
five passes would only add work. So a wait counts only while another vault's socket is empty, or if it alone lasts 2 s.

## Revisions

With [own schedules](own-schedules.md), one capture may be stored several times, with longer tails. A block that is not worth [a digest](unchanged-blocks.md) now gets a random *name* in its place, which revisions of its capture inherit.
So the vault's usual offer skips the image, and the sender does not even read it. The manifest is padded, so that the image stays in its place. A block that is read again must have the checksum that it had.
In the test, a revision of 6 MiB with 0.5 MiB of tail writes under 2 MiB of shares, in place of 11. A deposit that a revision interrupts still begins again.

## Restoring

A fetch decoded, expanded and wrote on one thread, and the daemon then copied the image again for the rank. Up to eight threads now take stripes in turn. If memory allows, they write to a sealed file in memory, from which the rank
reads directly. That second copy is not in the table above. The tails are copied out, or the log would keep the whole image until it was trimmed.
