# A rescue, as its user and the helpdesk meet it

[The rules](standby.md) say what a standby may do. This page has the choices in the commands and the pages.

## A standby is in no list of devices

The log has it as a key like any other, and `admin devices` first showed it. But programs count those rows, lists of lost devices are made from them, and evicting a lone user's standby ends their circle.
So it is left out of devices, of the evictions that have ended, and of the counts in an offboarding. The feed calls it `standby.add`, so that a count of joins is still one of devices.
Only a request for a second admin finds it by id. In a listing of the whole fleet an evicted standby is known only by its name, which a thief can give a device. That hides nothing that is still to be evicted.

## The page runs the rescue twice

A request lives only while its machine is connected, so the errand's process must outlast the form that started it. The list of devices comes only after the approval.

| Option | Cost |
|---|---|
| One process, which is sent the answers | It holds the standby's keys for as long as the user thinks, and the errand needs a second direction. |
| **The first process ends with the list, and a second has the answers** | One more round with the keepers. It rests on what a crash needs anyway: the same key, code and approval. |

The waiting process repeats its state every 2 s, and ends when nobody reads it. Otherwise a page that was killed left a request, and the phrase, in a process with no end.

## No default for the time of the loss

"Now" would take a thief's changes, and "nothing" would leave someone with one device with no files. A terminal and the page ask, and take no empty answer.
A script that gives no time gets a member that has taken nothing from that device, and is told how to run it again.

## The audit

An approval is signed, so it has a row with evidence. A release is only a keeper's word, so it is in the feed, and the audit has the join that followed.
A new kind of row was the first plan. But 0.3.1 sorts rows by kind before it reads the format, and would have called the report false. With an old kind and a new state it says that the report is newer.
An organisation that has never had the policy still writes format 6.

## What turning it on by default changed

Of the tests with an organisation, and 108 scripts, these noticed:

| What | Why | Done |
|---|---|---|
| Adding a second hub before the first had started was refused. | Standbys' shares were guarded as unlock shares are. | Undone. A standby's locks nobody out, and `restore-shares` remakes it. |
| Circles with a device of 0.3.1 stopped syncing. | By design: that release would wait for the standby. | Such an organisation turns the policy off, and so do those tests. |
| A circle that was founded and never started is known to the hubs. | `init` is the only moment with the phrase, so it lodges the share. | Undone. Each home that was thrown away after `init` stayed a member, took one of its user's circles and made the device's name ambiguous. The piece is now only reserved until the first start, before which the hubs have no file to give. |
| Someone whose last device was evicted could not sign on afresh. | Rule 4 | They are sent to a rescue, or to have the standby evicted. |
| A file that was too large for the depot's quota opened at the desktop, whole. | The inventory had its chunks, and a member fetches by id. | Kept. |
