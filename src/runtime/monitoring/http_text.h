// What the monitoring pages and `serve` both need of HTTP's syntax.
#pragma once

#include <map>
#include <string>

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe::runtime {

// As a Date header has it: "Sun, 06 Nov 1994 08:49:37 GMT".
std::string http_date(Instant instant);

// A request's target is a path, or a whole URL (RFC 9112, 3.2.2).
struct HttpTarget {
  std::string host;  // Of a whole URL. It then outranks the Host header.
  std::string path;
  std::multimap<std::string, std::string> query;  // Decoded as forms are.
};

Result<HttpTarget> parse_http_target(std::string_view text);

}  // namespace freezeframe::runtime
