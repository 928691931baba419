# What the fixes after 0.2.0 cost

[Holding sends for polls](bugs/sends-before-the-order-of-delivery-is-saved.md#cost) and [the rule for NFS](nfs-one-rule.md#cost) have their own figures.
The fixes to checkpoints, appends, archives and clocks were timed only together, on a local disk, by turns on an idle computer with 32 cores (AMD EPYC). Each cell has the three runs.

| | 917f4ba3 | f63dfe4e |
|---|--:|--:|
| `LENGTH=18 bench/checkpoints build /tmp model`: ms lost at the first checkpoint | 3,792, 1,087, 1,240 | 1,617, 1,367, 995 |
| at the second | 2,052, 1,238, 1,100 | 2,031, 941, 1,048 |
| `bench/files build --turns 1`, in ms: `append-line` | 147, 148, 175 | 154, 182, 170 |
| `unformatted-small` | 170, 201, 228 | 182, 219, 162 |
| `new-files-small` | 307, 316, 344 | 346, 336, 333 |
| `replace-small` | 639, 595, 642 | 611, 676, 639 |
| `input-small` | 361, 383, 396 | 369, 419, 374 |
| `bench/readings build --turns 1`, in ns: Fortran's `system_clock` | 235, 232, 232 | 247, 446, 246 |
| Python's `time.time` | 361, 351, 355 | 650, 750, 429 |

Checkpoints and files are within the spread of the runs. A reading of a clock costs about 15 ns more from Fortran and 75 ns more from Python in the best runs, and up to twice as much in the worst.
What syncing adds to the end of a job, and what the caches of name services add to an image's time, were not measured.

## Messages

These have every fix up to 3723bbcf, among them encryption by default, the wider comparison of replays, detours and the rounds for logs. None was timed by itself.
The builds ran by turns on 32 cores (AMD EPYC), with `bench/same-cores build ROW --seconds 3 --turns 1`, and 12 seconds for `losses`. No run had a checkpoint.

| Row | Time over | 917f4ba3 | 3723bbcf |
|---|---|--:|--:|
| `named` | Open MPI's | 1.04, 1.05, 1.02 | 1.08, 1.05, 0.93 |
| `coast` | Open MPI's | 1.09, 1.03, 1.20 | 1.53, 1.16, 1.15 |
| `waitany` | Open MPI's | 1.09, 1.05, 1.01 | 0.98, 1.07, 1.06 |
| `testall` | `--protection off` | 1.26, 1.15, 1.17 | 1.53, 1.48, 1.56 |
| `losses` | Open MPI's | 1.79, 1.33, 1.43 | 1.48, 1.33, 1.38 |

Only `testall` is clearly slower, by what holding sends for polls had cost already. The host was busy in the first turn: the later build's cores waited 15 s for it.
Encrypting long messages was not timed.

## Recoveries in place of halts

These have every fix up to 8efdabed, among them the recorded cycle counter, the order of threads and a capture's own copying. None was timed by itself. The builds ran by turns on 32 cores (AMD EPYC).

| | 917f4ba3 | 8efdabed |
|---|--:|--:|
| `bench/same-cores build named --seconds 3 --turns 1`, over Open MPI's time | 1.08, 0.99, 1.01 | 1.13, 1.08, 1.03 |
| `LENGTH=18 bench/checkpoints build /tmp model`: ms of the first pause | 1,770, 209, 254 | 247, 208, 187 |
| of the second | 126, 106, 118 | 155, 96, 101 |
| ms lost at the second checkpoint, which is now encrypted | unknown, 1,043, 856 | 2,118, 1,652, 939 |
| `bench/readings build --turns 1`, in ns: `gettimeofday` from Fortran | 233, 231, 230 | 236, 236, 235 |
| `MPI_Wtime` in an OpenMP region | 204, 207, 207 | 452, 414, 219 |
| Python's `time.time` | 358, 367, 362 | 732, 382, 366 |

The later build was slower on `named` in each turn, by 2% to 9%, and lost more at a checkpoint. The first run of the earlier build had so slow a start that its loss came out negative.
In two runs in the emulated computer, on a loaded host, a command's appends on NFS took 4 to 9 times as long with their turns as at f42da090.

## Files and commands

These have every fix up to 3b134063, among them the undo records, the turns for shared offsets and the records for running a command again. The builds ran by turns on 32 cores (AMD EPYC), on a local disk.

| `bench/files build --turns 1`, in ms | 917f4ba3 | 3b134063 |
|---|--:|--:|
| `netcdf-classic` | 666, 442, 642 | 444, 507, 495 |
| `netcdf-4-small` | 445, 335, 335 | 469, 358, 336 |
| `formatted-small` | 377, 355, 514 | 504, 447, 328 |
| `stdio-line` | 217, 163, 215 | 186, 179, 199 |
| `append-line` | 178, 177, 194 | 214, 185, 170 |
| `new-files-small` | 364, 273, 334 | 440, 425, 393 |
| `replace-small` | 775, 566, 623 | 763, 901, 730 |
| `shared-small` | 331, 248, 287 | 294, 394, 392 |
| `python-text-small` | 317, 249, 248 | 300, 443, 293 |
| `input` | 188, 128, 107 | 104, 164, 135 |
| `input-small` | 670, 378, 348 | 479, 587, 483 |
| `input-protected` | 305, 297, 282 | 466, 570, 437 |
| One of 200 calls of `system("cp in out && gzip -f out")`, with 109 kB and a barrier of two ranks after each | 34.6, 31.7, 31.3 | 43.7, 45.5, 39.8 |

Three rows lie wholly outside the earlier build's runs. By their medians, new files take 1.3 times as long, a write-protected input 1.6 times, and a command 1.4 times.
