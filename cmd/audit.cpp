#include "admin/audit.h"

#include "operator.h"

namespace freezeframe::audit_command {
namespace {

struct Options {
  OperatorOptions common;
  std::optional<std::string> dataset;
};

Result<> run(const Options& options) {
  const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::reader));
  admin->keep_entries();
  TRY(fetch_catalog(*admin));
  const std::vector<AuditEntry> entries = TRY(list_changes(*admin, options.dataset));
  fmt::print("{}", options.common.json ? audit_as_json(entries) : audit_as_table(entries));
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
                      "List who changed a name, retention, hold, node or credential, and when",
                      "freezeframe audit --dataset live", define);

}  // namespace
}  // namespace freezeframe::audit_command
