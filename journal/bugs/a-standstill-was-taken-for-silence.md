# A standstill was taken for silence

**Found by** a model testing this release before it was cut. 0.4.0 has both faults.

- A device that got SIGSTOP for 5.5 s, just after it had met an evicted laptop, sent that its new file. All three hubs were up, and had the eviction.
- One that was stopped for 6 s as it started said that a deposited file did not exist. So did one that ran for 20 ms in each second.

**Cause.** The waits for a hub, a depot and the other members ran on while the process did not. Only a gap of 8 s counted as a sleep, and began them again.

**Fix.** While one of those waits runs, the device looks at the clock four times a second, and a gap of over half a second counts as one look. That covers the hold, the depot's part in it, the wait after a short pause,
the asking of members in a circle with no hub, and the start. Dials that run out just as the process goes on prove nothing.

To give the network its whole time again after each gap would be simpler. But a starved laptop with no network would then never open a file.

**Cost.** Four wake-ups a second until a member or a depot has answered, for 15 s at most. A device that runs once a second waits four times as long for a hub that is down.

**Tests.** `TestAStandstillDoesNotUseUpTheWaitForAHub` in `clearance`. `TestAStartDoesNotTakeItsOwnStandstillForSilence`, `TestAStarvedStartWithNoNetworkEnds` and `TestAStandstillDoesNotUseUpTheTimeToAskTheMembers` in `replica`.
