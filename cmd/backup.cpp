#include "admin/backup/backup.h"

#include "operator.h"
#include "text/table.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  OperatorOptions common;
  std::string folder;
  std::string checked;
};

void warn_of_stall(const backup::Outcome::Dataset& dataset, Instant revision) {
  if (dataset.saved_through) {
    fmt::print(stderr,
               "'{}' was stalled at {}, and its revisions at {}. The backup also has the records "
               "that were saved past that, up to {}.\n",
               printable(dataset.name), format_instant(dataset.at), format_instant(revision),
               format_instant(*dataset.saved_through));
    return;
  }
  fmt::print(stderr,
             "'{}' was stalled, so the backup has its records only up to {}, and its revisions up "
             "to {}.\n",
             printable(dataset.name), format_instant(dataset.at), format_instant(revision));
}

Result<> print(const Options& options, const backup::Outcome& outcome, const std::string& verdict) {
  Table table({"DATASET", "UP TO", "RECORDS"});
  Json datasets = Json::array();
  Json at;
  std::string holds;
  for (const backup::Outcome::Dataset& dataset : outcome.datasets) {
    const bool finite = dataset.at > beginning_of_time && dataset.at < end_of_time;
    table.add({printable(dataset.name), finite ? format_instant(dataset.at) : "-",
               dataset.records ? std::to_string(*dataset.records) : "-"});
    const Json instant = finite ? Json(format_instant(dataset.at)) : Json();
    datasets.push_back({{"name", dataset.name},
                        {"at", instant},
                        {"records", dataset.records ? Json(*dataset.records) : Json()},
                        {"hold", dataset.hold ? Json(*dataset.hold) : Json()}});
    if (finite && (at.is_null() || instant < at)) at = instant;
    if (dataset.stalled_with_revision) warn_of_stall(dataset, *dataset.stalled_with_revision);
    if (!dataset.hold) continue;
    holds += fmt::format(
        "Hold {0} keeps '{1}' from its retention, until `freezeframe hold drop {0} --dataset "
        "{1}`.\n",
        *dataset.hold, printable(dataset.name));
  }
  options.common.print({{"at", at},
                        {"bytes", outcome.bytes},
                        {"new_bytes", outcome.new_bytes},
                        {"datasets", datasets}},
                       fmt::format("{}{}\n{}", table.take(), verdict, holds));
  return {};
}

Result<> back_up(const Options& options) {
  if (!options.checked.empty()) {
    const backup::Outcome outcome = TRY(backup::check(options.checked));
    return print(options, outcome, fmt::format("All {} are whole.", describe_bytes(outcome.bytes)));
  }
  if (options.folder.empty()) return fail(ErrorCode::usage, "give --to DIR, or --check DIR");
  if (options.common.cluster.empty())
    return fail(ErrorCode::usage, "give --cluster FILE, or set FREEZEFRAME_CLUSTER");
  const backup::Outcome outcome = TRY(backup::back_up(options.common.cluster, options.folder));
  return print(options, outcome,
               fmt::format("Copied {}. The backup has {}.", describe_bytes(outcome.new_bytes),
                           describe_bytes(outcome.bytes)));
}

Action define_backup(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  app.get_option("--cluster")->required(false);
  CLI::Option* to = app.add_option("--to", options->folder, "A new folder, or the last backup's")
                        ->type_name("DIR");
  app.add_option("--check", options->checked, "Only read a backup through, with no cluster")
      ->type_name("DIR")
      ->excludes(to);
  return [options] { return back_up(*options); };
}

Action define_restore(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  app.add_option("--from", options->folder, "The backup")->type_name("DIR")->required();
  return [options]() -> Result<> {
    const backup::Outcome outcome = TRY(backup::restore(options->common.cluster, options->folder));
    return print(*options, outcome, fmt::format("Restored {}.", describe_bytes(outcome.bytes)));
  };
}

const Command backup_command(Section::operate, "backup",
                             "Copy what is new in the cluster to a folder, under load",
                             "freezeframe backup --to /mnt/vault/grid", define_backup);
const Command restore_command(Section::operate, "restore", "Fill a new cluster from a backup",
                              "freezeframe restore --from /mnt/vault/grid", define_restore);

}  // namespace
}  // namespace freezeframe
