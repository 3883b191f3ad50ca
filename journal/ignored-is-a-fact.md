# Being ignored is a fact about a file

[The first design](ignored-files.md) kept a file on its device for as long as a rule matched it, and sent it two seconds after none did. Use found
five ways for a rule to go, or to be missed, without anyone meaning it: a conflict, `rm -rf` on another device, UTF-16 or a link, a rule that came too late, and a cache that
dropped the rules. There had been two patches of the kind already: the delay grew while ignored files were being deleted, and rules had to be durable before their first use.

| Option | Verdict |
|---|---|
| Wait longer, or for more signs that the change is meant | A switch of branch takes the rules away for days. No delay tells that from a decision. |
| Store with each file the rule that covered it | Something must still say when that rule has "really" gone. |
| **Decide when the file is made** | Chosen. The replica that holds a file already records the decision, so no format changed. |

Only the last was built. Homes of 0.1.1 need no migration. One that was killed while sending, with 129 files shared and 388 private of 402, opens with each
file once, and the rest stay ignored. It is a test's archive.

## What it did to the code

The timers, the retries, the rounds that `sync` had to count and the wait for durable rules are gone. The hope was for a much smaller whole, and that was wrong.
The 1,700 lines were mostly mirrors and moves, which stay, and what is new takes more than what went: links and conflict copies of rules (140 lines), the comparison for
`status` (300) and decoding (190). Package `ignored` has 2,150 lines, and `files` 350 that copy between the sides. `ignored` answers with a side and a directory, and
never touches a file's bytes, but to read rules.

## Decisions

**Set aside, or moved out?** `mv app.tmp app` must send, and vim's `mv .env .env~` must not. Both go from a covered name to one that is not.

| Tell them apart by | Fails when |
|---|---|
| Whether a file is soon made at the old name | A downloader reuses `download.part`, and its files stay ignored. A slow editor leaks. It also needs the timers back. |
| **Whether the new name only adds to the old** | A user means `mv .env .env.example`. The file stays, `status` names it, and `lockbox mv` sends it. |

Editors also copy the file to a swap file or a backup, which is a new file. Those names are a short list, since `.env.example` must sync.

**A new file in a directory whose rule has gone** follows today's rules, so a thesis is not kept back in a directory that was once `out/`. The exception is a project that
another device has deleted: a build that still ran there would bring it back, with its output.

**What a moved directory sends** is chosen at the move, and sent in the background. Reading the rules while sending was the old way, and `mv build site; rm -r site` could then send
what `site`'s own rules covered.

**Rules that cannot be read** still cover everything. That now lasts, so the device is not called safe meanwhile. For a line in an unknown encoding, covering the whole directory was
too much for one accent, and guessing Windows-1252 is wrong elsewhere. Its stray bytes become `*`.

**Rules that have yet to arrive** counted as unreadable at first. A device that was refilling had their header and not their content, and so ignored every new file for good, with no error.
A choice that lasts cannot rest on a state that passes. Such a save now waits two seconds for the rules, and is then refused as catching up. The mount refuses at `open`, as few programs heed an
error from `close`. The same goes for a link whose target may be among the headers still to come. Holding the file undecided would need a third side, for a state that lasts seconds.

**Naming the files at odds with the rules** takes a walk of the folder, and the page asks for the status every few seconds. The walk is a queue that rests at 100 findings, and afterwards
takes only what has changed. With 300,000 files, a third of them in one directory, the first `status` stopped after its half second and said so, the walk took 1.0 s of CPU in all, and later ones took 2 to 5 ms.
A folder with no rules does none of it.

Choosing a side now matches the rules for each file of a build, where it used to trust the directory. In a profile of 9,000 new files that is under 2% of the daemon's time.

## Against the other features

| With | What happened |
|---|---|
| A conflict in the rules, or in the `.gitignore` that they link to | Both versions hold. |
| vim (both kinds of backup), `cp --backup`, `install -b`, `sed -i.bak` | The file and its backups stay. `sed`'s temporary file is synced: no rule covers its name. |
| `git checkout` of a branch without the rules, `git stash -a` and `pop` | They stay. The stash itself is in `.git`, which syncs. |
| Hard links | `unignore` of one name parts it from the others. A link to an uncovered name gives `EXDEV`. |
| `restore` of a synced file at an ignored one's name | It takes the name, and the ignored one is set aside. |
| Undoing another device's `rm -r` | The project comes back around the ignored files. An undo never lists them. |
| `put` and tar streams with linked rules | **Failed**: the link went first and its target later. The target now goes ahead. |
| A rule that goes while the file is open | **Failed**: the side was chosen at `close`. It now goes by where the first write went. |
| The same, and then a crash | **Failed**: the draft was recovered under the new rules, and sent. It now records that it is ignored. |
| Locking, leaving, joining again | They stay, and `unignore` works afterwards. |
| Offline | `unignore` exits with 3, and the file goes later. |
| A full disk | A file needs room twice while it changes sides. Without that, `mv` and `unignore` fail, and it stays whole and ignored. |
| A cache | It keeps the rules and their links' targets. |
| Twelve forms of one rules file | All give the same result, but the empty one. |

