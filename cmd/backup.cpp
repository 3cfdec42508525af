#include "admin/backup/backup.h"

#include "class_moves.h"
#include "operator.h"
#include "text/table.h"
#include "text/time_text.h"

namespace freezeframe::backup_command {
namespace {

using Json = nlohmann::ordered_json;
using Copies = std::vector<backup::EarlierCopy>;

struct Options {
  OperatorOptions common;
  std::string folder;
  std::string checked;
  std::string listed;
  std::string pruned;
  std::string confirmed;
  backup::Choice choice;
  std::optional<std::string> older_than;
  bool yes = false;
  bool dropped = false;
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

bool is_finite(Instant instant) { return instant > beginning_of_time && instant < end_of_time; }
std::string text_of(Instant instant) { return is_finite(instant) ? format_instant(instant) : "-"; }
Json json_of(Instant instant) {
  return is_finite(instant) ? Json(format_instant(instant)) : Json();
}

std::string text_of(std::optional<std::uint64_t> records) {
  return records ? std::to_string(*records) : "-";
}

const char* reason_for(const backup::EarlierCopy& copy) {
  return copy.dropped ? "dropped" : "expired";
}

Json json_of(const Copies& copies) {
  Json listed = Json::array();
  for (const backup::EarlierCopy& copy : copies) {
    Json spans = Json::array();
    for (const Hold& span : copy.spans)
      spans.push_back({{"from", json_of(span.from)}, {"to", json_of(span.to)}});
    listed.push_back({{"copy", copy.number},
                      {"name", copy.cut.name},
                      {"why", reason_for(copy)},
                      {"kept_since", format_instant(copy.kept_since)},
                      {"records", copy.records ? Json(*copy.records) : Json()},
                      {"spans", spans}});
  }
  return listed;
}

// A copy with several spans has a row for each.
std::string table_of(const Copies& copies) {
  Table table({"COPY", "DATASET", "WHY", "KEPT SINCE", "RECORDS", "FROM", "UP TO"});
  for (const backup::EarlierCopy& copy : copies) {
    const Hold first = copy.spans.empty() ? Hold{end_of_time, end_of_time} : copy.spans.front();
    table.add({std::to_string(copy.number), printable(copy.cut.name), reason_for(copy),
               format_instant(copy.kept_since), text_of(copy.records), text_of(first.from),
               text_of(first.to)});
    for (std::size_t i = 1; i < copy.spans.size(); ++i)
      table.add({"", "", "", "", "", text_of(copy.spans[i].from), text_of(copy.spans[i].to)});
  }
  return table.take();
}

std::string count_of(const Copies& copies) {
  return fmt::format("{} earlier {}", copies.size(), copies.size() == 1 ? "copy" : "copies");
}

// What a command has to say besides its datasets.
struct Report {
  std::string verdict;
  const char* changed_key = nullptr;  // For the earlier copies that it has dealt with, in JSON.
  std::string_view changed_heading;   // And as text.
  bool lists_earlier = false;
};

std::string text_of_copies(const backup::Outcome& outcome, const Report& report) {
  std::string text;
  if (!outcome.changed.empty())
    text += fmt::format("\n{}\n{}", report.changed_heading, table_of(outcome.changed));
  if (outcome.earlier.empty()) return text;
  if (report.lists_earlier) return fmt::format("{}\n{}", text, table_of(outcome.earlier));
  return fmt::format(
      "{}The folder also has {}, of what was dropped or has expired; see `freezeframe backup "
      "--list`.\n",
      text, count_of(outcome.earlier));
}

Result<> print(const Options& options, const backup::Outcome& outcome, const Report& report) {
  Table table({"DATASET", "UP TO", "RECORDS"});
  Json datasets = Json::array();
  Json at;
  std::string holds;
  for (const backup::Outcome::Dataset& dataset : outcome.datasets) {
    table.add({printable(dataset.name), text_of(dataset.at), text_of(dataset.records)});
    const Json instant = json_of(dataset.at);
    datasets.push_back({{"name", dataset.name},
                        {"at", instant},
                        {"records", dataset.records ? Json(*dataset.records) : Json()},
                        {"hold", dataset.holds.empty() ? Json() : Json(dataset.holds.front())},
                        {"holds", dataset.holds},
                        {"lost_through", json_of(dataset.lost_through.value_or(end_of_time))}});
    if (!instant.is_null() && (at.is_null() || instant < at)) at = instant;
    if (dataset.stalled_with_revision) warn_of_stall(dataset, *dataset.stalled_with_revision);
    if (dataset.lost_through) {
      holds +=
          fmt::format("Reads of '{}' after {} and up to {} are `lost`.\n", printable(dataset.name),
                      text_of(dataset.at), text_of(*dataset.lost_through));
    }
    for (const std::uint32_t hold : dataset.holds) {
      holds += fmt::format(
          "Hold {0} keeps '{1}' from its retention, until `freezeframe hold drop {0} --dataset "
          "{1}`.\n",
          hold, printable(dataset.name));
    }
  }
  Json json{{"at", at},
            {"bytes", outcome.bytes},
            {"new_bytes", outcome.new_bytes},
            {"datasets", datasets},
            {"earlier", json_of(outcome.earlier)}};
  if (report.changed_key != nullptr) json[report.changed_key] = json_of(outcome.changed);
  options.common.print(json, fmt::format("{}{}\n{}{}", table.take(), report.verdict, holds,
                                         text_of_copies(outcome, report)));
  for (const std::string& warning : outcome.warnings)
    fmt::print(stderr, "{}\n", printable(warning));
  if (outcome.failure) return fail(*outcome.failure);
  return {};
}

std::string size_of(const backup::Outcome& outcome) {
  return fmt::format("The backup has {}.", describe_bytes(outcome.bytes));
}

Result<> prune(const Options& options) {
  backup::Pruning pruning{options.choice};
  if (options.older_than)
    pruning.older_than = TRY(parse_limit("--older-than", *options.older_than));
  TRY(check_not_months("--older-than", options.older_than.value_or("")));
  if (pruning.older_than && *pruning.older_than < 0ns)
    return fail(ErrorCode::usage, "--older-than cannot be negative");
  if (!pruning.older_than && options.choice.datasets.empty() && options.choice.copies.empty())
    return fail(ErrorCode::usage, "say what to prune: --dataset NAME, --copy N or --older-than D");
  const auto ask = [&](const Copies& copies) -> Result<> {
    if (options.yes) return {};
    fmt::print(stderr, "{}", table_of(copies));
    return confirm_deletion(count_of(copies));
  };
  const backup::Outcome outcome = TRY(backup::prune(options.pruned, pruning, ask));
  return print(options, outcome,
               {fmt::format("Pruned {}. {}", count_of(outcome.changed), size_of(outcome)), "pruned",
                "Deleted:"});
}

Result<> confirm(const Options& options) {
  if (!backup::is_url(options.confirmed) || options.choice.datasets.size() != 1)
    return fail(ErrorCode::usage,
                "--confirm takes a tier's URL and one --dataset, as `status` shows");
  const std::size_t count = TRY(
      backup::confirm_branch(options.confirmed, options.choice.datasets.front(), options.dropped));
  options.common.print(
      Json{{"given_up", count}},
      count == 0
          ? "The dataset has no other open branch.\n"
          : fmt::format("Gave up {} {}. What is given up can be restored for seven more days.\n",
                        count, count == 1 ? "branch" : "branches"));
  return {};
}

Result<> back_up(const Options& options) {
  if (!options.confirmed.empty()) return confirm(options);
  if (options.pruned.empty() && !options.choice.datasets.empty())
    return fail(ErrorCode::usage, "--dataset requires --prune or --confirm");
  if (std::ranges::any_of(std::array{options.folder, options.pruned}, backup::is_url))
    return fail(ErrorCode::usage,
                "this takes a folder. For an object store, see `dataset set --tier`");
  if (!options.pruned.empty()) return prune(options);
  if (!options.listed.empty()) {
    const backup::Outcome outcome = TRY(backup::list(options.listed));
    const bool is_tier = backup::is_url(options.listed);
    return print(
        options, outcome,
        {.verdict = is_tier ? "Each can be restored up to that instant." : size_of(outcome),
         .lists_earlier = true});
  }
  if (!options.checked.empty()) {
    const backup::Outcome outcome = TRY(backup::check(options.checked));
    return print(options, outcome,
                 {fmt::format("All {} are whole.", describe_bytes(outcome.bytes))});
  }
  if (options.folder.empty())
    return fail(ErrorCode::usage, "give --to DIR, --check DIR, --list DIR or --prune DIR");
  if (options.common.cluster.empty())
    return fail(ErrorCode::usage, "give --cluster FILE, or set FREEZEFRAME_CLUSTER");
  const backup::Outcome outcome = TRY(backup::back_up(options.common.cluster, options.folder));
  return print(options, outcome,
               {fmt::format("Copied {}. {}", describe_bytes(outcome.new_bytes), size_of(outcome)),
                "kept", "The cluster no longer has all of these, so they stay until pruned:"});
}

std::array<CLI::Option*, 2> add_choice(CLI::App& app, backup::Choice& choice,
                                       const char* of_dataset, const char* of_copy) {
  return {
      app.add_option("--dataset", choice.datasets, of_dataset)
          ->type_name("NAME")
          ->allow_extra_args(false),
      app.add_option("--copy", choice.copies, of_copy)->type_name("N")->allow_extra_args(false)};
}

Action define_backup(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  app.get_option("--cluster")->required(false);
  std::vector<CLI::Option*> modes;
  const auto add_mode = [&](const char* name, std::string& folder, const char* meaning) {
    CLI::Option* mode = app.add_option(name, folder, meaning)->type_name("DIR");
    for (CLI::Option* other : modes) mode->excludes(other);
    return modes.emplace_back(mode);
  };
  add_mode("--to", options->folder, "A new folder, or the last backup's");
  add_mode("--check", options->checked, "Only read a backup or a tier through, with no cluster");
  add_mode("--list", options->listed,
           "Only list the datasets and earlier copies of a backup, or of a tier's URL");
  CLI::Option* pruning =
      add_mode("--prune", options->pruned,
               "Only delete earlier copies, which have what was dropped or has expired");
  CLI::Option* confirming =
      add_mode(
          "--confirm", options->confirmed,
          "Only say which branch of a dataset in a tier is the real one, and give up the others")
          ->type_name("URL");
  const auto [dataset, copy] =
      add_choice(app, options->choice,
                 "Prune those of this dataset, which may be repeated; or confirm this branch",
                 "Prune this one; may be repeated");
  copy->needs(pruning);
  app.add_flag("--dropped", options->dropped, "The dataset was dropped: give up all its branches")
      ->needs(confirming);
  app.add_option("--older-than", options->older_than, "Prune those that have been kept this long")
      ->type_name("D")
      ->needs(pruning);
  app.add_flag("--yes", options->yes, "Do not ask first")->needs(pruning);
  return [options] { return back_up(*options); };
}

// The catalogue is taken after the records, so it may have a change of class that they lack.
void finish_moves(const Options& options, const backup::Outcome& outcome) {
  const Result<std::unique_ptr<Admin>> admin = options.common.connect(Role::admin);
  if (!admin || !(*admin)->catalog(Admin::default_patience)) return;
  for (const backup::Outcome::Dataset& restored : outcome.datasets) {
    const CatalogPtr catalog = (*admin)->cached();
    const Dataset* dataset = catalog->find(restored.name);
    if (dataset == nullptr || dataset->classes.empty()) continue;
    const Result<> moved =
        carry_out_moves(options.common, **admin, restored.name, dataset->select({}));
    if (!moved) fmt::print(stderr, "In '{}', {}.\n", restored.name, moved.error().message);
  }
}

Action define_restore(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  app.add_option("--from", options->folder, "A backup's folder, or a tier's URL")
      ->type_name("URL_OR_DIR")
      ->required();
  app.add_option("--as", options->choice.new_name, "Give the one --dataset this name")
      ->type_name("NEW");
  app.add_flag("--salvage", options->choice.salvage,
               "With --as: take all that each group of a tier has uploaded, though its last "
               "pictures are partial");
  add_choice(app, options->choice, "Only this dataset, even if it was dropped; may be repeated",
             "Take its dataset from this earlier copy (see `backup --list`); may be repeated");
  return [options]() -> Result<> {
    const backup::Outcome outcome =
        TRY(backup::restore(options->common.cluster, options->folder, options->choice));
    finish_moves(*options, outcome);
    return print(*options, outcome,
                 {fmt::format("Restored {}.", describe_bytes(outcome.bytes)), "restored",
                  "From earlier copies:"});
  };
}

const Command backup_command(Section::operate, "backup",
                             "Copy what is new in the cluster to a folder, under load",
                             "freezeframe backup --to /mnt/vault/grid", define_backup);
const Command restore_command(Section::operate, "restore",
                              "Restore datasets from a backup or a tier",
                              "freezeframe restore --from /mnt/vault/grid", define_restore);

}  // namespace
}  // namespace freezeframe::backup_command
