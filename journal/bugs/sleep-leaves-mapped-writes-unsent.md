# A sleep leaves mapped writes unsent

**Symptom.** What a program has written through a mapping is not sent before a sleep.

**Cause.** The mount stops each process that makes a request while the machine falls asleep. It stopped its own helper too, which was asking the kernel for those pages, and then waited for it.

**Fix.** The device's own children are not stopped. The machine still cannot freeze a helper that is in a request, so events for watchers and the periodic request for pages wait for the waking. Only a save sets it to work.

**Test.** `TestMappedWritesAreSavedWhileProgramsArePaused`.
