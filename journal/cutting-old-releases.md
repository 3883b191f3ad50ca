# Cutting off 0.3.0, and the hubs of 0.2.1

**The problem.** A device of 0.3.0 changes units by older rules. It writes no seals, drops hard links from a side that it copies, and can leave a side of a conflict without a file.
Each round had added a rule to live beside it. The blunt rule is to exchange only logs with it, as with 0.2.1. A fleet on 0.3.1 must still be able to upgrade one device at a time.

## The wrong guess

The prototype added a word to the hello, and called any device without it outdated. That cuts off 0.3.1 too. Between the two releases nothing changed in `replica/protocol`, `link` or the mesh's greeting:
**they send the same hello and the same frames.** It went unseen because the prototype was tried only against 0.3.0.

## Options

| Option | Verdict |
|---|---|
| Cut off both | No one-at-a-time upgrade from the current release. Each device that lags has no second copy meanwhile, which risks more than the bugs do. |
| Probe for a behaviour that differs | A guess, and it rests on one of the old bugs. |
| Cut off a peer once it sends a unit's change with no seal | An upgraded device sends its own earlier changes, and carries other members'. |
| **Take the hub's word** | Chosen. Every device already reports its version there, and the keepers share that. |

A hub refuses its depot to a device whose last report is before 0.3.1, and ends a conversation that began before the report. It names such members to the others before it welcomes them, which needed version 5 of the hub protocol.
A device that speaks version 5, or whose hello has the new word, is believed over the report, so an upgrade takes effect at once. The refusal is *denied*, since *unavailable* would tell the device that its deposits are gone.

## What the cut does not do

- With no hub, nothing can tell the two releases apart, and they sync. The hub's word is not stored, so the same goes for a start with every hub out of reach.
- What 0.3.0 wrote still arrives: from its home once that is upgraded, from earlier parcels, and through a member of 0.3.1. So the rules that read such versions stay, and the cut frees no code in `folder`.
- A device of 0.3.0 says that it must be upgraded only in its log, and only when it meets an upgraded member. A hub has no message that it would show, short of a refusal that would also stop evictions. Admins see it in `admin devices`.

## Hubs and admins of 0.2.1

One check, `Conn.TooOldFor`, replaces some fifty branches. Hubs and admins speak the first three versions only with devices, which must go on hearing of evictions and unlocking.
An old hub that still runs now counts as down. The invite's `NewDraft` stays: refusing old newcomers by protocol name would refuse those of 0.3.1 too.