`rm -rf` of 9,000 ignored files took 7 to 17 s on a busy machine, and was slow in 0.1.1 too. In a profile, 42% is the thinning of a history that the private replica does not keep.

## The simulation

The model got stricter: a secret is released only by `unignore` or by its own move, where any change of rules used to do. 2,500 schedules found two faults in the mirrors.

| Fault | Cause | Now |
|---|---|---|
| **An import overwrote an ignored file at another path.** | Its directory had been moved and then deleted, and the mirror was left at the first place. The import revived the directory at the second, and the mirror jumped under it. | Such a mirror becomes a plain directory where it is. |
| A `lost-ID` directory listed a shared one's files. | A power cut had taken a mirror's version, and nothing watched for its directory. | It is watched as any deleted directory's mirror is. |

Two other failures were the model's, which did not count conflict copies of the rules.

## Not knowing the rules

The outside check once saw a covered file sent (seed 1010, `--from` 0.1.0), by a device whose own disk had the rules. Every such leak has one form: no rules file shows, and that is
taken to mean that there is none. So I listed the ways in which one can fail to show. Each of the first four has a test that failed before its fix.

| The rules do not show because | Now |
|---|---|
| Their carrier was struck before its twin had arrived. This was the guess for seed 1010, and [it is a fault of every file](migration.md#files-that-vanished). | The strike follows the twin. |
| The device is new or emptied, and has ignored nothing yet. | It waits, or refuses new files. |
| vim or Emacs has moved them to `.lockboxignore~`, on any device, and has yet to write the next. A running build sent its output. | That file stood in for ten seconds. It is now one case of [a gap](#gaps). |
| They are in an earlier circle's index, and a full disk kept them from coming back. The first save once there was room overtook them. | New files are refused until that index is empty. |
| A replica had stopped, and the error was dropped. Found by reading. | The choice fails. |

All but the first and third are now one function, `rulebook.arrived`, through which every lasting choice goes.

**A device that is catching up** cannot see whether the folder has rules. These were weighed on paper:

| Option | Verdict |
|---|---|
| Refuse every new file | A new laptop could not work offline, even for the many who ignore nothing. |
| Keep such files on the private side, and sort them later | A third state for each file. `--wait synced` would have to wait for the sorting, and a clash of names would be no conflict. |
| Refuse if the device has ignored files | What there was. It misses the first secret, and every new laptop. |
| **Refuse if the folder is known to have had rules** | Chosen. One bit, in the invite and in an empty file beside `store/`. |

A save by a command or the API then waits for as long as catching up advances, as a read does. Before, it went ahead after two seconds.

**The editor's gap** could also be closed by waiting for the rules to return. But the mount chooses a side under the lock that the editor needs in order to write them. Keeping any deleted rules
for some seconds would ignore the file in `rm .lockboxignore; touch a.log`. The name with a tilde is the one sign that tells a save from a removal.

**A hang with a cache of one byte** in `TestNewFilesAreRefusedUntilTheirRulesArrive` was the test's clock. Two readers wanted one absent chunk, and the second waited in a `sync.Once`.
`testing/synctest` does not count a mutex as blocked, so time stood still for the peer that was to answer. Real processes never hung. The reader now waits on a `WaitGroup`, and the test has both sizes.

**The size** was looked at again, by coverage: the unit tests and the simulation run 90% of the statements, and each of the rest serves the mount, a crash or a bound. Two checks of doubt became
needless and went. The package has 2,300 lines, so it has still not shrunk.

## Gaps

`git checkout` deletes a rules file and writes it again. With three builds running on two mounts, 30 checkouts sent covered files in each of three runs. The stand-in for editors did not
help: it knew one name, and ended after ten seconds even if the link had dropped. And the same moment made a linked `.gitignore` unreadable, so that a thesis was ignored for good.

A save and a removal begin alike, so no choice that is made at once is right for both. These were weighed on paper, and the last was built:

| Option | Fails when |
|---|---|
| Deleted rules hold until others replace them | `rm .lockboxignore` does nothing, and nothing shows why. |
| They hold for ten seconds | `rm .lockboxignore; touch a.log` is ignored for good. |
| They hold while the program that took them runs | That is a file manager. And another device cannot see the process. |
| The new file waits | The kernel holds the directory for it, so git cannot write the rules there. |
| The mount keeps the deletion to itself for a while | Every request needs a case for the hidden name, and the second row still applies. |
| **The file is held on the private side until the gap closes** | The device restarts meanwhile. The file then stays ignored, and `status` names it. |

Holding reuses what sends a moved directory. Only a file on which the last rules and today's differ is held, so a checkout's own files are not delayed, and keep their order.
A command can wait, and does, since it must say what became of its file.

- My first version judged held files by the rules that came back. `TestRulesHoldWhileAnEditorSavesThem` failed, rightly: that lets a change of rules send a file. Rules that come back now count as never gone.
- I meant to end another device's gap once it had been online for ten more seconds. But a dead link looks alive for twenty. So it must answer a ping, and have no header left to give.
- The simulation found that a move from a name which only the last rules covered sent the file. It must now be covered by today's.

The simulation has a second set of schedules, which also delete rules files by themselves. The model cannot tell when a gap closes, so it lets a new file be ignored if a deleted rule
matches its name. That gives up nothing about secrets, and `gaps_test.go` checks each ending exactly.

## A device that knows of no rules

The bit `ruled` misses a device that was away, or was backed up, before the first rules. I had put that down to not having met a member. But a device that had met one, and was
far behind, also took new files: at once on the mount, and after two seconds by a command. The same held for any rule that was added while it was away.

It now asks the members for each rules file above a new one, with the lookup that lets a reader skip the backlog. With 20,000 headers to come at 500 kB/s, a file with no rules was
saved on the mount in 24 ms, and one under new rules waited 29 s and was ignored. At first it also waited for members that were connected and not yet cleared to talk. That held a save for
all of the patience that keeps it from a thief, and three tests of eviction failed.

## Why it does not shrink

Coverage shows what runs, and not what is needed. So ten mechanisms were taken out, one at a time, and the tests of `files` and 400 or more schedules run without each.

| Without | Result |
|---|---|
| Aligning after a private change; watching for a deleted directory's return | Ignored files are in no listing. |
| Making a stray mirror plain; reviving a mirror that is moved | They are drawn to another place. |
| Remembering a vacated name by its directory; the rule for a deleted project | They are sent. |
| Forgetting a vacated name at `unignore` | No test failed. But the next save by git would stop the file's syncing, so it has one now. |
| Noticing a hand-over that a crash cut short | None failed. The file would be left twice. |
| Making a mirror plain as it is set aside | None failed, since it is then a stray. That is two lines, and acts one pass sooner. |
| The short cut for directories that only the private side has | None failed. **Deleted**: it was a second copy of the choice of a side, for 37 µs of the 1.5 ms that a file of `npm ci` takes. |

A move between the sides and `unignore` share their last three steps. Written once, they came out longer, so they stay as they are.
Being a fact decides when a file changes sides. Nearly all the code is for showing two trees as one, which it does not touch. With gaps, the package has 2,670 lines.

The larger runs found one more fault. A private directory that is made where a mirror once was gets its id, and nothing watched for the shared directory of that id. When a concurrent move
brought that back, its ignored files were in no listing. It is now watched as an orphan is.

## Still open

Both are files that are written under a name which no rule on the device covers yet.

- **A device that is offline** cannot know of rules that were added since, whether it was switched off or put back from a backup. To take its files back when it meets a member, it would have
  to send nothing until it had all the headers, at each meeting, and then purge versions from its own chain.
- **A tree that is copied onto the mount** with its rules. Of 20 projects with a covered `.env`, `cp -r` sent 19, and `tar x` and `rsync` all 20. `status` names them, and `put` sends none.
  Each directory that a program makes could begin with a gap. Time is not what speaks against that: on a busy machine 4,000 files took 5.0 to 5.6 s by way of the private side, and 5.6 to 6.7 s directly.
  But nothing says when such a gap ends, every copy would lose its hard links and its order, and a restart would leave a whole tree ignored, for users who have no rules at all.

Two of the last 3,000 schedules fail, both in `TestSchedulesThatDeleteRules`. Neither sends a secret or loses a save, and their causes are only read from their stories. In 740611 a move replaces a
directory that lists nothing but an empty mirror, which the model refuses. In 740799 the last rules were a torn save that never arrived, so their gap holds a file that no pattern matches.
