# A hub died when the reader of its log ended

**Found by** the tester who played public reports about other tools. After `| tee` had ended, the line that logs an eviction killed the hub with SIGPIPE,
which systemd counts as a clean exit.

Go kills a process that writes to a closed standard error unless the program has asked for the signal, and only `up` had.
[The device's page](paused-log-hangs-device.md) has the fix and the test.
