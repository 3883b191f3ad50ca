# Passing a slow save

A program's changes show on other devices in the order in which it made them. With a depot that is short of room, that made one large file hold up everything after it:
in `days-films`, where one program copies in clips and writes notes, 0.3.1 had 16% of the small saves at the next sitting. This page is about rule 7 of [the depot at real sizes](depot-at-size.md).

## The rule

Only the group "one program" is loosened. A repository, a unit, one name and names that extend each other keep their order, so git and SQLite are as they were.
The sender says which saves are slow. A new change follows its program's latest change, unless that is slow or waits for one that is. It then follows what that one followed.

A change that takes bytes away passes nothing: a deletion, a rename over another file, or a save that leaves half of a file or less. The case is a converter that writes a large output and then deletes or empties its source.
If the laptop is lost in between, the other device must still have the source.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How to know that a change waits for a slow one | A set that grows as changes are made, and is found again from the slow saves onwards when those change | Walking back from each new change. That is as long as all the program's pending changes whenever the answer is no, which is the usual answer. |
| A passed save that is then deposited | It stays passed, until a deletion follows it. | Following it again. Another program may since have replaced it with a slow version, and the next small save would wait for that. |
| A very long chain | The walks stop at 1,024 changes ahead and 64 back, and the order is then kept. | No bound, which would hold the lock for the length of an import. A run of slow saves costs one step each, since each has already passed the one before. |
| After a restart | Nothing is remembered. Programs are told apart only within a run, as before, and a deletion follows the earlier changes in its directory. | Having every deletion follow all slow saves of earlier runs. Office programs save by renaming, so every document would wait for the video again. |

## An import of photos

The model has whole files of a few sizes, and sends at once. In `days-photos` one program copies in 350 photos, which are 1.4 quotas, faster than they leave. The rule as modelled gained nothing there.

| | Saves at the next sitting, of 86.7% at best | Small saves |
|---|---|---|
| Rooms, marks and asking | 61.2% | 64.8% |
| The rule, for files of over 1 MiB | 61.3% | 64.8% |
| For files of over 128 KiB | 67.9% | 91.2% |
| No file is sent ahead of one that it follows | 69.0% | 100% |
| Nor is a parcel topped up with such a file | 75.8% | 100% |

The photos that were saved while the backlog still fitted follow each other. The sender took the smallest first, so the depot was filled with a chain that had holes, and nothing after the first hole showed.
Sorting by the largest file in each one's past was not enough. A parcel of small files was topped up with whichever later one fitted, and that one's followers then looked free to go first.

## What it costs

An editor that exports a film and then saves a project which names it can show the project first. The film is listed, and cannot be read until it has come.

A program that saves by renaming from within one process waits for its own slow files, since that rename removes the old bytes.

## Checks

`TestAProgramPassesItsSlowSavesAndNothingElse` compares random scripts with the rule written naively, with saves that are found slow only after others have followed them.
The simulator's check of order excuses only a large save that was undeposited under a tight quota, and goes on to the change before it.
