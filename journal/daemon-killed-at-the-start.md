# A job that seemed never to start

In one run of CI, a job of two machines with `-k 1` halted after 300 s for want of a majority. The rule for founding was suspected, and is not the cause.
The history held the start, both daemons had begun their ranks, and those of m1 had reached `MPI_Init`. The daemon of m0 went silent 0.1 s after the start, with nothing in its log.

The same happened in 3 of some 1,600 such starts. Where the daemon's status was taken, it had died of `SIGKILL` once and had got `SIGTERM` once. A process that only made threads was killed too.
Each time an unrelated script was running on the same computer, which signalled ids whose processes had ended seconds before. With 32,768 ids and 3,000 or more new threads a second,
an id is used again within seconds, and a signal for a thread's id reaches its whole process. Who sent the signal in the run of CI is not known.

- About 500 such starts in process namespaces of their own had no failure. Nor had 278 starts of 1 to 7 machines, with k from 1 to 3, whose daemons came in random order, late or paused.
- 241 end-to-end tests of scripts, children, endings and faults were each run in a process namespace in which a witness took every id half a second after its process had ended. No witness got a signal.
  228 of them ran to their end. The other 13 failed or were cut off after 75 s, some because they watch the very ids that the witnesses took.

So a script that signals by id belongs in a process namespace of its own. Putting the tests in one does not protect them from it.
