# A short timeout failed a move on a far cache

**Found by** the tester of the fixes to `verify`. It came from [the bound on the fetch before a change](move-on-cache-ignores-timeout.md).

**Symptom.** On a cache 630 ms and 2 Mbit/s from two live members, `mv f g --wait saved` with `--timeout 0` or `1s` failed with "no member in reach has it": 4 of 8 moves. At 250 kbit/s with a queue of 2 s,
`--timeout 1s` failed 10 s and 31 s into the fetch.

**Cause.** The bound's floor of 1 s is under two round trips there, and its error wrapped `ErrNotHere`, whose text was then untrue.

**Fix.** The bound is undone. A higher floor would only move the fault to a slower link.

**Cost.** The timeout was late again, until [a bound on the links' silence](move-on-cache-ignores-timeout.md) took its place.

**Test.** None in Go, since the mechanism is gone. The tester's script no longer shows it.
