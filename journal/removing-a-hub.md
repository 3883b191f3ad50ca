# When a hub may be removed

**Problem.** `admin hubs remove` let the last copy of a deposit go in three ways. It took a hub 80 ms away for a stopped one, counted the copy of a keeper that had died since, and passed over a hub that missed its packs. Each time it went on for want of a reason to stop.

| Option | Result |
|---|---|
| Refuse unless every keeper answers | Not built. A dead hub could never be replaced. |
| Compare every parcel with each keeper | Not built. It needs a new message, and a visit already is that comparison. |
| Count no silent keeper, and call a damaged book a last copy | Passes the three scripts. It still believes a word of any age, lets two hubs that leave together vouch for each other, and never ends on a hub whose books change faster than a visit takes. |
| **That, with each keeper asked again once the drain has begun** | Chosen. |

- The first question of a removal forgets what each keeper has taken, so every circle is visited afresh. It also fixes each book's seq. Later changes come from other keepers, which have them, so a busy hub gets done. If any hub falls silent, the seqs are fixed again.
- A hub that is draining declines other keepers' visits as a full one does. That needs no new field, and the old rule ("each keeper that can take it") did not cover the case: with the third keeper off, each of two leaving hubs counted the other.
- The admin waits for each hub whose connection is up, for a minute, or until it says that its disk hangs. The minute starts again whenever fewer circles are left.
- Each hub says which others it hears. One that only the admin cannot reach is refused, and `--without` gives it up on purpose.
- Only hubs that are to leave are asked about last copies. Before, every change of the list had every hub wait up to 1.5 s for that.

**Cost.** A removal visits each of the hub's circles at both other keepers. A hub that misses bytes cannot be removed while it runs, for up to a week, without `--without`.
