// Package logind hears from systemd's login manager, or from Windows, that the machine is
// about to sleep, and holds that up for the few seconds that it allows.
package logind

// Hooks are what Follow calls, one at a time.
type Hooks struct {
	// Sleep is called before each sleep, which waits for it to return or for the process's image to end.
	Sleep func(Warning)
	// Wake is called afterwards, and whenever the end of a sleep may have been missed.
	Wake func()
	// Changed is called when the bus or logind has gone or come back.
	Changed func()
}
