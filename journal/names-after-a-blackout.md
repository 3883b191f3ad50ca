# Taking a device's name after the hubs have lost their logs

## The problem

A member that has not connected since the loss may have admitted a second `laptop`, which only the lost disks knew of. So a name was
[refused until every other member had connected](bugs/stale-member-lets-restored-hub-evict-wrong-laptop.md). Two devices that are lost together never do, and
`evict-in-a-blackout.json` left 156 of 240 evictions undone.

## Options

A command that names one device sees the same in that workload as in the bug: one member heard, and two silent. So the way out needs new evidence, or both orders at once.

| Option | Why not |
|---|---|
| Trust a member that was connected until the hubs fell | It cannot tell their fall from the loss of its own network. |
| Trust one that heard from the silent device shortly before the new disks began | A guess from timing, which fails in a longer blackout. |
| Admit no namesake | It is a proof only once every member runs that release, and people do name a new laptop like the old. |
| Remember a refused name, and count it when the other is named | The first may have been a slip that is never repeated. Its device then stays, with whatever it admitted. |
| Remember it, and carry it out with the second | That evicts the slip. |
| Have the lab give ids | It mends no list and no ticket. |

## The decision

A name is taken if every other silent member is being evicted with it: in the same list, or by a call to the same process that is still under way. Such a call waits 3 s for the others.
A preview does not count, and a row whose partner turns bad turns bad too. The refusal says what else would have to go.

An eviction holds out all that its device admitted unseen. So once the silent ones are out, no device that the name could mean is a member. The result is one that could be had already,
by evicting one by its id and then the other by name. The workload passes with all 240 evictions.

## Left

This shares the hole that a single name has always had. If a silent device that goes has itself admitted a namesake, and that is the lost one, the namesake is held and the older device is evicted too.
Nothing in reach can show that, and the preview warns of it. It is [an open bug](../test/known/testdata/eviction-by-name-after-lost-disks-hits-older-namesake.py): refusing the name whenever any member is silent would end it, and undo the workload. Two separate commands do not meet: they need a list, or one id.
