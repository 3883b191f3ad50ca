# A hub for one person

## The problem

A circle had hubs only if its first record carried an organisation's certificate. So one person with two laptops needed `admin init`, `hub-config`, `enrol`, a new circle,
and a join for each device. They also ended up with an admin's key that could evict them. The goal was one command on a rented machine and one on a device, for circles that exist already.

## Where the choice is written

These were weighed by reading the code. Only the last was built.

| Option | Why not |
|---|---|
| A new kind of membership record | 0.2.1 refuses a record that it cannot parse, and with it all that cite it. An old device would miss every later eviction. |
| A join record for a pretended device, with the address as its name | Old devices would take it, and wrap keys for it. |
| The hub makes an organisation, and devices trust its root | The rented machine could sign later hub lists, and the policy that makes a home need the hub in order to unlock. Each use of the root would need a guard, and so would each future one. |
| The same, with the root thrown away | A device cannot check that. |
| The owner key as the root of an ordinary hub list | The root changes with the phrase, but a hub's home and register belong to one root. |
| A plain setting on each device, passed among members | A stolen laptop could drop the hub, which is what carries its eviction. |
| **A statement that the phrase signs, beside the log** | |

The hub and the client are the ordinary ones. Their list has a root that is no point of the curve, so all that a root could sign fails to verify, with no guard anywhere.
All zeros would not do: that is a point of small order, for which anyone can sign.

## Ordering choices without a log

Two devices that never meet may each be given the command, so a counter would tie. The serial number is the time in milliseconds, or one above the last that is known.
The same code typed twice gives two statements for one hub, and nothing restarts.

A thief with the phrase can sign the greatest number. So a statement under a revoked phrase yields to any under a live one, and `lockbox phrase` signs the choice again with a number no later than the clock.
A device that changes the phrase before it has heard of a hub signs nothing. Signing "no hub" there would have dropped the hub for everyone. The others keep using it, and `status` asks for `adopt` again.

The first draft passed the statement only among members. But the people who need a hub most have devices that never meet, and after a move one of those would stay with the old hub for ever.
So the hub keeps the newest statement too, and the old hub sends its devices on. It cannot forge one. Only a hub that is dead needs the command on each device.

## Strangers

The code has a secret, and the first circle to show it owns the hub. Every other hello is refused before it opens a room. So a code in a log or a shell's history is worth nothing afterwards, and the hub can print it at each start.
A code that stayed good for more circles would have served a family, at the price of being a password for the disk.

## Changing hubs in a running device

The mesh, the clearance and the invite desk each hold their hub from the start, and read it without a lock. Making that replaceable would touch some twenty places, for something that happens a few times in a circle's life.
The device closes its network and opens it again instead. That costs its sessions and any open invite, and leaves the mount alone.

A dead personal hub holds a waking device for 5 s, as an organisation's does. Giving up on it after some days was rejected: whoever can block the hub would then decide when a device stops asking for evictions.
