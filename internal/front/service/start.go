package service

import "os"

// Installed returns the command of a home's service, or nil if it has none.
func Installed(home string) []string {
	m, err := managerOf(nameFor(home))
	if err != nil || !sameHome(m.home(), home) {
		return nil
	}
	rendered, _ := os.ReadFile(m.file) // Without it there is no command.
	return m.command(string(rendered))
}

// Start starts a home's service, as it was installed.
func Start(home string) error {
	m, err := managerOf(nameFor(home))
	if err != nil {
		return err
	}
	return m.start()
}
