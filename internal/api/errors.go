package api

// Error is the body of every failed response.
type Error struct {
	Message string `json:"error"`
	Code    string `json:"code"`
}

func (e *Error) Error() string { return e.Message }

// Codes of the errors that clients branch on.
const (
	// CodeWaiting says that a change is safe on this device, but has not reached
	// the level that was asked for.
	CodeWaiting    = "waiting"
	CodeBadRequest = "bad-request"
	CodeNotFound   = "not-found"
)
