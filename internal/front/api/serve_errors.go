package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"syscall"

	"lockbox/internal/base/text"
	"lockbox/internal/front/transfer"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/files"
	"lockbox/internal/shell/signer"
)

func badRequest(format string, args ...any) error {
	return &Error{Code: CodeBadRequest, Message: fmt.Sprintf(format, args...)}
}

var (
	errNoRoute = errors.New("the API has no such call")
	errMethod  = errors.New("this call does not take that method")
	errRange   = errors.New("the range cannot be read, or lies outside the file")
)

// plainRefusals stand in for the answers that net/http gives as plain text.
var plainRefusals = map[int]error{
	http.StatusNotFound:                     errNoRoute,
	http.StatusMethodNotAllowed:             errMethod,
	http.StatusRequestedRangeNotSatisfiable: errRange,
}

// shorten cuts the middle out of a message that quotes a huge path.
func shorten(message string) string {
	const half = 1000
	if len(message) <= 2*half {
		return message
	}
	return message[:half] + "..." + message[len(message)-half:]
}

// causes gives each known error its status, its code, and what to do next where
// the error does not say.
var causes = []struct {
	err    error
	status int
	code   string
	advice string
}{
	{replica.ErrCatchingUp, http.StatusServiceUnavailable, CodeCatchingUp, ""},
	{replica.ErrRemoved, http.StatusForbidden, "removed", ""},
	{files.ErrFetchStalled, http.StatusServiceUnavailable, "not-here", ""},
	{replica.ErrNotHere, http.StatusServiceUnavailable, "not-here", ""},
	{replica.ErrLocking, http.StatusServiceUnavailable, "not-here", ""},
	{replica.ErrLeaving, http.StatusServiceUnavailable, "busy", ""},
	{replica.ErrPaused, http.StatusServiceUnavailable, "paused", ""},
	{replica.ErrLost, http.StatusInternalServerError, "damaged", ""},
	{replica.ErrUnheld, http.StatusInternalServerError, "damaged", ""},
	{replica.ErrDamaged, http.StatusInternalServerError, "damaged", ""},
	{circle.ErrWrongPhrase, http.StatusForbidden, "wrong-phrase", ""},
	{circle.ErrMistyped, http.StatusForbidden, "wrong-phrase", ""},
	{device.ErrNoRescues, http.StatusConflict, "no-rescues", ""},
	{device.ErrTooOldForStandby, http.StatusConflict, CodeIncomplete, ""},
	{device.ErrNoProposal, http.StatusPreconditionFailed, "changed", ""},
	{device.ErrMayBeOld, http.StatusConflict, CodeIncomplete, "upgrade it and let it meet this device, or run `lockbox init --new-circle`, which keeps the files"},
	{device.ErrUnheard, http.StatusConflict, CodeIncomplete, "bring one in reach, or propose the phrase and confirm it"},
	{device.ErrMayHaveReturned, http.StatusConflict, CodeIncomplete, ""},
	{device.ErrLeftWork, http.StatusConflict, CodeLeftWork, ""},
	{errLocked, http.StatusLocked, "locked", ""},
	{errStale, http.StatusPreconditionFailed, "changed", ""},
	{errRelisted, http.StatusPreconditionFailed, "changed", ""},
	{replica.ErrLeftDamaged, http.StatusConflict, CodeIncomplete, "tell the hub's admin, discard nothing meanwhile, and run this again once that is repaired"},
	{replica.ErrLeftIncomplete, http.StatusConflict, CodeIncomplete, "switch the other members on, recover any other removed device, and run this again; if none has it, `--discard` drops the rest"},
	{replica.ErrLeftCarries, http.StatusConflict, CodeIncomplete, ""},
	{replica.ErrDepotBehind, http.StatusServiceUnavailable, "no-depot", "try again, and if a hub stays down, have an admin start it or take it off the list"},
	{replica.ErrNoDepot, http.StatusServiceUnavailable, "no-depot", "`lockbox doctor` says why"},
	{errTaken, http.StatusPreconditionFailed, "exists", ""},
	{errBusy, http.StatusServiceUnavailable, "busy", ""},
	{files.ErrBusy, http.StatusServiceUnavailable, "busy", ""},
	{errNoRoute, http.StatusNotFound, "no-route", ""},
	{errMethod, http.StatusMethodNotAllowed, "no-route", ""},
	{errRange, http.StatusRequestedRangeNotSatisfiable, "bad-range", ""},
	{syscall.EFBIG, http.StatusRequestEntityTooLarge, "too-large", "a file holds 1 EiB at most"},
	{transfer.ErrBadStream, http.StatusBadRequest, CodeBadRequest, ""},
	{io.ErrUnexpectedEOF, http.StatusBadRequest, CodeBadRequest, "the request was cut short"},
	{syscall.ELOOP, http.StatusConflict, "is-link", "it is a link, and `lockbox ls -l` shows where to"},
	{syscall.EXDEV, http.StatusConflict, CodeIgnored, "another device has deleted that directory, so move the ignored files in it one by one"},
	{replica.ErrTaken, http.StatusConflict, CodeIgnored, ""},
	{syscall.EBUSY, http.StatusBadRequest, CodeBadRequest, "the top of the folder cannot be moved or deleted"},
	{context.Canceled, http.StatusServiceUnavailable, codeStopped, "the device stopped"},
	{net.ErrClosed, http.StatusServiceUnavailable, codeStopped, "the device stopped"},
	{syscall.ENOSPC, http.StatusInsufficientStorage, "no-space", ""},
	{syscall.ENOTEMPTY, http.StatusConflict, "not-empty", ""},
	{syscall.EISDIR, http.StatusConflict, CodeIsDirectory, ""},
	{syscall.ENOTDIR, http.StatusConflict, CodeNotDirectory, ""},
	{syscall.EINVAL, http.StatusBadRequest, CodeBadRequest, ""},
	{folder.ErrPathTooLong, http.StatusBadRequest, CodeBadRequest, ""},
	{syscall.ENAMETOOLONG, http.StatusBadRequest, CodeBadRequest, "a name holds 255 bytes at most"},
	{signer.ErrGone, http.StatusBadRequest, CodeBadRequest, ""},
	{fs.ErrExist, http.StatusConflict, "exists", ""},
	{fs.ErrNotExist, http.StatusNotFound, CodeNotFound, ""},
}

func explain(err error) (status int, failure *Error) {
	if failure, ok := errors.AsType[*Error](err); ok {
		if failure.Code == CodeWaiting {
			return http.StatusGatewayTimeout, failure
		}
		if failure.Code == CodeIncomplete || failure.Code == CodeIgnored {
			return http.StatusConflict, failure
		}
		return http.StatusBadRequest, failure
	}
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok && pathErr.Path == "" {
		pathErr.Path = "/"
	}
	for _, cause := range causes {
		if errors.Is(err, cause.err) {
			if cause.advice != "" {
				err = fmt.Errorf("%w: %s", err, cause.advice)
			}
			return cause.status, &Error{Code: cause.code, Message: err.Error(), Lost: lostPaths(err)}
		}
	}
	return http.StatusInternalServerError, &Error{Code: "failed", Message: err.Error()}
}

func lostPaths(err error) (paths []string) {
	if lost, ok := errors.AsType[*replica.LostError](err); ok {
		for _, path := range lost.Paths {
			paths = append(paths, text.Safe(path))
		}
	}
	return paths
}
