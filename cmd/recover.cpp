#include <unistd.h>

#include <thread>

#include "admin/diagnosis.h"
#include "admin/holdup.h"
#include "admin/losses_foreseen.h"
#include "admin/lost_sensors.h"
#include "admin/lost_sites.h"
#include "admin/stand_ins.h"
#include "operator.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe::recover_command {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration ask_every = directory::timing::repeat_every;
constexpr int rounds_max = 300;

// A group that has just restarted looks stuck for a moment, and must not be forced.
constexpr Duration settle_time = 1s;

constexpr Duration roster_patience = 20s;

// A span ends a little ahead of the clocks, and records are late until then.
constexpr Duration span_end_patience = 1min;

constexpr const char* risk =
    "The missing replicas may have saved records, and given pictures, that the disks here lack.\n"
    "So every read that needs such a group in its span is `lost`, for ever. Records of the span\n"
    "that gateways still hold go to the late log. Bringing the missing replicas back, even with\n"
    "empty disks, loses nothing if two disks are sound.\n";

constexpr const char* risk_of_one =
    "Where only one replica is left, other nodes take the places of the missing two. Make sure\n"
    "that those are really down: if they are only cut off, they are still saving records, and all\n"
    "of those will be given up.\n";

struct Options {
  OperatorOptions common;
  bool trust_disks = false;
  bool yes = false;
};

struct Waits {
  std::map<GroupId, Nodes> helped;  // With the replicas that answer, and any stand-ins.
  std::map<GroupId, StandIns> stand_ins;
  std::vector<Holdup> all;
  std::vector<GroupId> groups;  // All that wait.
  Survey survey;
};

Result<Waits> find_waits(Admin& admin) {
  const Survey survey = TRY(take_survey(admin));
  Waits waits{.stand_ins = choose_stand_ins(survey)};
  for (const auto& [id, group] : survey.catalog->groups) {
    const GroupStatus& status = survey.status.at(id);
    if (!lacks_majority(group, status) && !waits_on_a_split(group, status)) continue;
    if (!unasked_replicas(survey, group).empty()) {
      if (const std::optional<Holdup> holdup = holdup_of(survey, group))
        return fail(ErrorCode::unsafe, "{}", holdup->why);
    }
    waits.groups.push_back(id);
    if (std::optional<Holdup> holdup = holdup_of(survey, group)) waits.all.push_back(*holdup);
    if (!trusting_disks_would_help(group, status) && !waits.stand_ins.contains(id)) continue;
    for (const auto& [node, replica] : status) waits.helped[id].push_back(node);
  }
  for (const auto& [id, stand_ins] : waits.stand_ins) {
    for (const Amend::Replace& each : stand_ins) {
      if (!contains(waits.helped[id], each.joining)) waits.helped[id].push_back(each.joining);
    }
  }
  waits.survey = survey;
  return waits;
}

std::string foresee_loss(const Group& group, const GroupStatus& status) {
  if (group.id == directory_group)
    return "The directory may lose its latest changes, and other groups may then prove to wait";
  const std::string name =
      fmt::format("Recovering {} of '{}'", describe_group(group.id), printable(group.dataset));
  const Instant known = known_final(status);
  const bool is_archive = std::ranges::any_of(status, [](const auto& each) {
    return each.second.config && each.second.config->settings.kind == DatasetKind::archive;
  });
  if (is_archive || group.state == Group::State::forming) return name + " loses no instant";
  if (known == beginning_of_time) return name + " may lose every instant up to the recovery";
  return fmt::format("{} may lose every instant after {}, up to the recovery", name,
                     format_instant(known));
}

// E8. It is not given up, but the replicas that are left cannot give it.
void warn_of_absent_history(const Group& group, const GroupStatus& status) {
  const std::optional<ShortSpan> absent = short_span_of(group, status);
  if (!absent || absent->copies > 0) return;
  fmt::print(stderr,
             "The replicas that are left have yet to fetch the history of {} up to {}. Reads of it "
             "exit 5 until a node that has it returns, and the group then takes it back. So keep "
             "the missing nodes' disks.\n",
             describe_group(group.id), format_instant(absent->span.to));
}

