package cli

import (
	"os"

	"lockbox/internal/demo"
)

type demoCmd struct {
	Keep bool `help:"Leave the hubs and devices running, to play with."`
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
	outcome, err := demo.Run(program, c.Keep, say)
	if err != nil {
		return err
	}
	return e.result(outcome, func() {})
}
