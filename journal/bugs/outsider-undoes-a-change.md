# A change that an outsider had undone was made again

## How it showed

The documents already admitted it, and an independent review of commit 7481b8d reproduced it.
A rank made a directory as a request, and failed before it had written that down. A server outside the job removed it. The successor made the
request a second time, and the job ended with 0.

## Cause

A name that was as it had been before the call was taken as proof that the call had not been made.

## Fix

The announcement of a change now holds the time of its directory. A successor halts if its predecessor had begun the call, the name is as it was,
and that time has moved with no claim to explain it. If another rank or a child has changed a name there meanwhile, the outsider still goes unnoticed.

That alone halted one in thirty jobs that did nothing but change names, if a file was made beside theirs just after a kill: the rank had died between its
claim and its call. So a rank puts a token in `uncalled-RANK` among the claims, and clears it by a store through a mapping just before the call.
A successor on the same computer that finds the token knows that the call was not made.

## Cost

One more look at the directory, and a dozen bytes of receipt, for each change to a name. The token takes five more system calls, and is kept only
where the job directory is on the computer's own disk. Elsewhere, a rank that fails between its claim and its call halts the job if a script or an outsider
changes that directory during the recovery. None of this was measured.

## Test

`leases::a_name_that_an_outsider_has_taken_away_is_not_made_again`.

An independent review found the needless halt, which `leases::a_rank_that_is_killed_between_its_claim_and_its_call_survives_an_outsiders_new_file` shows.
A second review read the token's handling for paused predecessors and repeated failures, and repeated that test under load.
