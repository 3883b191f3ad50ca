package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/term"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/front/service"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/unlock"
)

type rescueCmd struct {
	Org     string        `placeholder:"HOST:PORT" help:"The address of any of your organisation's hubs. Your helpdesk has it."`
	User    string        `help:"Your name in the organisation, such as your work address."`
	Name    string        `help:"What to call this device."`
	Before  []string      `placeholder:"DEVICE=TIME" sep:"none" help:"A device that is lost, and when you last had it, such as laptop=3h or laptop='2027-01-05 14:30'. It is evicted, and its work up to then is taken. With laptop=now all of it is. Repeat it for more. Without it, you are asked."`
	Timeout time.Duration `help:"How long to wait for the helpdesk. By default there is no limit."`
	Yes     bool          `short:"y" help:"Do not ask for confirmation."`
	Forgo   bool          `help:"Go on even if the time that you give loses all the files that the hubs keep."`
	Empty   bool          `help:"On a rescued device that runs: stop waiting for the folder, and go on with an empty one."`
}

// rescued is the result of a rescue.
type rescued struct {
	joined
	Evicted []string `json:"evicted"` // ids
	// Filled says that the device lists the folder, and Passed has the ids of the removed devices whose work was not asked for.
	Filled bool     `json:"filled"`
	Passed []string `json:"not_taken,omitempty"`
	// Files counts those that it lists, and Kept those whose content the hubs have. Damaged says that some of the latest changes may be missing.
	Files   int  `json:"files"`
	Kept    int  `json:"kept"`
	Damaged bool `json:"damaged,omitempty"`
	// Unkept counts the unsynced saves of which they kept only the names.
	Unkept int `json:"unkept,omitempty"`
	// AsOf is when the hubs were last told of the folder. Later counts the lost devices' changes in it from after their times.
	AsOf  time.Time `json:"as_of,omitzero"`
	Later int       `json:"later,omitempty"`
	// CutOff says that the hubs have more of those devices' work, from after their times, which was not taken.
	CutOff bool `json:"cut_off,omitempty"`
	// Unasked has the addresses of the hubs that may keep a later folder.
	Unasked []string `json:"not_asked,omitempty"`
	// PhraseKnown says that a thief has had the phrase, and PhraseChanged that it has been replaced for that.
	PhraseKnown   bool `json:"phrase_known,omitempty"`
	PhraseChanged bool `json:"phrase_changed,omitempty"`
}

func (c *rescueCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	if c.Empty && c.Org+c.User+c.Name+strings.Join(c.Before, "") == "" {
		return c.acceptEmpty(ctx, e, client)
	} else if c.Empty || c.Org == "" || c.User == "" || c.Name == "" || c.Timeout < 0 {
		return usageError(errors.New("give --org, --user and --name, or else --empty alone"))
	}
	losses, err := newLosses(e, c.Before, c.Yes)
	if err != nil {
		return err
	}
	cfg, err := e.deviceConfig()
	if err = cmp.Or(err, findHub(ctx, c.Org)); err != nil {
		return err
	}
	phrase, err := e.ownerPhrase()
	if err != nil {
		return err
	}
	cfg.Confirm = func(warning string) error {
		e.notef("Warning: %s", warning)
		return e.confirm(c.Yes, "Go on?")
	}
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	limit, gavePhrase := time.AfterFunc(cmp.Or(c.Timeout, time.Duration(1<<63-1)), giveUp), false
	defer limit.Stop()
	survivePipe()
	done, err := device.Rescue{
		Host: c.Org, User: c.User, Name: c.Name, Phrase: phrase, Progress: e.rescueProgress(), Forgo: c.Forgo,
		Lost: func(log *circle.Log, self circle.DeviceID, now time.Time) (map[circle.DeviceID]time.Time, error) {
			limit.Stop()
			return losses.of(log, self, now)
		},
		NewPhrase: func(phrase string) error {
			if e.discards() {
				return errors.New("nobody would get it")
			}
			e.notef("A lost device has admitted a key since you last had it, so a thief has your owner phrase. It is being replaced.")
			gavePhrase = true
			return e.deliverPhrase(phrase)
		},
	}.Run(ctx, cfg)
	if done.Device != (circle.DeviceID{}) {
		service.ForgetLock(cfg.Home)
	}
	if err != nil && gavePhrase {
		e.resultAfterPhrase(map[string]bool{"unconfirmed": true}, func() {})
		return fmt.Errorf("keep both phrases: %w", err)
	} else if errors.Is(err, device.ErrStandbyTooNew) {
		return fmt.Errorf("%w. To give up those files instead, add --forgo", err)
	} else if err != nil {
		if done.PhraseKnown && done.Device != (circle.DeviceID{}) {
			e.notef("%s", phraseKnown)
		}
		return explainRescue(err)
	}
	passed := losses.passedBut(done.Admitted)
	result, show := describeRescue(done, passed), func() { c.show(e, done, passed, cfg) }
	if gavePhrase {
		e.resultAfterPhrase(result, show)
		return nil
	}
	return e.result(result, show)
}

