// The pages of `freezeframe serve`. docs/http.md describes them.
#pragma once

#include "web/call.h"
#include "web/write_body.h"

namespace freezeframe::web {

// Finds the page that a request names, and runs it.
Result<> route(Site& site, const Request& request, Response& response);

// reads.cpp
Result<> serve_at(Call& call);
Result<> serve_range(Call& call);
Result<> serve_late(Call& call);
Result<> serve_summary(Call& call);
Result<> serve_events(Call& call);
Result<> serve_gaps(Call& call);
Result<> serve_digest(Call& call);
Result<> serve_verify(Call& call);

// changes.cpp
Result<> serve_changes(Call& call);

// export.cpp
Result<> serve_export(Call& call);

// write.cpp
Result<> check_may_write(const Request& request, const Site& site);
Result<Coding> coding_of(const Request& request, Response& response);
Result<> serve_write(const Request& request, Call& call);

// influx.cpp
Result<> serve_line_protocol(const Request& request, Call& call);
Result<> serve_ping(Call& call);

// remote_read.cpp
Result<> serve_remote_read(Call& call);

// watch.cpp
Result<> serve_watch(Call& call);
Result<> serve_followed_events(Call& call, const std::vector<std::string>& conditions);

// catalogue.cpp
Result<> serve_sensors(Call& call);
Result<> serve_extent(Call& call);
Result<> serve_firings(Call& call);
Result<> serve_audit(Call& call);

// health.cpp
Result<> serve_status(Call& call);
Result<> serve_healthz(Call& call);
Result<> serve_metrics(Call& call);

}  // namespace freezeframe::web
