# A resume on two kinds of machine halted

## How it showed

An independent review found it by reading. A job was then resumed on seven machines, of which three had another vdso. One rank was tried on those three, and the job halted.

## Cause

A resume places ranks in blocks. A rank that cannot start moved only to machines of the same platform, since one that starts afresh must compute the same bits.

## Fix

A resumed rank always starts from an image, and a restore refuses the wrong platform. So in a resumed job a rank that cannot start goes to the platform on which it has been tried least, up to three times on each.

## Cost

Each wrong try is a restart. A rank that moves may crowd a machine while a spare of the other kind is idle.
`regrow resume` still refuses if its own computer would run ranks and is not of the kind that wrote the archive's index.

## Test

`archives::a_resumed_rank_that_is_placed_on_the_wrong_kind_of_machine_moves_to_the_right_one`.
An independent review read the rule, and found that it cannot loop: no machine is tried twice until the rank has caught up.
