# Policy end locks backups

**Open.** Found by a model testing 0.3.0 and its fixes. After `policy --unlock local`, a backup from the time of the hub policy needs `restore-shares` and the owner phrase.

**Harm.** Every backup from the time of the policy stops opening, with no warning. No loss: a try, `restore-shares` and the owner phrase open it, while the root key and the hubs remain.

**Cause (by reading).** `device/policy.go obey` calls `Withdraw` ("A piece that stays opens nothing", but it opens the backups), and `hub/shares.go entrust` erases every generation.

**How often.** Every run. Plain use.

**Test.** [Its script](../../test/known/testdata/policy-end-locks-backups.py) is expected to fail.
