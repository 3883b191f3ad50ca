package cli

// Exit statuses.
const (
	exitFailed  = 1
	exitUsage   = 2
	exitWaiting = 3
)

// exitError gives an error an exit status other than exitFailed.
type exitError struct {
	error
	status int
}

func (e exitError) Unwrap() error { return e.error }

// usageError marks err as a wrong use of a command.
func usageError(err error) error { return exitError{err, exitUsage} }

// waitError marks err as a change that is safe here, but that others have not
// confirmed in time.
func waitError(err error) error { return exitError{err, exitWaiting} }
