# The owner phrase stays in the device's memory

**Open. Found by** the tester of the circle.

**Symptom.** A minute after `invite` and `evict`, root finds one to five copies of the phrase in an idle device's memory. `lock` clears them.

**Cause.** The phrase crosses the API as JSON and Go strings, and Go does not clear what it frees.

**Tried.** Passing it as bytes and clearing each buffer would satisfy the script, but would be no fix, since the owner key is as good as the phrase. A program that only makes an Ed25519 key, signs once,
clears the seed and the key, collects three times and returns its free memory still had the seed in its memory in two runs of three, with Go 1.26. The library keeps copies that no caller can reach.

Having the runtime do it was tried next, on the same small program, looking for the seed or its hash after four collections. They were left in 18 runs of 20, and as often after the goroutine had overwritten its stack.
With `GODEBUG=clobberfree=1`, which overwrites all that is freed, they were left in 15 of 20, with or without that. A program cannot set it with `//go:debug` either.

**What would work.** Either the key never enters the device, or Go's `runtime/secret` erases all that a call has touched. The second is still an experiment that a plain `go build` leaves out. The first
has the command sign, and stay until an invited device has come. That replaces three documented calls of the API, which take the phrase. Since `invite` returns at once, it also needs a second process to hold the key for ten minutes.
