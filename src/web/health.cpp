// The pages that say how the cluster, and this server, are doing.
#include <fmt/format.h>

#include "admin/credential_warnings.h"
#include "admin/diagnosis.h"
#include "admin/lag_ranking.h"
#include "runtime/clock.h"
#include "runtime/security/tls.h"
#include "text/json_line.h"
#include "text/time_text.h"
#include "web/routes.h"
#include "web/timing.h"

namespace freezeframe::web {
namespace {

// Why new records cannot be saved or read. A slow gateway or one dead replica is no such reason.
std::vector<std::string> outages_in(const Survey& survey, const Diagnosis& diagnosis) {
  std::vector<std::string> outages;
  for (const auto& [id, group] : survey.catalog->groups) {
    const bool needed = id == directory_group || group.dataset == diagnosis.dataset;
    const std::optional<Holdup> holdup = needed ? holdup_of(survey, group) : std::nullopt;
    if (!holdup) continue;
    if (holdup->kind == Holdup::Kind::disk || lacks_majority(group, survey.status.at(id))) {
      outages.push_back(holdup->why);
    }
  }
  const bool stalled =
      diagnosis.lateness && diagnosis.lag > *diagnosis.lateness + timing::stalled_after;
  if (outages.empty() && stalled) {
    outages.push_back(diagnosis.held_by ? diagnosis.held_by->why : "the frontier has stopped");
  }
  return outages;
}

// Only what the console needs in order to show records.
Result<> serve_guests_status(Call& call, const Guest& guest) {
  const bool is_named = call.query.has("dataset");
  std::string name = call.take_dataset();
  TRY(call.query.finish());
  const std::shared_ptr<const Survey> survey = TRY(call.site.recent_survey());
  const CatalogPtr& catalog = survey->catalog;
  std::vector<std::string> names;
  for (const auto& [each, dataset] : catalog->datasets) {
    if (!guest.sensors_in(dataset).empty()) names.push_back(each);
  }
  if (std::ranges::count(names, name) == 0) {
    if (!survey->has_writer && (is_named || names.empty()))
      return fail(ErrorCode::unavailable, "the directory does not answer");
    if (is_named || names.empty()) return Guest::nothing_matches();
    name = names.front();
  }
  return call.response.write(
      json_line(nlohmann::ordered_json{{"dataset", name},
                                       {"datasets", names},
                                       {"now", format_instant(wall_now())},
                                       {"archive", catalog->find(name)->archive},
                                       {"only_sensors", guest.globs()}}));
}

}  // namespace

Result<> serve_status(Call& call) {
  if (call.guest) return serve_guests_status(call, *call.guest);
  const std::string dataset = call.take_dataset();
  const std::optional<std::string> why = call.query.take("why");
  TRY(call.query.finish());
  if (why) {
    const Duration span = TRY(parse_lag_span(*why));
    return call.response.write(json_line(to_json(TRY(call.site.rank_holders(dataset, span)))));
  }
  const std::shared_ptr<const Survey> survey = TRY(call.site.recent_survey());
  Diagnosis diagnosis = TRY(diagnose(*survey, dataset));
  const ClusterFile cluster = TRY(read_cluster_file(call.site.cluster_file()));
  std::ranges::move(warnings_of_credentials(cluster, *survey->catalog),
                    std::back_inserter(diagnosis.warnings));
  return call.response.write(json_line(to_json(diagnosis)));
}

Result<> serve_healthz(Call& call) {
  const std::shared_ptr<const Survey> survey = TRY(call.site.recent_survey());
  const auto outages = outages_in(*survey, TRY(diagnose(*survey, call.take_dataset())));
  if (!outages.empty()) return fail(ErrorCode::unavailable, "{}", fmt::join(outages, "; "));
  call.response.type = text_type;
  return call.response.write("ok\n");
}

Result<> serve_metrics(Call& call) {
  const Site::Counts& counts = call.site.counts;
  Metrics page;
  add_process_metrics(page);
  page.counter("http_requests_total", "HTTP requests.", static_cast<double>(counts.requests));
  page.counter("http_failures_total", "HTTP requests that were refused or cut short.",
               static_cast<double>(counts.failures));
  for (const auto& [status, count] : {std::pair("saved", counts.saved_values.load()),
                                      {"late", counts.late_values},
                                      {"spooled", counts.spooled_values},
                                      {"refused", counts.refused_values}}) {
    page.counter("http_line_values_total",
                 "Values of line protocol, by what their senders were told.",
                 static_cast<double>(count), {{"status", status}});
  }
  page.counter("http_unreadable_lines_total", "Lines that were not line protocol.",
               static_cast<double>(counts.unreadable_lines));
  page.gauge("http_reads_in_progress", "Reads being answered, subscriptions included.",
             static_cast<double>(call.site.reads_in_progress.used()));
  if (const ClusterFile cluster = TRY(read_cluster_file(call.site.cluster_file()));
      cluster.uses_tls()) {
    const auto tls = TRY(runtime::TlsContext::create(cluster, {Role::reader}));
    add_expiry_metric(page, tls->certificate_expiry());
  }
  call.response.type = "text/plain; version=0.0.4; charset=utf-8";
  return call.response.write(page.text());
}

}  // namespace freezeframe::web