// rescueProgress writes to standard error, where a script finds the code while the command waits.
func (e *env) rescueProgress() func(unlock.Progress) {
	var last unlock.Progress
	return func(p unlock.Progress) {
		if p.Lapsed && !last.Lapsed {
			e.notef("The helpdesk's earlier approval is more than a day old, and has expired.")
		}
		switch {
		case p.Approved && !last.Approved:
			e.notef("The helpdesk has approved this machine.")
		case !p.Approved && (last.Code == "" || last.Approved):
			e.notef("Call your helpdesk, and read them this code, never the phrase:\n\n    %s\n\nLeave this running. It goes on once they have approved it.", p.Code)
		}
		if p.Short && p.Approved && (!last.Short || !last.Approved) {
			e.notef("Too few of your circle's hubs are in reach. This keeps trying for a while.")
		}
		last = p
	}
}

// explainRescue adds what to do next to a refusal that has changed nothing.
func explainRescue(err error) error {
	switch {
	case errors.Is(err, device.ErrLostLater):
		return usageError(err)
	case errors.Is(err, share.ErrLapsed):
		return waitError(fmt.Errorf("%w: run this again, and ask for another", share.ErrLapsed))
	case errors.Is(err, unlock.ErrNotApproved):
		return waitError(fmt.Errorf("%w, so nothing has changed: run this again, which shows the same code", unlock.ErrNotApproved))
	case errors.Is(err, unlock.ErrWrongPhrase):
		return fmt.Errorf("%w: check your name, and that the phrase is your newest", err)
	case errors.Is(err, unlock.ErrNoStandby):
		return fmt.Errorf("%w: run `lockbox invite` on one of your devices. If all are lost, and the standby was evicted in the last 30 days, "+
			"have the helpdesk evict them and an admin run `lockbox admin restore-shares`", err)
	case errors.Is(err, circle.ErrFull):
		return fmt.Errorf("the circle has its limit of %d devices: run this again, and say that one of them is lost", circle.MaxMembers)
	case errors.Is(err, unlock.ErrSuspended), errors.Is(err, unlock.ErrOffboarded):
		return fmt.Errorf("%w, so there is no rescue: ask your helpdesk", err)
	}
	return err
}

func describeRescue(done device.Rescued, passed []circle.Device) rescued {
	r := rescued{
		joined: joined{Circle: done.Circle.String(), Device: done.Device.String(), Standby: done.Standby}, Evicted: []string{},
		Filled: done.Filled, PhraseKnown: done.PhraseKnown, PhraseChanged: done.PhraseChanged,
		Files: done.Taken.Files, Kept: done.Taken.Kept, Damaged: done.Taken.Damaged, AsOf: done.Taken.AsOf, Later: done.Taken.Later,
		Unkept: done.Taken.Unkept.Count, CutOff: done.Taken.CutOff, Unasked: done.Unasked,
	}
	for _, d := range done.Evicted {
		r.Evicted = append(r.Evicted, d.ID.String())
	}
	for _, d := range passed {
		r.Passed = append(r.Passed, d.ID.String())
	}
	return r
}

