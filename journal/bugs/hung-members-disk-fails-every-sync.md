# Hung members disk fails every sync

**Open.** Found by a model testing 0.3.0 and its fixes. A member whose disk hangs can make `sync` fail on another device, without being named.

**Harm.** while one member's disk hangs, `sync` on the device that was sending to it exits 3 after 30 s, though every change is on two other members. It does not name that member, which `devices` calls online. A member that is wholly frozen is passed over and named.

**Cause (read, not confirmed).** replica/barrier.go `fetched` needs `peers.answered` from every online session. The member's link goes on beating while the reader of that flow is stuck in a write, so it stays online and never answers.

**How often.** 5 of 5. Controls pass, 2 of 2.

**Test.** [Its script](../../test/known/testdata/hung-members-disk-fails-every-sync.py) is expected to fail.
