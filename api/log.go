package api

// HeaderLog, on a request, names the log that its sender means. A validator of
// another log answers WrongLog before it looks at anything else in the request.
const HeaderLog = "Weir-Log"

// WrongLog refuses a request whose HeaderLog names another log than the validator's.
const WrongLog Reason = "wrong_log"
