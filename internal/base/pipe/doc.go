// Package pipe stands in on Windows for a Unix socket that only its user can open.
//
// All users' named pipes share one namespace, in which anyone can take a name first. So
// a pipe gets a random name, which a file holds, and a client checks who owns the pipe.
package pipe
