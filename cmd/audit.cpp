#include "directory/audit.h"

#include "operator.h"
#include "text/table.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

using directory::AuditEvent;
using Json = nlohmann::ordered_json;

struct Options {
  OperatorOptions common;
  std::optional<std::string> dataset;
};

// Without TLS, only the client's own word says who it is.
std::string who_made(const Author& author) {
  if (author.certificate.empty()) return author.user;
  return author.user.empty() ? author.certificate : author.certificate + " (" + author.user + ")";
}

Json json_of(const AuditEvent& event) {
  const auto text = [](const std::string& each) { return each.empty() ? Json() : Json(each); };
  const auto instant = [](const std::optional<Instant>& each) {
    return each && *each < end_of_time ? Json(format_instant(*each)) : Json();
  };
  return {{"when", instant(event.time)},
          {"who", text(who_made(event.author))},
          {"certificate", text(event.author.certificate)},
          {"dataset", text(event.dataset)},
          {"what", event.what},
          {"subject", text(event.subject)},
          {"before", text(event.before)},
          {"after", text(event.after)},
          {"in_force_after", instant(event.in_force_after)}};
}

std::vector<std::string> row_of(const AuditEvent& event) {
  std::string in_force;
  if (event.in_force_after) {
    in_force = *event.in_force_after < end_of_time ? format_instant(*event.in_force_after)
                                                   : "only with --current-names";
  }
  return {event.time ? format_instant(*event.time) : "unknown",
          event.time ? who_made(event.author) : "unknown",
          event.dataset,
          event.what,
          event.subject,
          event.before,
          event.after,
          in_force};
}

Result<> run(const Options& options) {
  const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::reader));
  admin->keep_entries();
  TRY(fetch_catalog(*admin));
  std::vector<AuditEvent> events =
      TRY(directory::audit_of(admin->entries(), {format_instant, format_duration}));
  if (options.dataset) {
    std::erase_if(events, [&](const AuditEvent& each) { return each.dataset != options.dataset; });
    if (events.empty()) TRY(admin->cached()->dataset(*options.dataset));
  }
  Json list = Json::array();
  Table table({"WHEN", "WHO", "DATASET", "WHAT", "OF", "BEFORE", "AFTER", "IN FORCE AFTER"});
  for (const AuditEvent& event : events) {
    options.common.json ? list.push_back(json_of(event)) : table.add(row_of(event));
  }
  options.common.print({{"changes", std::move(list)}}, table.take());
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  app.add_option("--dataset", options->dataset, "Only this one's changes, even if it was dropped")
      ->type_name("NAME");
  return [options] { return run(*options); };
}

const Command command(Section::operate, "audit",
                      "List who changed a name, rate, retention or hold, or forced a recovery",
                      "freezeframe audit --dataset live", define);

}  // namespace
}  // namespace freezeframe
