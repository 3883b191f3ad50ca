# When to say "safe"

## The problem

`status` answered "is it safe to close the lid?" from one number, the count of unsynced files. Using it showed five ways
to have a wrong answer with a right number. The choices below were reasoned out and tested, and no rival was built.

| Case | It said | It lacked |
|---|---|---|
| An eviction with nobody in reach | Safe, and the others then synced with the thief | Who else has the record |
| The second copy is on a device that is gone | Safe, and "last heard from one never" | Contacts that outlive a restart |
| A member's disk is full | Copying now | Any word from that member |
| A program holds a file open | "Nothing is wrong", in `doctor` | The mount's count |
| 513 joins and evictions | Nothing, while two connected members had stopped syncing | Any notice of a refused log |

The command line and the page each had their own copy of the rule, and `doctor` had none. Now the device makes one
verdict, with its problems as sentences, and all three show it.

## Remembering who knows

Keeping contacts in memory would turn every restart into "not safe" until someone connects, and people learn to ignore
a warning that is usually false. So `contacts` records the heads that each member or hub has acknowledged. Losing the
file only makes the verdict more cautious. The evicted device's own acknowledgement does not count.

An offline holder is still a copy, or no two-device user would see "safe" with the desktop off. The verdict names it and
its last contact, and turns to "Not sure" after seven days. That figure is a judgement: longer than a weekend, and shorter
than a holiday.

## A member's full disk

A further field in the hello would make released devices hang up. They skip an invalid record, so the flag travels as one.

## The long log

Members decline a log in which live members have signed over 1,024 records, as a flood. The sponsor had no such check on
itself, so honest use walked into it. Raising the limit only moves the fault, and dropping it lets a thief with the
phrase grow every log without bound. The sponsor now stops at 896, which leaves room to evict everyone and for joins made
apart.

Two more faults lay behind it. Past the limit, two members that evicted one device apart each declined the other's
record as needless, and stayed in different epochs. And the disk's reserve was sized by the index alone, while a long
log is over 1 MB, so a full disk could have blocked an eviction.

## Two devices of one name

A name shared by a member and a removed device used to mean the member, which suits `evict`. For `restore --device` it
undid the replacement laptop's work. Preferring the evicted one there would be a second guess, wrong after a second
theft. So no command guesses, and the error lists ids with their states and dates.

## A device that has stopped

With Windows' rule that an open file cannot be deleted, the first rewrap stopped the device, and `evict --wait` still
succeeded: a stopped replica has no peers and no work left, which is what success looks like. Waits now check for that.
The store closes a file before deleting it, and the simulator's disk enforces the rule on every seed. Nothing has been
run on Windows itself.
