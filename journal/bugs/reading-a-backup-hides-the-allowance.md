# Reading a backup hides the allowance

**Open.** Found by a model testing 0.3.0 and its fixes. After a backup of a home is read, admins no longer see that device's offline allowance.

**Harm.** Small. `admin devices` shows `no` with no `offline_until`, and `admin locks` does not mention the allowance, though it still works. The device is still listed as unsealed.

**Cause (by reading).** `hub/shares.go unlock` sets `Account.Offline = 0` for any unlock that states no allowance, even a copy's.

**How often.** Every run. Plain use (`export` of a backup).

**Test.** [Its script](../../test/known/testdata/reading-a-backup-hides-the-allowance.py) is expected to fail.
