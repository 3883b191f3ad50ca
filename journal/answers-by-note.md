# Answers by note, and the holders of a forgotten save

Two of 11,250 schedules failed on 1cad4e2e, after [the depot went into the simulator](depot-simulated.md).

## A doubt that only a meeting ended

Seed 7800000352: a power cut during a device's first save leaves no pack, which looks like an erasure. That doubt ends on every member's answer, and parcels carried none.

| Option | Verdict |
|---|---|
| Record that the store has never had a pack | It mends the first save only. A real erasure would still wait for a meeting. |
| Take a member's note for its answer | A note may be older than a copy that the member has made. |
| Notes carry the questions, as flows do | Chosen. A question's serial already makes its answers fresh. |

A flow's answers are taken once the peer has sent all that it has. A note cannot say that of envelopes, so its answers wait until the reader wants none. Its questions are taken at once, or two devices that each lack something would wait for each other.

The new scene `lossy-shifts` failed 3 of its first 391 takes.

| Take | Cause | Now |
|---|---|---|
| 285 | The fix itself. While a commit was awaited, each review said "tell the peers". That now stirred the depot's session, which reviewed again, with no pause if the device was about to sleep. | It is said once, when the wait ends. |
| 97 | A member had asked for a content whole, and a guess said that it had it. So the content was due, went as a difference, and was due again: a parcel for each round trip. | Any absent member's request counts. |
| 165 | See below. | Open. |

## A holder that held nothing

Seed 7800009390: a checkpoint removed a replaced save, and its receipt then named each member that had the checkpoint's headers. One had neither the successor's bytes nor a durable mark.

The first idea was to require the checkpoint of that member. That still names a member without the bytes. So a receipt also remembers its file, and the member must hold an edit of that, if one is left.
A member that holds all that the checkpoint vouches for needs neither, so a receipt does not wait for one that has gone to sleep up to date.

## Fresh schedules

With both fixes, and before those for takes 97 and 285, 3 of 26,000 failed. With all four, 18,000 more passed, and those three still fail.

- 9200022108: a parcel stays for good. It is a difference, and its version is waived on every member.
- 9200016805: a parcel stays for good, whose headers no member has. Take 165 is like it, with content alone.
- 9200021394: a device that has returned with its old key cannot take, or discard, a parcel that it left. By reading, `entry.take` passes over a holder that has been removed, so the discard never returns. It fails without these fixes too.

## What is left

- The schedules above have [since been mended](parcels-that-stayed.md).
- A device that wants an envelope that is lost takes no answers from notes. It must meet a member.
- By reading, a lost save that borrowed its content in this run is still asked about only over flows.
