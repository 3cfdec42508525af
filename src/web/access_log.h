// Who asked for what: a line of JSON on standard error for each request that has a credential.
// A request waits for its own line, and is not answered without it.
#pragma once

#include <span>

#include "web/http.h"
#include "web/prometheus/messages.h"

namespace freezeframe::web {

// Before it is answered. It fails if the line cannot be written within 5 s.
Result<> log_request(const Request& request);

// The same for what a remote read selects, which is in its body.
Result<> log_selectors(const Request& request, std::span<const prometheus::Selector> selectors);

// Fails for as long as `log_request` would.
Result<> check_log(const Request& request);

void log_refusal(const Request& request, const Error& error);

}  // namespace freezeframe::web
