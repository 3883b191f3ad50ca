// Package ignoring tests .lockboxignore with real processes.
package ignoring
