# The service, the manual page and completions use no library

## Problem

Three small parts do what many programs do: install a login service (152 lines), print a manual page (80) and complete
words in a shell (140). They were written by hand, and nobody had checked whether a library would serve.

## What was tried

Each library was built into the program, and given the real tree of commands or an awkward home.

| Library | Result |
|---|---|
| `kardianos/service` 1.3.0 | Its user unit is wanted by `multi-user.target`, a target of the system's manager, where a login starts `default.target`. It leaves `$`, `%`, backslashes and newlines in arguments for systemd to interpret, and writes `Environment=F=/my secret` unquoted. It takes a template of one's own, but the templates and their quoting are most of what we have. |
| `alecthomas/mango-kong` 0.1.0, of 2022 | It leaves out the help of every positional argument, such as which shells `completion` takes. It writes flags with plain hyphens, which roff may set as a character that a shell does not accept. The sections on the environment, files and exit status would still be ours. |
| `willabides/kongplete` 0.4.0, on `posener/complete` 1.2.3, of 2019 | It splits the line at spaces. `cat my` offers `my notes.txt` unquoted, and `cat my\ n` and `cat 'my n` offer nothing. Most of what Lockbox completes is file names. |

## Choice

All three stay. The manual page and the completions are generated from kong's model of the commands, so neither lists a
command by hand.

## A dismissed keyring prompt

A service that fails is restarted, so a user who dismissed the keyring's prompt got another every ten seconds. An exit
status that stops restarts would work under systemd, but launchd has no such setting, units that are installed already
would lack it, and sync would stay off after the keyring was unlocked. So an unattended `up` stays running, and on Linux
reads the keyring's `Locked` property, which never prompts, until it is false.
