# The standby in the log, and the device's side of a rescue

[The rules](standby.md) were modelled first. This page has the choices that building rules 1, 3 and 5 needed, and where the plan was wrong.

## A state, and not a list of exceptions

`circle` gives a standby a state of its own, so `Members`, `Live` and the recipient digest leave it out, and none of their callers changed. What had to change is each place that counts *records or devices*:

| Place | What a standby would have done |
|---|---|
| `catchup`: nothing can have been synced before a second device had it | The second device would doubt its first fill. |
| `catchup.loneForks` | A circle of one would not count as alone, so a fork after a rollback would go unseen. |
| Drafts of a home that has always been alone | They would be set aside as a thief's. |
| The notice of an eviction, and "has not heard of an eviction" | `standby off` would raise both. |

An evicted standby is `evicted`, like a device, so `Device.Standby` says what it was, and `Log.Machines` leaves it out in every state.
A standby counts towards the 32 members, except for the join that it sponsors. Otherwise a full circle could not be rescued, since the evictions follow the join.

**The twin.** A schedule is run with and without a standby, and the digests of every frame and write must be equal. At first 18 of 360 differed, even with the logs' length left out of the digest.
The guess was that faults strike by the byte, so that a longer log moves them. The other twin now has a record of the same size that changes nothing, a founder's second join, and all 360 are equal.

## Where the secrets are

| Option for making a standby | |
|---|---|
| The signer process calls the keepers, so that the device never has the share. | It would need the device's network: its proxy, and a test's or the lab's fake one. Not built. |
| The standby's key is the TLS key, as a device's is when it reserves. | The key would enter the device, where Go cannot erase it. |
| **The device draws the share, and calls under its own key. The signer derives the keys, and signs the ticket and the join.** | The share is in the device's memory until a lock or a restart overwrites it. Alone it is what any two keepers have. |

The keys come from the owner key's seed, and not from the phrase's secret, which the signer does not keep. A rescue runs in the command's own process, as `init` does.

A machine's approval names its key. With a new key for each run, a mistyped device name would cost a second call to the helpdesk, so the signing seed is kept in `identity/asking`.
The encryption and disk keys are new each time, since under the hub policy those must never be on the disk unguarded. The join leaves the machine only once the home is written.

## An empty machine must not say that the folder is empty

A newcomer is filled once every member has answered, and a lone one at once. Three rules were tried for a rescued one:

| Rule | Fault |
|---|---|
| It is not filled by being alone. | Two rescued machines answer each other, and both are filled. So is one that it invites, which then fills it. |
| It needs a member that is itself filled, and so does each device whose sponsors lead back to a standby. | The simulator found, in 3 of 3,000 schedules, a founder that had returned by way of a rescued device. All its invitees then counted as rescued. |
| **The same, by each sponsor's join at the time.** | |

This needs no stored flag: the root record already says that a store is new. Its user can end the wait with `rescue --empty`, and the device is then like one that has been offline.

## Release 0.3.1

The plan had a new name in the hello. None is needed, since no release has `0.4` without knowing of standbys.
`standby on` needs each member's word that it is later, in a session or by a note, and so also refuses for one that is off and has not been heard since its upgrade.
An old newcomer cannot be given a new sentence. The offer's trick for 0.2.1, a record that does not parse, would have it blame the sponsor, so it gets the refusal that says to read the sponsor's log, and that has the reason.

## What the rules promised too much of

- **Only a standby's join has a date that a thief cannot choose.** The model knew when each key was admitted. The keepers date a share, but their dossier has no time for a record.
  So a device whose join is backdated does not go with the lost one. It stays in the list of members, where its sponsor is named, and a person must notice it.
- **With no hub in reach, `evict` goes by the log's date for a standby too.** Evicting each one that the lost device had ever made would take the honest one, and in time its inventories.
- **A standby of an earlier phrase is evicted by `standby on`, `standby off` and `phrase`,** and not by every command that has the phrase. It serves nobody meanwhile, and `status` says so.
- **A new phrase does not wait for the hubs.** It evicts the standbys in the same write, and makes the next one afterwards. If that fails, the circle has none, and the command says so.
- **A machine that has no folder yet cannot know whether it has ignore rules.** It first took there to be none, which [sent secrets](bugs/rules-that-cannot-be-read-were-guessed.md). Its saves now wait.
- **A member that is put back to 0.3.1 wraps its store for the standby.** After its upgrade those wraps stay until the log next changes.
