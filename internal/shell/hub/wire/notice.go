package wire

import "lockbox/internal/rules/org"

// CompareNotices is a call, by a hub or an admin, that gives the digest of its register.
// A hub also sends it unasked to the others, when its own has grown.
type CompareNotices struct {
	_   struct{} `cbor:",toarray"`
	Sum org.NoticeID
}

// NoticeIDs answers CompareNotices. An admin gets it once all that it names is durable.
type NoticeIDs struct {
	_     struct{} `cbor:",toarray"`
	Equal bool
	IDs   []byte // every notice's, end to end; none if the registers are equal
}

// FetchNotices is a call that Notices answers, with the first page of them.
type FetchNotices struct {
	_   struct{} `cbor:",toarray"`
	IDs []org.NoticeID
}

// Notices answers FetchNotices. As an admin's call it hands them over, and Done
// means that they are durable.
type Notices struct {
	_       struct{} `cbor:",toarray"`
	Notices [][]byte
}
