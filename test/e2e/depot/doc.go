// Package depot tests, on real processes, what users see of devices that are never on together.
package depot
