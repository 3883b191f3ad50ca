# A starting device did not wait for members that its hub listed

**Found by** the tester of connections.

**Symptom.** With 200 ms to the hub, `sync` succeeded with no session, and reads were old.

**Cause.** The deadlines were fixed, and a relayed session takes nine round trips. `sync` did not even wait as long as a read.

**Fix.** A listed member is waited for until it connects or the hub drops it, for 10 s at most. `sync` waits as a read does, and no command gives up for want of members meanwhile.

**Cost.** A listed member that is frozen holds up a start for 10 s. `sync` just after a start with nobody in reach takes 3.5 s, where it took 1.5 s.

**Test.** `TestStartWaitsForAMemberThatIsOnItsWay`, `TestSyncWaitsToBeDialledAsAReadDoes`.
