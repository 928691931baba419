# Short memory makes one kill halt the job

## How it showed

An independent test of suspected bugs gave two ranks of 160 MiB a computer of 560 MiB, stores on tmpfs, logs of 32 MiB and no room to spill. Once the logs had filled, one kill halted the job.

## Cause

Neither memory nor a store had room for an image, so the checkpoint that emptied the logs was taken without one. A warning said so.

## Why it stays open

A rank can be recovered only from an image and all that it has received since, or from all that it has ever received. The second is gone once 32 MiB have been sent.
For the first, three copies of two images that do not compress take 960 MiB, or 533 MiB as shares, and 240 MiB are free. So the job must either stand still for good with no failure, or run on unprotected.
It does the second, and takes a whole checkpoint as soon as there is room. With the store on a disk the same job survives.

## Test

`suspected/short-memory-makes-one-kill-halt-the-job` is an expected failure.
