// Who asked for what: a line of JSON on standard error for each request that has a credential.
// A request waits for its own line, and is not answered without it.
#pragma once

#include "web/http.h"

namespace freezeframe::web {

// Before it is answered. It fails if the line cannot be written within 5 s.
Result<> log_request(const Request& request);

// Fails for as long as `log_request` would.
Result<> check_log(const Request& request);

void log_refusal(const Request& request, const Error& error);

}  // namespace freezeframe::web
