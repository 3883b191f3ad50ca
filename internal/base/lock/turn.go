package lock

// A Turn is a mutex to hold while waiting for a disk. It is given in order of
// arrival, and a fake clock goes on while callers wait for it.
type Turn chan struct{}

// NewTurn returns one that is free.
func NewTurn() Turn { return make(Turn, 1) }

// Lock waits for the turn.
func (t Turn) Lock() { t <- struct{}{} }

// Unlock ends it.
func (t Turn) Unlock() { <-t }
