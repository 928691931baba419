# Checks of the frozen promises

Each run of [`audit/frozen/check`](../audit/frozen/README.md) against the [59 promises](../audit/frozen/PROMISES.md) is entered here, newest last, by someone who
wrote none of the fixes. Each run takes a new seed. A promise that is broken is a bug, even if it is a known issue.

## 7481b8d, when the list was frozen

There were 253 runs of 54 scenarios with many seeds, on a heavily loaded computer: 340 jobs, 3,494 faults, 82,127,468 recorded messages and 4,382 incarnations.
No message was lost, repeated, reordered or changed.

| Verdict | Promises |
|---|---|
| broken | P2, P3, P6, P7, P9, P14, P16, P17, P18, P31, P39, P42, P44, P49, P53 |
| broken, as shown by other cases than these scenarios | P30, P55, P56, P58 |
| held in part | P57 |
| not checked | P59 |
| held | the other 38 |
