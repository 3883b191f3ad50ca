# A quick and steady CI

## The problem

`.ci/run` took 22 to 50 minutes on 32 cores, and two of four submissions failed it. Its stages ran in turn. Most tests of the long packages are serial:
432 of 566 in `replica`. Under the race detector a fake clock leaves a process one processor, so the hub's 200 tests shared one. A hung test showed after an hour.
A known bug that stopped showing failed the run.

The goal was 12 minutes on 32 idle cores, which is 384 minutes of CPU. **The idle time was not measured.** All figures here are from a machine
with a load of 60 to 360, so seconds of CPU mean something, and seconds on the clock do not.

## Sharding

| Option | Verdict |
|---|---|
| `t.Parallel` everywhere | Not tried. It does nothing for a fake clock, and some mount tests must have their process to themselves. |
| gotestsum's own tools | They divide packages among machines, and not a package's tests. It still prints the results. |
| A fixed number of shards for each package | Not tried. The numbers go stale, and one slow test holds up those behind it. |
| A runner that builds and queues everything | Not tried. It would have to repeat the flags and the building of `go test`. |
| `go test -exec`, with a process for each test | Chosen: `test/apart`, about 250 lines. It replaced the loops that `foldersim` and libfuse had of their own. |

A process for each test also gives a deadline that names the test, a process group to end with it, and the test's CPU time.
The binary lists its tests, fuzz tests and examples, and one that prints no verdict fails. What is lost is a race between two tests of one package.
The detector's second of sleep at exit was kept, so that a goroutine that outlives its test can still be caught.

Tests differ: most in-process ones fill a core, and some on real processes mostly wait. So there is a slot for each core, and up to two more while a core is idle.
The busy machine never had an idle core, so **the extra slots have hardly been used.** If the idle run proves unsteady, lower the 3 in `takeSlot` first.

One mistake: the first version closed a package with a plain `PASS`. If its last test was parallel, `go test -json` gave that verdict to the test, and the package had none.
The line needs the same framing byte as the others.

The deadline is 15 minutes, and an hour on two cores. Eight was proposed, but `foldersim`'s `TestUnits` took 782 s at a load of 300.
A process that makes a session of its own escapes the group. The mount's scripts do, and now die with the test. The product's detached errands, and
the launcher test's stand-in for systemd, are still left to the test's own clean-up.

## Where the CPU goes

One whole run, from a fresh clone of e7ac5f13, took 30 minutes on about 11 cores' share of the machine, and 328 minutes of CPU.
On 32 cores that is at least 10.3 minutes, so the goal has little slack. The old script was not timed beside it.

| Stage | Minutes of CPU |
|---|---|
| Tests with the race detector | 234 |
| libfuse | 22 |
| Tests without it | 16 |
| Wine | 16 |
| Lint and vet | 15 |
| Other platforms | 14 |
| The mount with the race detector | 7 |
| Known bugs | 5 |

The mount's tests take 78 in their three stages, `foldersim` and `e2e` 23 each, and `replica` 18. No test takes over 214 s of CPU.
The longest on the clock is `TestUnits`: 210 s of CPU on one processor. `test/apart/slow.txt` has the rest.

- **The simulator under the race detector** was the one great waste. `TestFixedSeeds` took 617 s of CPU, and `TestScenes` was stopped after 1,293 s.
  Without it they take 97 and 199 s. A run has one thread. The pool that plays several runs at once is no longer checked by the detector.
- `test/paths`, the models and each package of `rules` that starts no goroutine go without it too. `.ci/run` looks for goroutines in `rules` each time.
- **Argon2** is 30% of three mount tests that were profiled. It stays, because a cheaper one would mean testing another program than the one that is shipped.
- **Fewer threads** (`GOMAXPROCS` of 4 and not 32) saved 7% of the CPU of three mount tests and 1% of some of the replica's, in two runs each. The guess had been a quarter. Not taken.
- **Old releases** were compiled anew in each checkout, since their temporary path was in the cache's key. With `-trimpath` they are only linked.
- A fresh clone compiles today's code once for each platform and set of flags, and lints with an empty cache. `-trimpath` for all of that was not tried.

## Races on the mount

Tests on real processes ran a `lockbox` without the detector. `.ci/races` runs eight mount tests against one that has it, and fails on any report,
even from a device that the test then kills. Two runs found no race. The other 470 have not run that way: give `.ci/races` a longer list to do so.

## At 0.4.0

With 10,371 tests, a run from a fresh clone of d370684e took 10.7 minutes on 32 cores, with the tools installed and Go's cache partly filled. That meets the goal of 12. **On a new machine it is missed:** 10ed7979 took 15.5 minutes there. The tests under the race detector are three quarters of the CPU, and the last stage to end.
What is left to cut is the detector on the mount's and the end-to-end tests, whose own processes do not have it, or Argon2. Both would test less, so neither was taken.
