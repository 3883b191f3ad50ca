# What counts as deposited, and as recovered

**Problem.** Four bugs in 0.3.0 had a device say deposited or safe of what no other could show. The verdict, the planning of parcels and `recover` each had a formula of their own.

**Choice.** Two functions. `Listing.Elsewhere` says what would be left without this device. `firm.WouldWait` says what would not show on a device that had just that.
The verdict is the two together. The planner deposits whatever is not elsewhere, so a save that is refused the verdict is also sent. `recover` asks `WouldWait` about what is anywhere.
`WouldWait` agrees with a fresh `firm.State` on 5,000 random histories of eight versions. "Synced" still has its own formulas, in `receipt.go` and `status.go`.

The verdict has since left `WouldWait` for [a stand-in](stand-in.md).

| Question | Option | Why not, or why |
|---|---|---|
| A member that has not reported | Count its note though the nonce is wrong | It spares a rebuilt index one upload of its headers, but the note may be from before a lost disk. |
| | Deposit all headers for it | Every join of a third device would upload the folder's headers. |
| | Deposit what *no* member has reported | Chosen. It costs only where the author is the one known holder. |
| The base of a difference | Any ancestor that is elsewhere | Wrong after a restore from a backup, which leaves an older ancestor. |
| | Remember it in the index | That is saved late, and only by the author. |
| | A new field in the label | 0.3.0 would refuse the parcel, and the depot drop it. |
| | Add the bases to the set of partial contents | Chosen. 0.3.0 only subtracts that set from the whole ones, or looks up failed fetches in it. |
| Whole changes behind a lost save | Fail, and leave them hidden | The owner could get at them in no way. |
| | Have `--discard` show them | A command that drops things would change files. |
| | Have `recover` waive the lost save, and fail naming it | Chosen. It is what the author would have done on losing that content, and it retires nothing by itself. |

Only the chosen options were built. The others were rejected by reasoning.

**A wrong guess.** Left work was first taken to be a property of parcels. But `evict` collects first, so the usual victim has the hidden changes on its own disk, and no parcel is left.
