package cli

import (
	"cmp"
	"errors"
	"os"
	"strings"

	"lockbox/internal/front/demo"
)

type demoCmd struct {
	Keep    bool   `help:"Leave the hubs and devices running, to play with."`
	Program string `type:"existingfile" placeholder:"FILE" help:"Start the hubs and devices with this in place of lockbox itself, as an emulator needs."`
}

func (c *demoCmd) Run(e *env) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	say := e.printf
	if e.json {
		say = e.notef
	}
	outcome, err := demo.Run(cmp.Or(c.Program, program), c.Keep, say)
	if err != nil {
		for line := range strings.SplitSeq(err.Error(), "\n") {
			e.notef("%s", line)
		}
		return errors.New("the demo failed")
	}
	return e.result(outcome, func() {})
}
