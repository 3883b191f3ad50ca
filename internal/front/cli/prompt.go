package cli

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/term"

	"lockbox/internal/base/text"
)

var errNoTerminal = errors.New("there is no terminal to ask on")

// ask prints a question and returns what read gets from the terminal. An
// interrupt abandons the read, whose goroutine then ends with the process.
func (e *env) ask(question string, read func() (string, error)) (string, error) {
	fd := int(e.stdin.Fd())
	before, err := term.GetState(fd)
	if err != nil {
		return "", errNoTerminal
	}
	_, _ = fmt.Fprint(e.stderr, text.Safe(question))
	var answer string
	done := make(chan error, 1)
	go func() {
		var err error
		answer, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return answer, err
	case <-e.interrupted:
		e.notef("")
		return "", errors.Join(errors.New("interrupted"), term.Restore(fd, before))
	}
}

// askHidden asks for a secret without showing it.
func (e *env) askHidden(question string) ([]byte, error) {
	if e.answer != nil {
		return e.answer(question)
	}
	answer, err := e.ask(question, func() (string, error) {
		answer, err := term.ReadPassword(int(e.stdin.Fd()))
		e.notef("")
		return string(answer), err
	})
	return []byte(answer), err
}

// confirm returns nil if yes is set or the user agrees to the question.
func (e *env) confirm(yes bool, question string) error {
	if yes {
		return nil
	}
	agreed, err := e.askYes(question)
	if errors.Is(err, errNoTerminal) {
		return usageError(errors.New("this needs confirming and there is no terminal: add --yes"))
	} else if !agreed {
		return errors.New("not confirmed, so nothing was changed")
	}
	return nil
}

// askLine returns the answer to a question, without the space around it.
func (e *env) askLine(question string) (string, error) {
	answer, err := e.ask(question, func() (string, error) { return bufio.NewReader(e.stdin).ReadString('\n') })
	return strings.TrimSpace(answer), err
}

func (e *env) askYes(question string) (bool, error) {
	answer, err := e.askLine(question + " [y/N] ")
	return strings.EqualFold(answer, "y") || strings.EqualFold(answer, "yes"), err
}
