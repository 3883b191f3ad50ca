package org

// Serving is the notice that Admin's home serves sign-on.
const Serving NoticeKind = 28
