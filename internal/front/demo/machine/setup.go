package machine

import (
	"errors"
	"os"
	"strings"

	"lockbox/internal/front/api"
)

// Init founds a circle.
func (m *Machine) Init(flags ...string) error {
	var founded struct{ Device, Phrase string }
	if err := m.JSON(&founded, append([]string{"init", "--name", m.Name}, flags...)...); err != nil {
		return err
	}
	m.ID = founded.Device
	return m.UsePhrase(founded.Phrase)
}

// UsePhrase makes the machine's commands give this owner phrase.
func (m *Machine) UsePhrase(phrase string) error {
	path := m.Home + ".phrase"
	m.Phrase, m.Env = phrase, append(m.Env, "LOCKBOX_PHRASE_FILE="+path)
	return os.WriteFile(path, []byte(phrase+"\n"), 0o600)
}

// Invite returns a new invite code.
func (m *Machine) Invite() (string, error) {
	var invite struct{ Code string }
	err := m.JSON(&invite, "invite")
	return invite.Code, err
}

// Join joins the circle of a running sponsor. It does not start the device.
func (m *Machine) Join(sponsor *Machine, flags ...string) error {
	code, err := sponsor.Invite()
	if err != nil {
		return err
	}
	var joined struct{ Device string }
	if err := m.JSON(&joined, append([]string{"join", code, "--name", m.Name}, flags...)...); err != nil {
		return err
	}
	m.ID = joined.Device
	return m.UsePhrase(sponsor.Phrase)
}

// StartCircle has the first device found a circle and the others join it. It
// returns once they are all running and in touch.
func StartCircle(devices []*Machine, initFlags ...string) error {
	for i, m := range devices {
		var err error
		if i == 0 {
			err = m.Init(initFlags...)
		} else {
			err = m.Join(devices[0])
		}
		if err == nil {
			err = m.Up()
		}
		if err != nil {
			return err
		}
	}
	return Settle(devices...)
}

// StartOrg makes this machine the admin of a new organisation, and starts its hubs.
func (m *Machine) StartOrg(hubs []*Machine) error {
	args := []string{"admin", "init", "--name", "helpdesk"}
	for _, hub := range hubs {
		args = append(args, "--hub", hub.Addr)
	}
	if err := m.Run(args...); err != nil {
		return err
	}
	for _, hub := range hubs {
		config := hub.Home + ".config"
		if err := m.Run("admin", "hub-config", hub.Addr, "--out", config); err != nil {
			return err
		}
		if err := hub.RunHub(config); err != nil {
			return err
		}
	}
	return nil
}

// RunHub starts the machine as the hub that a configuration file describes.
func (m *Machine) RunHub(config string) error {
	m.Serve = []string{"hub", "--config", config}
	return m.Up()
}

// RunPersonalHub starts the machine as a personal hub, and returns the code that it prints.
func (m *Machine) RunPersonalHub() (code string, err error) {
	before := len(m.Log())
	m.Serve = []string{"hub", "--personal", m.Addr}
	if err := m.Up(); err != nil {
		return "", err
	}
	err = Poll(m.Name+" has printed its code", func() error {
		_, rest, _ := strings.Cut(m.Log()[before:], "lockbox adopt ")
		var whole bool
		if code, _, whole = strings.Cut(rest, "\n"); !whole {
			return errors.New("it has not")
		}
		return nil
	})
	return code, err
}

// Enrol has an admin enrol a user, in a file at the given path, and is then
// StartCircle, with every device on a hub.
func (m *Machine) Enrol(user, enrolment string, devices []*Machine) error {
	err := m.Run("admin", "enrol", user, "--out", enrolment)
	if err == nil {
		err = StartCircle(devices, "--enrol", enrolment)
	}
	for i := 0; i < len(devices) && err == nil; i++ {
		err = devices[i].Await("is on a hub", func(s api.Status) bool { return s.HubConnected })
	}
	return err
}
