# Dating a join

`evict --since` and a rescue take what a lost device has admitted since a time. In 0.4.0 they went by the date in the join. A thief with the laptop and the phrase is all of that record's signers, so a clock that was set back kept his machine in.
In the log, his machine and the owner's desktop are the same thing: a key that the laptop admitted. Only a third party's clock can tell them apart.

| Option | Verdict |
|---|---|
| Check a join's date against the records in its past | It catches the script, whose join is dated before the founding. A thief who picks a date after the last honest record passes. Not built. |
| Evict all that the lost device has ever admitted | It needs no clock. But the laptop is usually the founder, so nearly every loss would evict the desktop too. |
| The hubs' record of events, which has when each record came | It is a ring of 256 MB on each hub, is read in order, and does not follow a circle to a new keeper. |
| The keepers' last contact with the device | It merges by maximum, so it says nothing of a device that has run since. |
| **Hubs and devices note when they first held each join** | Chosen. A join is early only if a witness had it in time. |

## How it travels

An update's encoding is fixed, and a hub of 0.4.0 hangs up on a sixth field. But it passes over a contact of a device that it does not know. So an arrival is a contact under the join's id. It is stored, handed over and refilled with no new code.

It is kept out of the digest, or an upgraded hub would never agree with one that is not. So two keepers can differ, and whoever decides asks all of them and takes the earliest. A time that is too late only makes a suspect.

Of the joins that an earlier release stored, a hub knows only that they had come by the circle's last record, and a device that they had by its log's last write. That is [marked as a bound](bugs/upgrade-dates-old-joins-anew.md). A newcomer [takes its sponsor's times](bugs/new-device-evicts-an-old-member.md).

## Wrong guesses

- **One time for each device.** A key can join twice. The thief of a laptop that was evicted long ago could have admitted that key again, under its first arrival.
- **That the device's own times would do for the owner's command.** A desktop that was off for a month first hears of the honest phone after the loss. It asks its hub too.
- **That the device's own join needs a witness.** A new device first holds every join at once, its own among them, which made suspects of all that it had admitted. The joins by which it came in need none, since the owner is at it.
- **That a bound is as good as a time.** It clears a join, and cannot accuse one. Taken for a time, it made a suspect of every old member.

## Cost

An honest join that no witness had before the time of loss is evicted, after a warning. That takes a join with no hub in reach, or the loss of every hub's disk. The device joins again and keeps its files.
A hub keeps 48 bytes more for each join. A join that 0.4.0 held first still counts from its date, unless a hub's store has it as an entry of its own.