Result<> get_consent(const Options& options, const Waits& waits) {
  for (const Holdup& holdup : waits.all) fmt::print(stderr, "{}.\n", printable(holdup.why));
  fmt::print(stderr, "\n");
  for (const auto& [id, nodes] : waits.helped) {
    const Group& group = waits.survey.catalog->groups.at(id);
    TRY(check_missing_are_unheard(waits.survey, group));
    TRY(check_can_mark_loss(waits.survey, group));
    fmt::print(stderr, "{}.\n", foresee_loss(group, waits.survey.status.at(id)));
    warn_of_absent_history(group, waits.survey.status.at(id));
  }
  fmt::print(stderr, "\n{}{}\n", risk, waits.stand_ins.empty() ? "" : risk_of_one);
  if (!options.trust_disks) return fail(ErrorCode::unsafe, "give --trust-disks to take that risk");
  if (options.yes || isatty(STDIN_FILENO) == 0) return {};
  if (answers_yes("Take that risk?")) return {};
  return fail(ErrorCode::unsafe, "nothing was done");
}

// I9. The directory has logged the recovery of any group but itself by now.
ClusterStatus ask_for_trust(Admin& admin, std::map<GroupId, Nodes> waiting, const Waits& waits) {
  ClusterStatus answers;
  for (const auto& [id, nodes] : waits.helped) {
    const Group& known = waits.survey.catalog->groups.at(id);
    const Duration lead = lead_of_other_groups(waits.survey, known);
    Amend amend{.trust_disks = true, .clock = wall_now() + lead, .is_noted = true};
    if (waits.stand_ins.contains(id)) amend.stand_ins = waits.stand_ins.at(id);
    amend.is_forming = known.state == Group::State::forming;
    if (amend.stand_ins.empty() && !amend.is_forming && lead == 0ns) continue;
    if (const auto group = waiting.extract(id))
      answers.merge(admin.ask_replicas({{id, group.mapped()}}, amend, timing::answer_wait));
  }
  answers.merge(admin.ask_replicas(waiting, Amend{.trust_disks = true, .clock = wall_now()},
                                   timing::answer_wait));
  return answers;
}

using Losses = std::map<GroupId, LostSpan>;

// What the group has given up that it had not `before`. Several terms may each have added a span.
std::optional<LostSpan> newly_lost(const GroupStatus& status, const GroupStatus& before) {
  std::optional<LostSpan> lost;
  for (const GivenUp& span : best_informed(status)->config->given_up) {
    const auto had_it = [&](const auto& each) {
      return is_verified(each.second) && std::ranges::count(each.second.config->given_up, span) > 0;
    };
    if (span.after >= span.through || span.through <= known_final(before) ||
        std::ranges::any_of(before, had_it))
      continue;
    if (!lost) lost = {span.after, span.through};
    lost = {std::min(lost->after, span.after), std::max(lost->through, span.through)};
  }
  return lost;
}

Result<Losses> trust(Admin& admin, std::map<GroupId, Nodes> waiting, const Waits& waits) {
  Losses losses;
  for (int round = 0; round < rounds_max; ++round) {
    for (const auto& [id, status] : ask_for_trust(admin, waiting, waits)) {
      const auto verified = [](const auto& each) { return is_verified(each.second); };
      if (std::ranges::count_if(status, verified) < 2 || has_open_split(status)) continue;
      waiting.erase(id);
      if (const auto lost = newly_lost(status, waits.survey.status.at(id))) losses[id] = *lost;
    }
    if (waiting.empty()) return losses;
    std::this_thread::sleep_for(ask_every);
  }
  return fail(
      ErrorCode::unavailable,
      "{} has been told to trust its disks, and may still recover; see `freezeframe status`",
      describe_group(waiting.begin()->first));
}

// I9. The directory answers for the groups that it has never seen forced, so it hears of this
// first.
Result<Losses> trust_and_note(Admin& admin, const Waits& waits) {
  std::map<GroupId, Nodes> waiting = waits.helped;
  NoteRecovery note;
  for (const auto& [id, nodes] : waiting) note.groups.push_back(id);
  if (const auto directory = waiting.extract(directory_group))
    TRY(trust(admin, {{directory_group, directory.mapped()}}, waits));
  if (const Result<> noted = admin.change(note); !noted) {
    if (!waiting.empty()) {
      return fail(noted.error().code, "the directory must log a recovery before it is forced: {}",
                  noted.error().message);
    }
    fmt::print(stderr, "`audit` may not show this recovery: {}\n", noted.error().message);
  }
  return trust(admin, waiting, waits);
}