func (c *rescueCmd) show(e *env, done device.Rescued, passed []circle.Device, cfg device.Config) {
	e.printf("%s has joined the circle.", c.Name)
	for _, d := range done.Evicted {
		e.printf("Evicted %s (%s).", d.Name, text.ShortID(d.ID.String()))
	}
	if done.PhraseChanged {
		e.printf("The old phrase no longer works.")
	} else if done.PhraseKnown {
		e.printf("%s", api.PhraseKnown)
	}
	if done.NoStandby != nil {
		e.printf("%s", api.NoStandby(done.NoStandby))
	}
	switch taken := done.Taken; {
	case !done.Filled:
		e.printf("It has no folder yet, and gets that once another member has been on.")
	case taken.Kept == 1 && taken.Files == 1:
		e.printf("It lists 1 file, and fetches it from the hubs once it runs.")
	case taken.Kept == taken.Files:
		e.printf("It lists %s, and fetches them from the hubs once it runs.", text.Count(taken.Files, "file"))
	default:
		e.printf("It lists %s, and fetches %d of them from the hubs once it runs. The rest can come only from another member: any that none has leave the folder, and `lockbox verify` names them.",
			text.Count(taken.Files, "file"), taken.Kept)
	}
	for _, note := range cautionsOf(done) {
		e.printf("%s", note)
	}
	if unkept := done.Taken.Unkept; unkept.Count > 0 {
		e.printf("The hubs did not keep the latest save of %s for a rescue. What was deposited for another device comes once this one runs. "+
			"`lockbox status` then says what is still missing.", unkept)
	}
	for _, d := range passed {
		e.printf("Nothing was taken from %s. For its work, run this again today with `--before %s=TIME`, before you start the device.", d.Name, text.ShortID(d.ID.String()))
	}
	e.showNextStep(done.Membership, cfg)
}

const phraseKnown = "A lost device has admitted keys since you last had it, which are evicted too. " + api.PhraseKnown

// cautionsOf says how the folder may differ from the one that its user last saw.
func cautionsOf(done device.Rescued) (notes []string) {
	taken := done.Taken
	if taken.Inventories > 0 && done.Unasked == nil {
		notes = append(notes, "The hubs had the folder as of "+text.Time(taken.AsOf)+". Later saves can come only from another member.")
	} else if taken.Inventories > 0 {
		notes = append(notes, "The hubs that answered had the folder as of "+text.Time(taken.AsOf)+".")
	}
	if done.Unasked != nil {
		notes = append(notes, "These hubs could not be asked for your files, and may have more: "+text.Safe(strings.Join(done.Unasked, ", "))+
			". If anything is missing, stop this device and run the rescue again once they are back. A hub with no depot, or of 0.3.1 or earlier, has none to give.")
	}
	if taken.CutOff {
		notes = append(notes, "The hubs also have work of a lost device that their clocks date after the time that you gave. It was not taken. "+
			"If nobody else has had that device, run the rescue again today with `--before DEVICE=now`, before you start this one.")
	}
	if taken.Later > 0 {
		notes = append(notes, "The folder has "+text.Count(taken.Later, "change")+" that a lost device made after the time that you gave, and passed to another member. "+
			"If they are a thief's, `lockbox restore --device NAME --since TIME` undoes them.")
	}
	if taken.Damaged {
		notes = append(notes, "Some of what the hubs keep is damaged, so the latest changes may be missing. Running the rescue again today, before you start the device, may find them at another hub.")
	}
	return notes
}

func (c *rescueCmd) acceptEmpty(ctx context.Context, e *env, client *api.Client) error {
	if s, err := client.Status(ctx); err != nil {
		return err
	} else if s.Serving() && !s.HasFolder() {
		if err := e.confirm(c.Yes, "The folder then shows only what has been saved here, until another member brings the rest. Go on?"); err != nil {
			return err
		}
	}
	if err := client.AcceptEmpty(ctx); err != nil {
		return err
	}
	return e.result(struct{}{}, func() { e.printf("This device no longer waits for the folder.") })
}

func (e *env) hasTerminal() bool { return term.IsTerminal(int(e.stdin.Fd())) }
