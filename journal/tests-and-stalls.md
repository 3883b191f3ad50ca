# Tests that assume a quick machine

CI failed once on a test that had passed hundreds of times. It made a file, killed the device, and expected what the manual promises for a new file's first seconds. Python took over two of them to start.
The product was right. Repeating tests on a busy machine had not shown it, since that slows the device as much as the test.

| Tried | Found |
|---|---|
| Freezing the test and its programs for 2.5 s at random, while the daemons run. 508 tests of the mount. | 26 failures, and none real. A stop interrupts a call that waits on the mount, and continuing woke a program that its test had stopped. |
| The same, sparing such programs. Those 26, and about 1,180 tests of processes, hubs and pages. | One limit on a wall time, two hangs of `script`, which stops when its child does, and one test that failed anyway. |
| A pause of 3.5 s before every kill, pause and power cut, in the 99 tests of the mount that have one | One real: a test killed a device whose disk had failed, which by then had ended by itself. |
| The whole of CI at a load of 200 to 300 | Two real. One took an admin's command to have reached every hub, and one saved on a newcomer that had not caught up. |

Random freezes seldom land in the few milliseconds that matter, so a fixed pause at the step that ends a window is the better search. The first test now times its window, and allows the other outcome only when the manual does.

## A draft that was not yet durable

`TestWritesToAnOpenLinkReachEveryNameAfterAKill` failed once: the write came back beside the file, as `unfinished`. It waited for any draft, which has been there as soon as a write returns since [every write is drafted](every-write-is-drafted.md).
By reading, a write within 2 ms of another change is drafted as early, and the manual says that such a one goes beside its file. That was not reproduced. The test now waits for a durable draft, as its fellows do, and checks the same bytes. The change has had no second reader.
