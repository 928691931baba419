# Draining a suspect could lower `can_lose`

## How it showed

An independent review of commit 7481b8d found it.
With mixed CPUs, a drain that was ordered while machines of its kind were suspect was accepted, and lowered `can_lose` when it ended. It showed in 3 of 6,000 random histories.

## Cause

A drain was judged only with the suspects left out, and a suspect that is drained then costs nothing.

## Fix

It must also be harmless if every suspect answers again (`control/src/rules/draining.rs`).

## Cost

None.

## Test

`a_suspect_is_not_drained_if_the_job_would_need_its_kind_once_it_answers` in `crates/control/tests/rules/orders.rs`.
An independent review ran the simulator's drains on 1,500 new seeds.
