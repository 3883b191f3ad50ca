# A model of the firm rule

## The problem

"Only a synced save retires another" had been read twice on paper, and the second reading found eleven faults. The rule before it was never modelled, and four
readings of its code found 10, 7, 6 and 3 bugs. A first model existed, of one file with no order, moves, stubs or liars, so it checked only the heart of the rule.

## What was built

`test/model` is a breadth-first search over three devices and up to seven versions. A set of versions is a byte, so a whole world is a comparable value and a map
key. Devices are sorted, so that worlds which differ only in who is who count once. In every state, each pair and the trio is also run to rest, and compared with
a twin that pools their facts and forgets nothing.

One search with every kind of step is out of reach: saves, deletions, checkpoints and one lost disk alone make 1.4 million states, and adding damage and
order made 3.4 million at two writes. So there are twenty small scenarios, each with the steps that one attempt on the rule needs, and each with its own mutants.

| Choice | Effect |
|---|---|
| The third device starts with the first headers, unless the scenario is about newcomers | A rename over a file: 568,000 states to 95,000 |
| In CI the third device takes no step in the large scenarios, and wakes only when a group comes to rest | A program's three changes: 712,000 states to under 2,000. The mutants, which fail early, always have all three. |
| Left out of builds with the race detector, and run by itself in CI | It has no goroutines. The whole takes 4 s on eight cores. |

With the third device awake and one more fault, 19 of the 20 scenarios hold, in up to 1.3 million states each. The database and its log had filled 24 GB when it was stopped.

## What it found

Ten clauses of the rule as proposed were wrong or missing. Each is kept as a mutant, and `-v` prints its shortest failure.

| Mutant | The failure | The rule now |
|---|---|---|
| `one-at-a-time` | Offline, a database, its log and the database again. The first save is let go. The log waits for it to die, and its killer waits for the log. Nothing ever becomes firm. | Versions settle as the largest group that needs nothing outside it. |
| `here-is-enough` | The log's content comes first, and shows beside the old database. | Showing is the same fixed point, with "here" in place of "synced". |
| `last-only` | An object, then a reference twice. The second reference replaces the first, and so skips the wait for the object. | Following is transitive. |
| `no-inheritance` | As that, but another program makes the second save. | A save waits for what its victim waits for. |
| `unshown-may-go` | Content that waits for what it follows is "not shown", and may be let go. | Only what is dead, or hidden and unmarked, may go. |
| `all-strikes` | A checkpoint forgets a deletion that has yet to take effect. | It forgets only the settled ones. |
| `move-on-usable-or-dead` | Save, rename and save, offline. The first save is let go, and the rename comes undone. | A move follows its edit like any other change. |
| `strike-beside` | A conflict copy is deleted while the other side is firm here. A third device hears of the deletion first, and has no file. | The deletion follows the side that stays. |
| `firm-stub` | One device makes a stub of a version while another marks it. A third gets both, and must show a version with no envelope. | A mark waits for the envelope. |
| `hole-deletes` | A listed version is lost with its envelope, so the file looks deleted and its last whole version goes. | A hole counts as awaited. |

Nine were seen while writing the rules down as code, and the search confirmed them. The search itself found `strike-beside`, and that a listed stub needs its killer's header even when the
installer has had the stub from an ordinary pull.

The mutant `bare-move` came later, from the simulator: a save, a rename and a deletion list a file that nobody has, unless the rename needs the save's bytes.

## Wrong guesses

- The mutant `amnesia` survived at first. Losing a mark in a crash only shows the older version again, which harms nobody until that version's envelope has gone too. Its scenario now thins history.
- Mutants fail for any reason while the unbroken rule fails. Two passed that way at first, so both tests must be read together.

## What it leaves out

Names, chains, forks, signatures, torn writes, receipts and waivers of lost saves. It installs a checkpoint from its source's present state. The product differs from it in one way: an author's own change shows at
once, whatever it follows. [The simulator](stricter-checks.md) covers these by sampling.
