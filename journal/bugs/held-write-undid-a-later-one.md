# A write that was held back undid a later one

**The result was a wrong file, with exit code 0.** An independent test found it: a rank read back other bytes than it had written, after a lost machine, a stop, a resume and a kill.

A successor holds back the writes of its predecessor's last run, and makes those that the file lacks. It does not hold those that its board shows to have been made on this machine,
if the file is on the own disk. But a checkpoint that is taken in doubt contains what is held at that moment. So:

1. A machine is lost, and the successor holds a write. It is captured so.
2. It goes on, and writes the same bytes anew, in the same run. Then it is killed.
3. Its successor starts with the first write held, and does not hold the second. The file differs from what is held, so the first is made again.

Now a write that is not held still takes the place of what it covers (`Written::supersede`).

The first guess was a lane over verbs, since that run had them. The same seed failed over TCP, and on the code from before them.
The test is `a_write_that_a_checkpoint_holds_in_doubt_does_not_undo_a_later_one`.
