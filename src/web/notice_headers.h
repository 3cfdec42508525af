// The commands' notices, as headers. docs/http.md lists them.
#pragma once

#include "frontend/notices.h"
#include "web/call.h"

namespace freezeframe::web {

// A span that is not stable fails here, so that it is not waited for twice.
Result<> add_span_headers(const Read& read, Response& response,
                          std::span<const std::string> conditions = {});

void add_summary_headers(const Read& read, Response& response);  // Besides those of its span.
void add_picture_headers(const Read& read, const Picture& picture, Response& response);
void add_headers_beside_gaps(const Read& read, Response& response);
void add_late_log_headers(const Read& read, Response& response);

// "Freezeframe-Sensors-" and `what`, unless there are none. Without a list, the count is unknown.
void add_count_of(std::string_view what, const std::optional<std::vector<std::string>>& sensors,
                  Response& response);

}  // namespace freezeframe::web
