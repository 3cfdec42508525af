#include "web/routes.h"

#include "console_files.h"
#include "web/access_log.h"
#include "web/prometheus/messages.h"

namespace freezeframe::web {
namespace {

// A page is open to guests only if it honours `Call::guest`.
enum class Open : bool { to_full_readers, to_guests };

struct Route {
  std::string_view path;
  Result<> (*serve)(Call&);
  Open open = Open::to_full_readers;

  Result<> run(Call& call) const {
    if (!call.guest || open == Open::to_guests) return serve(call);
    return fail(ErrorCode::denied, "this page needs a credential for all sensors");
  }
};

// clang-format off
constexpr std::array read_routes{
    Route{"/v1/at", serve_at, Open::to_guests},
    Route{"/v1/range", serve_range, Open::to_guests},
    Route{"/v1/summary", serve_summary, Open::to_guests},
    Route{"/v1/events", serve_events, Open::to_guests},
    Route{"/v1/gaps", serve_gaps, Open::to_guests},
    Route{"/v1/watch", serve_watch, Open::to_guests},
    Route{"/v1/late", serve_late, Open::to_guests},
    Route{"/v1/changes", serve_changes},
    Route{"/v1/digest", serve_digest},
    Route{"/v1/verify", serve_verify},
    Route{"/v1/sensors", serve_sensors, Open::to_guests},
    Route{"/v1/extent", serve_extent, Open::to_guests},
    Route{"/v1/export", serve_export, Open::to_guests},
    Route{"/v1/firings", serve_firings},
    Route{"/v1/audit", serve_audit},
    Route{prometheus::read_path, serve_remote_read, Open::to_guests},
};
// clang-format on

// These are answered however many reads are in progress.
constexpr std::array health_routes{
    Route{"/v1/status", serve_status, Open::to_guests},
    Route{"/healthz", serve_healthz},
    Route{"/metrics", serve_metrics},
    Route{"/ping", serve_ping},
};

Result<> run_read(const Route& route, Call& call) {
  return call.site.read_turns.run(call.site.reads_in_progress, call.response,
                                  [&] { return route.run(call); });
}

Result<> run(std::string_view path, Call& call) {
  std::string known;
  for (const Route& route : read_routes) {
    if (route.path == path) return run_read(route, call);
    known.append(", ").append(route.path);
  }
  for (const Route& route : health_routes) {
    if (route.path == path) return route.run(call);
    known.append(", ").append(route.path);
  }
  for (const ConsoleFile& file : console_files) {
    if (file.path != (path == "/" ? "/index.html" : path)) continue;
    call.response.type = file.type;
    return call.response.write(file.text);
  }
  return fail(ErrorCode::not_found, "there is no such page; try /{}", known);
}

Result<> answer(const Request& request, Call& call) {
  TRY(call.response.check_rights());
  if (takes_line_protocol(request.path)) return serve_line_protocol(request, call);
  Result<> outcome = is_write(request.path) ? serve_write(request, call) : run(request.path, call);
  // The dataset may have been dropped since its reader connected, and another given its name.
  if (!outcome && outcome.error().code == ErrorCode::lost && call.response.untouched() &&
      !is_write(request.path)) {
    call.site.forget_reader(Query(request).take("dataset").value_or(call.site.default_dataset()));
    if (request.posts) return outcome;  // Its body cannot be read again.
    call.query = Query(request);
    if (call.guest) call.guest.emplace(request.client->sensors);
    outcome = run(request.path, call);
  }
  return outcome;
}

}  // namespace

Result<> route(Site& site, const Request& request, Response& response) {
  ++site.counts.requests;
  TRY(request.path == "/healthz" ? check_log(request) : log_request(request));
  Call call{site, request, Query(request), response};
  if (request.client && !request.client->sensors.empty()) {
    call.guest.emplace(request.client->sensors);
    response.guest_name = request.client->name;
    response.further_check = [&] { return call.guest->check_still_covers(); };
  }
  Result<> outcome = answer(request, call);
  // The last piece has yet to be sent, and even a refusal may tell of a sensor.
  const Result<> rights = response.check_rights();
  response.further_check = nullptr;
  if (!rights) outcome = rights;
  if (outcome) return {};
  ++site.counts.failures;
  log_refusal(request, outcome.error());
  return call.guest ? fail(Guest::censor(outcome.error())) : outcome;
}

}  // namespace freezeframe::web
