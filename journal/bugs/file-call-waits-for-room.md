# A file call could wait for room in the sender log

## How it showed

An independent review found it by reading. A test of one engine confirms the wait. The hang of a whole job has not been seen.

## Cause

A file call acknowledges the synchronous sends that are owed, and waited until the log had room for that. No checkpoint is taken inside a file call, and only its receiver's checkpoint frees a log.
So two ranks with full logs could wait for each other for ever.

## Fix

A file call or a reading of a clock leaves what does not fit in the queue. Those acknowledgements have their receipt, and the next send appends them before itself, so the stream is the same however much room
there is in replay. They are held as a send is, for all that the rank has learnt since: the simulator caught a first version that forgot this. A wait, a poll and the rank's end still wait for room, where a checkpoint can be taken.

An independent review found that a successor with less room than its predecessor could then tell its daemon too much. It reported new ground with an acknowledgement still queued, which the daemon takes for a replay that has sent less.
And it reported a wait for a message, so that a wait-for probe could come round through a source that waited for that acknowledgement. Both reports now follow the last queued acknowledgement.

## Cost

With a full log, such an acknowledgement leaves at the rank's next call. A send makes two more comparisons, which was not measured.

## Test

`a_file_call_does_not_wait_for_room_and_its_acknowledgement_still_precedes_the_next_send` and the test after it, in `crates/protocol/tests/engine`.
The review saw `new_ground_is_not_reported_before_such_an_acknowledgement_is_in_the_log` and the test after it fail. It also ran new seeds of the simulator, and jobs with synchronous sends, logs of 1 MiB, file writes and kills. Those met neither fault.
Another review ran 30,000 new seeds, and killed, stopped and resumed jobs with synchronous sends, wildcards, file calls and logs of 1 MiB that could not spill. It found nothing.
