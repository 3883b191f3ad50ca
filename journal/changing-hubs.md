# Changing hubs safely

**Problem.** Every answer about a share rests on overlap: two of three keepers see each unlock and each eviction, so any two include a witness. A change of the list breaks that overlap, and seven scripts showed it.
Only the chosen options were built.

## What the hubs knew

| Option | Verdict |
|---|---|
| The admin carries accounts to the new keepers | It cannot help when the hub that goes is dead, which is the usual reason to remove one. |
| The admin compares each hub's word with the dates of the lists | The listing of the fleet has no dates, and those would be of different clocks. |
| Each hub starts its own account again after a gap | Chosen. It goes by the lists' serials in the register, so it works for a hub that was down throughout. Audits of any age are judged as before. |

An entry from before this has no serial, and is checked against all lists, so hubs that already have such a gap heal. The cost is `unknown` for some sleeping devices until they run.
The first design looked only for lists in which the hub was no keeper. That missed going from two hubs to one, where the last was a keeper throughout, and the other could unlock alone.

## Removing a hub

A fresh ping would show the link, but not that the others have fetched everything, nor that the hub at its other end stays. So the leaving hub offers each circle with `Handover`, and the admin checks who confirmed.

## Adding a hub

A new hub is a keeper before it runs, and nothing can tell a hub that has not started from one that is cut off and has accepted an eviction. The full cure is a list in which a hub is present but keeps nothing until it has met the others.
Devices of 0.3.0 would pick other keepers from such a list, so it needs a new format. Until then the admin's command refuses the unsafe orders, and `--without` gives up a dead hub.
Without that flag, two hubs that are both gone could be neither removed nor joined by a third.

## Two keepers that cannot reach each other

Two sound pieces would seem to prove that no eviction was accepted, so that each keeper could give its own unasked. But a hub that is cut off may have lost its place without knowing, and with one keeper that missed the eviction it would open the device.

So the two must show each other that they have the same list, and the home carries that. A signed word with no nonce would take one round less, but a thief could collect such words, unrecorded, before a change of hubs and use them after it.
A date in the word would rest on two clocks. With nonces it takes three rounds.

## A hub that is removed while out of reach

It erases nothing, and nobody can make it. What matters is that its pieces stop opening the laptop.

| Option | Verdict |
|---|---|
| Refuse the removal without `--without` | A dead hub is the usual reason to remove one, so everyone would give the flag. |
| Every device renews its keys after any such removal | One piece is useless alone, and a renewal remounts the folder of the whole fleet. |
| Renew once such hubs could unlock together | Chosen. The notice of the removal says who did not answer, and the keepers that stay break the seal. |
