package cli

import (
	"os"

	"lockbox/internal/shell/signer"
)

// signerCmd is the process that holds the owner phrase for a device.
type signerCmd struct{}

func (signerCmd) Run(e *env) error { return signer.Serve(e.stdin, e.stdout) }

func signerCommand() []string {
	program, _ := os.Executable() // Without it the command fails to start, which is reported then.
	return []string{program, "signer"}
}
