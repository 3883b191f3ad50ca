// Package logind hears from systemd's login manager that the machine is about to
// sleep, and holds that up for the few seconds that it allows.
package logind
