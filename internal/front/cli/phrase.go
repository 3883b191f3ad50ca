package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"golang.org/x/term"

	"lockbox/internal/base/must"
	"lockbox/internal/front/api"
)

type phraseCmd struct {
	Forgotten bool `help:"Ask an admin of your organisation to approve the new phrase, in place of the old one."`
	Yes       bool `short:"y" help:"Go on though other members are out of reach."`
}

// Run revokes the old phrase only once the new one has been written out.
func (c *phraseCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	if e.discards() {
		return usageError(errors.New("the output is closed or discarded, so nobody would get the new phrase"))
	} else if c.Forgotten {
		return requestPhrase(ctx, e, client)
	}
	if _, err := client.Status(ctx); err != nil {
		return err // Before the user types the phrase for nothing.
	}
	old, err := e.ownerPhrase()
	if err != nil {
		return err
	}
	proposal, err := client.ProposePhrase(ctx, old)
	if err != nil {
		return err
	}
	if proposal.Warning != "" {
		e.notef("Warning: %s", proposal.Warning)
		if err := e.confirm(c.Yes || !proposal.Alone && !term.IsTerminal(int(e.stdin.Fd())), "Change the phrase all the same?"); err != nil {
			return err
		}
	}
	if err := e.deliverPhrase(proposal.Phrase); err != nil {
		return fmt.Errorf("nothing has changed, and the old phrase still works: %w", err)
	}
	change, err := client.ConfirmPhrase(context.WithoutCancel(ctx), proposal.Proposal)
	if err != nil {
		e.resultAfterPhrase(map[string]bool{"unconfirmed": true}, func() {})
		return fmt.Errorf("keep the old phrase too, since the new one may not have replaced it: %w", err)
	}
	e.resultAfterPhrase(change, func() {
		e.printf("The old phrase no longer works on any device that has heard of this. %s", whoKnows(change))
	})
	if change.NoStandby != "" {
		e.notef("%s", change.NoStandby)
	}
	return nil
}

// deliverPhrase writes out a new phrase before it takes effect. Under --json it begins the one value, which resultAfterPhrase ends.
func (e *env) deliverPhrase(phrase string) error {
	if e.json {
		e.printf("{\n  \"phrase\": %s,", must.Get(json.Marshal(phrase)))
	} else {
		e.showPhrase(phrase)
	}
	return e.delivered()
}

func (e *env) resultAfterPhrase(value any, forPeople func()) {
	if e.json {
		e.printf("%s", must.Get(json.MarshalIndent(value, "", "  "))[len("{\n"):])
	} else {
		forPeople()
	}
}

func requestPhrase(ctx context.Context, e *env, client *api.Client) error {
	e.hadPhrase = true
	change, err := client.ForgotPhrase(ctx)
	if err != nil {
		return err
	}
	return e.result(change, func() {
		e.showPhrase(change.Phrase)
		e.printf("\nIt works once an admin has approved it. Call your helpdesk, and read them this code, never the phrase:\n\n    %s", change.Code)
	})
}

func (e *env) showPhrase(phrase string) {
	e.printf("Your owner phrase:\n\n    %s\n", phrase)
	e.printf("Write it down, and keep it away from your devices. You need it to add or evict one,\nand it is not stored or shown again.")
}

// delivered checks that all of the result so far was written, and makes it durable if it went to a file.
func (e *env) delivered() error {
	file, ok := e.stdout.(*os.File)
	if !ok || e.unwritten != nil {
		return e.unwritten
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() {
		err = file.Sync()
	}
	return err
}

// discards reports whether the result goes to the null device, as Go has it do if the output is closed.
func (e *env) discards() bool {
	file, ok := e.stdout.(*os.File)
	if !ok {
		return false
	}
	out, outErr := file.Stat()
	null, nullErr := os.Stat(os.DevNull)
	// On Windows, pipes and consoles are the same file as NUL too.
	return errors.Join(outErr, nullErr) == nil && os.SameFile(out, null) && out.Mode()&os.ModeCharDevice != 0 && !term.IsTerminal(int(file.Fd()))
}
