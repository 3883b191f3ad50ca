# A repeated join was told that its code had been used

**Found by** `TestTheSameCodeFinishesAJoinWhoseNetworkFailed`, which failed once on an overloaded machine. A model traced it.

**How it showed.** Under the hub policy, the network failed after the sponsor had admitted a newcomer. The same command, run again at once, said that the code had been used.

**Cause.** The first try's keys are sealed by a share, which the hubs release only once their log has that device. If the sponsor had yet to tell them, the repeat offered new keys, for which the code was spent.

**Fix.** If the code is used and the home has such keys, `join` asks the hubs for them for up to 30 s, and then offers those. Waiting before the first offer would have delayed every repeat of a try that was never admitted.

**Cost.** In a home with an unfinished join, a code that someone else has used is refused 30 s later.

**Test.** `TestTheSameCodeFinishesAJoinOfWhichTheHubsHearLate`.
