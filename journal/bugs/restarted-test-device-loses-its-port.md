# A test's device lost its port while it was off

**Symptom.** `TestHeldDeviceIsAdmittedWithItsFiles` failed once on a busy machine, with no byte sent. It came just after a device began to start again at each waking, so that was suspected.

**Cause.** The test stops a device and starts it again. A device takes its last port, or any other if that has been taken. On loopback, with no hub, the old port is all that the others can find it by.
Every test listened at 127.0.0.1, where the kernel may give a free port to any socket.

| In a network namespace of its own | Failed |
|---|---|
| Alone, on a machine with a load of 240 | 0 of 900 |
| Frozen for 9 s, at 60 points of its course | 0 of 60 |
| Beside a program that holds 300 of 1,000 ports, and keeps changing them | 14 of 20 |
| The same, with 0.3.1 | 15 of 20 |
| The same, with the fix | 0 of 20 |

The first failure left no record of its ports, so this is the only cause that was found, and not a proof.

**Fix.** Each device in the tests of `shell/device` listens at a loopback address of its own. No check has changed. A socket on all addresses can still take the port.
