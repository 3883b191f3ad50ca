package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/alecthomas/kong"
)

// manualCmd prints lockbox(1). It is made from the tree of commands, so that it
// cannot fall behind them.
type manualCmd struct{}

const manualStart = `.TH LOCKBOX 1 "" Lockbox
.SH NAME
lockbox \- keep one folder encrypted and in step on all your machines
.SH SYNOPSIS
.B lockbox
.I command
.RI [ flags ]
.SH DESCRIPTION
Your devices form a circle. Each holds the whole folder, encrypted for exactly the circle's members,
and they sync directly with each other.
Found a circle with \fBinit\fR, run the device with \fBup\fR, add another with \fBinvite\fR and \fBjoin\fR,
and remove a lost one with \fBevict\fR.
.SH OPTIONS
`

const manualEnd = `.SH ENVIRONMENT
.TP
.B LOCKBOX_HOME
The default for \fB\-\-home\fR.
.TP
.B LOCKBOX_UNLOCK_FILE
Read the home's secret from this file, and use no keyring or prompt.
.TP
.B LOCKBOX_PHRASE_FILE
Read the owner phrase from this file, and do not ask.
.SH FILES
.TP
.I ~/.local/share/lockbox/device
A device's default home. A hub's and an admin's are beside it.
.TP
.I /usr/share/doc/lockbox/
The full manual.
.SH EXIT STATUS
0 if done, 1 if it failed, 2 for wrong usage, and 3 if a change is safe on this device
and others have not confirmed it in time.
`

var roff = strings.NewReplacer(`\`, `\e`, "-", `\-`, "'", `\(aq`, "\n", " ")

func (manualCmd) Run(e *env) error {
	model := newParser(new(root)).Model
	var page strings.Builder
	entry := func(term, help string) {
		fmt.Fprintf(&page, ".TP\n\\fB%s\\fR\n\\&%s\n", roff.Replace(term), roff.Replace(help))
	}
	flags := func(node *kong.Node) {
		for _, flag := range node.Flags {
			if !flag.Hidden {
				entry(flag.String(), flag.Help)
			}
		}
	}
	page.WriteString(manualStart)
	flags(model.Node)
	page.WriteString(".SH COMMANDS\n")
	for _, command := range model.Leaves(true) {
		fmt.Fprintf(&page, ".SS lockbox %s\n\\&%s\n", roff.Replace(command.Summary()), roff.Replace(command.Help))
		for _, argument := range command.Positional {
			entry(argument.Summary(), argument.Help)
		}
		flags(command)
	}
	page.WriteString(manualEnd)
	_, err := io.WriteString(e.stdout, page.String())
	return err
}
