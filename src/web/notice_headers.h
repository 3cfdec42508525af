// The commands' notices, as headers. docs/http.md lists them.
#pragma once

#include "frontend/notices.h"
#include "web/call.h"

namespace freezeframe::web {

// A span that is not stable fails here, so that it is not waited for twice.
Result<> add_span_headers(const Read& read, Response& response,
                          std::span<const std::string> conditions = {});

// The same for the pictures at each `step` of a span, or else for its matrix.
Result<> add_series_headers(const Read& read, std::optional<Duration> step, Response& response);

void add_summary_headers(const Read& read, Response& response);  // Besides those of its span.
void add_picture_headers(const Read& read, const Picture& picture, Response& response);
void add_headers_beside_gaps(const Read& read, Response& response);
void add_late_log_headers(const Read& read, Response& response);

}  // namespace freezeframe::web
