#include "web/access_log.h"

#include "runtime/clock.h"
#include "text/json_line.h"
#include "text/time_text.h"

namespace freezeframe::web {
namespace {

using Json = nlohmann::ordered_json;

// A console asks for the two that are left out every second, and they have no records.
bool is_logged(const Request& request) {
  return request.path.starts_with("/v1/") && request.path != "/v1/status" &&
         request.path != "/v1/extent";
}

bool write_line(const Request& request, std::string_view event, const Json& details) {
  if (!request.client) return true;
  Json line{{"time", format_instant(wall_now())},
            {"level", "info"},
            {"event", event},
            {"who", request.client->name},
            {"certificate", request.client->serial},
            {"page", request.path}};
  line.update(details);
  const std::string text = json_line(line);
  return std::fwrite(text.data(), 1, text.size(), stderr) == text.size();
}

}  // namespace

Result<> log_request(const Request& request) {
  if (!is_logged(request)) return {};
  Json query = Json::object();
  for (const auto& [name, value] : request.query) query[name].push_back(value);
  if (write_line(request, "request", {{"query", query}})) return {};
  return fail(ErrorCode::unavailable, "the server cannot write its log of requests");
}

void log_refusal(const Request& request, const Error& error) {
  if (!is_logged(request) && error.code != ErrorCode::denied) return;
  write_line(request, "request_failed", {{"error", name_of(error.code)}, {"why", error.message}});
}

}  // namespace freezeframe::web
