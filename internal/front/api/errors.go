package api

import "errors"

// Error is the body of every failed response.
type Error struct {
	Message string `json:"error"`
	Code    string `json:"code"`
	// Saved is the change that is safe here, if Code is CodeWaiting, CodeIgnored or CodeIncomplete.
	Saved *Change `json:"saved,omitempty"`
	// Lost has the paths of all the saves that a sync has found to be lost. They are given only once.
	Lost []string `json:"lost,omitempty"`

	status int // of the response that a client read it from
}

func (e *Error) Error() string { return e.Message }

// Codes of the errors that clients branch on.
const (
	// CodeWaiting says that a change is safe on this device, but has not reached
	// the level that was asked for.
	CodeWaiting = "waiting"
	// CodeIgnored is CodeWaiting for files that never will, since they are ignored.
	CodeIgnored = "ignored"
	// CodeIncomplete says that an undo, or the restore of a tree, did what it could, and that this is not all.
	CodeIncomplete = "incomplete"
	// CodeLeftWork says that a hub which is to be given up may have a removed device's last work.
	CodeLeftWork     = "left-work"
	CodeCatchingUp   = "catching-up"
	CodeBadRequest   = "bad-request"
	CodeWrongPhrase  = "wrong-phrase"
	CodeNotFound     = "not-found"
	CodeIsDirectory  = "is-directory"
	CodeNotDirectory = "not-directory"
)

// HasCode reports whether err is the device's answer with that code.
func HasCode(err error, code string) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Code == code
}

// OnlySaved reports whether err says that a change is on this device, though not
// at the level that was asked for.
func OnlySaved(err error) bool { return HasCode(err, CodeWaiting) || HasCode(err, CodeIgnored) }