// A group with stand-ins still seems to wait until the catalogue has its new roster.
Result<Waits> find_waits_after(Admin& admin, const Waits& recovered) {
  const auto deadline = std::chrono::steady_clock::now() + roster_patience;
  const auto was_recovered = [&](GroupId id) { return recovered.stand_ins.contains(id); };
  for (;; std::this_thread::sleep_for(ask_every)) {
    std::ignore = admin.catalog(Admin::default_patience);
    Waits waits = TRY(find_waits(admin));
    if (std::ranges::none_of(waits.groups, was_recovered) ||
        std::chrono::steady_clock::now() > deadline)
      return waits;
  }
}

Result<std::string> keep_lost_ids(Admin& admin) {
  const std::map<std::string, std::size_t> counts = TRY(keep_ids_of_lost_sensors(admin));
  std::string text;
  for (const auto& [dataset, count] : counts) {
    text += fmt::format(
        "The directory had lost {} of the sensors of '{}'. Their records are now "
        "those of retired sensors, named `lost-ID`.\n",
        count, printable(dataset));
  }
  return text;
}

Result<std::string> leave_lost_sites(Admin& admin) {
  const std::vector<ReplaceReplica> moves = moves_out_of_lost_sites(TRY(take_survey(admin)));
  for (const ReplaceReplica& move : moves) {
    // The directory may have begun the same by itself.
    const Result<> begun = admin.change(move);
    if (!begun && begun.error().code == ErrorCode::unavailable) return fail(begun.error());
  }
  if (moves.empty()) return "";
  return fmt::format("Replacing the lost site's other replicas: {}.\n", moves.size());
}

Result<> run(const Options& options) {
  const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::admin));
  Json recovered = Json::array();
  Json lost = Json::array();
  Instant lost_through = beginning_of_time;
  std::string text;
  Waits waits = TRY(find_waits(*admin));
  if (!waits.all.empty()) {
    // A group may be on nodes that the directory has lost, and it seeks only among those it knows.
    if (!admin->stale()) std::ignore = admin->learn_nodes();
    std::this_thread::sleep_for(settle_time);
    waits = TRY(find_waits(*admin));
  }
  // While the directory itself waits, the other groups are unknown, so they take a second pass.
  for (int pass = 0; pass < 2 && !waits.helped.empty(); ++pass) {
    TRY(get_consent(options, waits));
    const Losses losses = TRY(trust_and_note(*admin, waits));
    for (const auto& [id, nodes] : waits.helped) {
      recovered.push_back(id == directory_group ? Json("directory") : Json(id));
      text += fmt::format("Recovered {} on {}.\n", describe_group(id), describe_nodes(nodes));
    }
    for (const auto& [id, span] : losses) {
      const std::string after = format_instant(span.after);
      const std::string through = format_instant(span.through);
      lost.push_back({{"group", id}, {"after", after}, {"through", through}});
      text += fmt::format("In {}, the instants after {} and up to {} are lost.\n",
                          describe_group(id), after, through);
      lost_through = std::max(lost_through, span.through);
    }
    waits = TRY(find_waits_after(*admin, waits));
  }
  if (const Instant now = wall_now(); lost_through > now)
    std::this_thread::sleep_for(std::min(lost_through - now, span_end_patience));
  if (options.trust_disks && !admin->stale()) text += TRY(keep_lost_ids(*admin));
  if (!recovered.empty() && !admin->stale()) text += TRY(leave_lost_sites(*admin));
  if (text.empty() && waits.all.empty()) text = "No group is waiting, so nothing was done.\n";
  options.common.print({{"recovered", recovered}, {"lost", lost}}, text);
  if (waits.all.empty()) return {};
  const Holdup& first = waits.all.front();
  return fail(first.kind == Holdup::Kind::lost ? ErrorCode::lost : ErrorCode::unavailable,
              "trusting disks cannot help here: {}", first.why);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  // Brings back a group that cannot prove its disks to be up to date, a gain that has no figure.
  // Off, since it gives up a span of history. Turn it on only if the missing replica cannot return,
  // even empty. See journal/what-a-forced-recovery-gives-up.md.
  app.add_flag("--trust-disks", options->trust_disks,
               "Go on with the disks that are left. Without it, only say what that may lose");
  app.add_flag("--yes", options->yes, "Do not ask first, even on a terminal");
  return [options] { return run(*options); };
}

const Command command(Section::operate, "recover",
                      "Restart groups that wait for a replica which will not come back",
                      "freezeframe recover --trust-disks", define);

}  // namespace
}  // namespace freezeframe::recover_command
