# Keys in free blocks, and what an admin is told

## The problem

Under the hub policy a home's keys were first written under the local secret alone, and replaced by a guarded file once the device had run. On ext4 the first
file stays in a free block. Searching a raw disk for `LBXSEAL` and putting the find back exported the whole folder of a locked, evicted laptop, with files
written long after the policy. The share was derived from the same keys, so guarding them again could not help.

The same held in four more places, found by asking when else a key or the share touches the disk: `identity/joining`, an offline allowance that has ended, a policy
that was off for a while, and `join --keep-key` after a release. `TestNoKeyThatWorksWasEverOnTheDiskWithoutTheShare` keeps every file that was ever under
`identity/`, derives all that it can from them, and tries each key on the final home.

## New keys without the owner

Only the chosen options were built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Overwrite the old file before replacing it | Does nothing on a copy-on-write file system or an SSD, or for files that are gone already. |
| Evict and join again | The only way to change the keys in the log, but it needs the phrase: 180,000 devices, by hand. |
| A log record by which a device replaces its own key | A thief could sign one, and old devices must still read the log. |
| A second key that only the disk uses | Chosen. A device stores only wraps that it made, and nobody else opens its own. So that encapsulation can be to any key, and no peer, hub or log changes. |

The keys in the log stay exposed on a home that took up the policy late. They let a thief pose as the device until the eviction, which the same thief could
do by unlocking. So a contact with a hub now counts as an unlock too. Old segments in free blocks are the other remnant: only encrypting all content
again would help, and that changes every version's id. Admins are told the date before which this applies.

**Restart, or change keys while running?** The shelf, the index, the ignored files and the mount's drafts each hold a key, so doing it live means four
rotations under load. Doing it at the next lock leaves a laptop whose battery dies unsealed, and has five seconds. At a start it is one pass over closed files. A restart
took 33 ms on a tiny folder, from the log's times, and the API socket queues calls meanwhile. It costs what each sleep costs under this policy: programs open their files again.

**A wrong guess: that the index could simply be rebuilt**, being a cache. Trying it on a device with `--cache-size` and its peers off gave "8 files only on this device"
for 1, and called a dropped file damaged. The index is now merged into one run under the new key, and is rebuilt only if the disk has no room for that.

**The share must rotate too**, since the old key gives the old share, which would open the new file. Three keepers cannot change over atomically, so both generations are on
the disk until two have the new piece, and an unlock takes whichever fits. With all three up, two always agree. A keeper that was down is found by comparing generations.

**A newcomer cannot deposit before it is a member, nor be a member before its keys are durable**, if a crash is to cost nothing. We let the crash cost something: under the
policy the keys stay in memory from signing to deposit, and a kill in that moment leaves a member that never ran, to be evicted. The keepers are asked before signing, so their
being down leaves none. Hubs that take deposits from strangers would be open to anyone.

## Saying whether it is sealed

| Source | Verdict |
|---|---|
| The device's report of its condition | It lags 6 s, so taking an allowance and closing the lid would leave "sealed". |
| The signed accounts, for the whole fleet | 540,000 signatures for one listing. They serve for one user. |
| Two numbers in each keeper's account, listed unsigned | Chosen. An allowance is on two keepers' disks before the share leaves. They are generations, so no clocks are compared. |

Listing 20,000 devices with their seals took 1.0 s and 1.4 s of the three hubs' CPU, in one run of `BenchmarkUnlock` on a busy machine. It reads one file for each, so it should grow in step.

All the sentences are in `admin/wording.go`. These were false in some state:

| Sentence | False when |
|---|---|
| "It keeps the files that it has" | It follows the policy. |
| "Sealed" | It has had an allowance, runs 0.1.1, its eviction is pending, or a release is waiting or used. |
| A green "It has not been unlocked since" | The thief unlocked it and locked it again. The page does not know the time of loss, so it now has no green. |
| "Unknown" | It has been online all along. |
| "No" | The time is in the future, or the share has been on the disk. |
| "Removed before they heard of it" | Two devices are evicted together: each hears, and neither may confirm. |
| Exit status 3 | Nothing was signed, or the absent hubs could hide a whole circle from `offboard`. |
| "`lockbox export` still reads them", on leaving | The policy is on. |

## Zeroing memory

`execve` frees the old image without clearing it.

| Option | Verdict |
|---|---|
| Zero the keys that we can name, or search memory for them | Leaves AES key schedules, expanded ML-KEM keys and plaintext. The index's schedule alone opens everything. |
| Zero the heap from inside, and then `execve` | The runtime's other threads are still reading it. |
| A child that shares the memory and outlives the `execve` | Chosen. The new image zeroes each page in use through `/proc`. Go cannot make such a child, so it takes 20 instructions for each architecture. Those for arm64 have been assembled and vetted, but not run. |

## Locking against the other features

Each pair was tried by the commands, on real processes with three hubs.

| With | Outcome |
|---|---|
| Upgrading from 0.1.1 | Old devices and admins work with new hubs, and an old audit passes. The device is listed as not sealed until it renews, and its first key file then opens nothing. |
| A locked daemon of 0.1.1, and new commands | `unlock` says to restart. `lock` works, since a screen locker must not fail. |
| Leaving | It seals the home, and **neither `leave` nor `status` said so**. Fixed. |
| Joining again after a release | Files and ignored files are kept, and the new device is sealed from the start. |
| A new circle | **It left the policy unseen.** Fixed: outside the organisation it needs a release, and inside it leaves the old circle. |
| A cache, history, and peers that are off | **The rebuilt index gave wrong answers**, as above. Fixed. |
| A file open on the mount | The renewal saves it. |
| Ignored files | They move to the new key. |
| A full disk | Lock and unlock work. A renewal waits for 8 kB, and **said nothing**: `status` now does. An allowance fails, and **the hubs could have counted it for good**: the device now renews when they say so. |
| An allowance that runs out while it runs | **It stayed unsealed for up to ten minutes.** Fixed. |
| Two keepers down | `join` is refused before anything is signed. |
| One keeper down for a renewal, and another down later | The unlock fails unless the device has run in between. `admin restore-shares` repairs it, and the error **now says so**. |
| A lost `store/` | It unlocks and refills. |
