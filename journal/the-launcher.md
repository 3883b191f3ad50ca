# A first day with no terminal

Nothing could be set up, started or unlocked without a terminal: `lockbox ui` needed a device that ran. `lockbox open` serves the same page for a home in any state.
The options below were weighed by argument. Only the chosen ones were built, and nothing here was timed.

## Who opens the home

The page's process lasts as long as a tab. If it called `device.Init` or `device.Unlock`, it would keep the keys and the hubs' share through every lock, and a device under
the hub policy would sign that it had locked while they were still in memory.

| Option | Verdict |
|---|---|
| In the page's process | No, for that reason. |
| Run `init`, `join` and `unlock` as they are | They take a passphrase only from a terminal or a file, and their errors would have to be parsed. |
| A hidden `errand` command, with JSON on pipes | Chosen. It calls what those commands call, and stands in for the terminal at one place, `askHidden`. |

The page does not work out whether there is a keyring. The errand reports that it was asked for a passphrase, and the form grows the field. That happens in `rehearse`, before an invite
is used up. A script sends such forms in place, since a redrawn form would lose its file and its secrets.

What is typed still passes through the page's process. Sealing it in the browser, as for the signer, was left out: the browser has the same secrets for as long, and the launcher zeroes its memory when it ends.

## The phrase comes before the circle

`init` founds and then prints. In a browser, a closed tab between the two would leave a circle whose phrase nobody has. A marker in the home with an offer to found again
would mend that, but is a state more. Instead the page makes the phrase, and founds when it is typed back. That also checks the paper. It takes any phrase that it has shown, so a reload does no harm.

## Getting the token to the browser

| Option | Verdict |
|---|---|
| The address as an argument | Every user can read it. |
| A one-time ticket as an argument | Another user can use it first. |
| A private file in the home or in `/tmp` | A browser from a snap is not allowed to read either. That was not tried. |
| A private file in the user's directory, removed at the first request | Chosen. |

A desktop sends a launcher's output to its log, so the address is printed only on a terminal.

## Starting

The service starts the device if it can. A service's failure shows only in its log, so after 15 s with no answer the errand starts the device itself, and either gets the reason or finds the home in use and waits on.
A device that is started directly gets its key on standard input. Starting it locked and then unlocking would have needed no new input, but a failed mount would have left a locked device behind.
Its log is dropped, since a log can name files and the home must not.

## Advice

The device's sentences name commands, in about a hundred places. Structured advice in the API would change them all, and the API's released fields are strings. The page rewrites them by one table, `plain.go`,
and a test fails when a phrase in the table is no longer in the source.

## Whether a directory is here

`local` is true of every directory that is not pinned, and making it exact would cost each `ls` a pass over all absent files. The page walks each shown directory itself, only if the device lacks something, and stops at the first pair of files that differ.
