// Package proc asks the system about running processes, and ties children to their parent or frees them.
package proc

// Info is what the system says of a process. Only Linux fills in all of it.
type Info struct {
	ID, Parent, Group, Session uint32
	Stopped, Running           bool
	Name                       string
}
