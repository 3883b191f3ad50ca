# Reports between devices that never meet

A laptop has to learn that its save is synced, and has to know what to deposit, from a desktop that it never meets. [The model](depot-model.md) fixed when such a report may count.
This page is about how reports travel, and where they are kept. The options were weighed on paper, apart from the faults at the end.

## How they travel

| Option | Why not |
|---|---|
| A whole report in each parcel | A frontier grows with every run, so a save of 100 bytes would carry kilobytes. |
| A report for each member that is owed one, released like a parcel | It needs rules against piling up for a device in a drawer, against two devices answering each other for ever, and for a restored disk that has forgotten the nonce. |
| **One note for each member, which replaces its last and is never released** | Chosen. Whoever starts, with whatever disk, finds every member's latest report and nonce. A note is written only if it would differ, so idle devices send nothing. |

A parcel's label adds its own versions to the last note, so saving needs no note. Two devices that meet give each other a nonce in the flow. Otherwise nothing that they deposit just after parting would count.

Several runs of a device may quote one nonce while the reader sleeps. Renewing it at the first would throw away the rest, so the labels that are collected together are judged together.

## Where they are kept

The statements that caches carry stay out of the book, and each user of them asks separately. Here that would have been every receipt, count and verdict.
So these reports go into the book, and the part that rests on them alone is taken out again for the two that must not rely on it: `leave`, and a cache's choice of what to fetch. Only the nonce is shared with the statements.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| A note can wait 30 s if nobody is waiting for it. | Three devices synced directly and slept. The fourth woke, believed their old notes, and deposited the file again for them. | A member's receipt for a parcel also says what it has, and a note follows a direct save after about a second. |
| A note that does not count still says what need not be deposited. | A laptop was killed before it had saved its nonce. Its save was then neither synced nor deposited again, in 7 runs of 15. | What has one known copy is due whatever such a note says. |
| A restored disk that is given its own versions must refill, as when a peer gives them. | No depot fills a store, so it would have refused to work until it met a member. | It goes on, like a device that has slept since the backup. |
| A cache releases what it does not mean to fetch. | The parcel went, and the cache could not read the newest file. | It waits a week. |
