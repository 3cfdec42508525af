#include "directory/editor.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/overloaded.h"
#include "base/version.h"
#include "directory/decide.h"
#include "directory/labels.h"
#include "directory/names.h"
#include "directory/placement.h"
#include "directory/registration.h"
#include "directory/timing.h"
#include "wire/message.h"

namespace freezeframe::directory {
namespace {

constexpr Slot directory_slot{1};

// One request is served each turn, so these few wait only during a takeover or a burst.
constexpr std::size_t requests_max = 256;
constexpr std::size_t unacked_batches_max = 256;
constexpr std::size_t unacked_bytes_max = 4 << 20;

constexpr std::size_t entry_size_max = batch_size_max - 1024;

}  // namespace

Editor::Editor(NodeId node, Network& network, EntryLog& log, Replay& replay, const Nodes& roster,
               std::uint64_t seed)
    : node_(node),
      network_(network),
      log_(log),
      writer_(network, {.group = directory_group,
                        .roster = roster,
                        .slot = directory_slot,
                        .nonce = Nonce{seed},
                        .owner = fmt::format("node {}", raw(node))}),
      reconciler_(network),
      replay_(replay) {}

bool Editor::in_charge() const { return has_slot() && log_.stream() == writer_.stream(); }

bool Editor::deposed() const {
  if (!contains(writer_.replicas(), node_)) return true;
  if (has_slot()) return log_.stream() > writer_.stream();
  return writer_.state() != StreamWriter::State::opening;
}

bool Editor::is_settled() const {
  return writer_.unacked().empty() && catalog_.version <= log_.size();
}

Nodes Editor::nodes_unless_forced(GroupId group) const {
  const Group* found = catalog_.find(group);
  if (!in_charge() || catalog_.version < log_.size() || found == nullptr ||
      catalog_.forced.contains(group)) {
    return {};
  }
  return replicas_of(*found);
}

void Editor::submit(Peer from, RequestId id, AskChange asked) {
  const auto waiting = std::ranges::find(requests_, id, &Request::id);
  if (waiting != requests_.end()) {
    waiting->from = from;
    if (asked.withdrawn == true) waiting->asked.withdrawn = true;
  } else if (requests_.size() < requests_max) {
    requests_.push_back({from, id, std::move(asked)});
  }
}

void Editor::on_group_message(NodeId from, GroupId group, const GroupMessage& message, Now now) {
  if (const auto* status = std::get_if<ReplicaStatus>(&message)) {
    reconciler_.on_status(from, group, *status, now);
    for (Request& request : requests_) {
      const auto tied = request.tied.find(group);
      if (tied != request.tied.end() && is_verified(*status)) tied->second.insert(from);
    }
  } else if (is_one_of<AskListing>(message)) {
    reconciler_.on_listing_wanted(from, group);
  } else if (group == directory_group) {
    writer_.on_message(from, message, now);
    answer_acked();
  }
}

Uptime Editor::on_turn(Now now) {
  if (!in_charge()) return writer_.on_turn(now);
  Uptime next = never;
  if (catalog_.version < log_.size()) {
    replay_.take_some(log_);
    CHECK(!replay_.has_failed, "the directory's own log replays");
    next = now.steady;
  } else if (!std::exchange(has_recalled_, true)) {
    reconciler_.recall(replay_.losses);
    next = now.steady;
  } else if (writer_.unacked().empty() && reconciler_.due() <= now.steady) {
    // The reconciler acts on other groups, so it must see nothing that may yet be undone.
    Edits edits = reconciler_.tend(catalog_, *writer_.config(), now);
    if (!edits.empty()) {
      const Entry entry{.edits = std::move(edits), .author{"the directory"}, .own_time = now.wall};
      CHECK(write(entry, now), "the reconciler's edits fit");
    }
    next = now.steady;
  } else if (const auto request = next_request(now);
             request != requests_.end() && writer_.unacked().size() < unacked_batches_max &&
             writer_.unacked_bytes() < unacked_bytes_max) {
    if (serve(*request, now)) requests_.erase(request);
    next = now.steady;
  } else if (writer_.unacked().empty()) {
    next = reconciler_.due();
  }
  return std::min(next, writer_.on_turn(now));
}

// Those that wait for a group let the others pass. The reconciler's rounds bring the next turn.
std::deque<Editor::Request>::iterator Editor::next_request(Now now) {
  return std::ranges::find_if(requests_, [&](Request& request) {
    const Change& change = request.asked.change;
    if (replay_.trace_of(request.id) != Changed::Trace::none || request.asked.withdrawn == true ||
        (may_give_ids(change) && !awaits_a_name(catalog_, change) && !request.silent_group()))
      return true;
    request.waits_until = std::min(request.waits_until, now.steady + timing::groups_awaited);
    return now.steady >= request.waits_until;
  });
}

// The catalogue may have lost ids that it gave out, and only the groups can tell.
Result<> Editor::may_give_ids(const Change& change) const {
  const Losses& losses = reconciler_.losses();
  const auto check = [&](const Dataset* dataset) -> Result<> {
    if (dataset == nullptr || dataset->state != Dataset::State::open) return {};
    std::optional<GroupId> unheard = losses.unheard_of(*dataset);
    if (!unheard) unheard = losses.lost_group(*dataset);
    // The stand-ins of lost sensors must not come before their span is given up.
    if (!unheard && has_unlisted_sensors(*dataset, losses.sensors_shown(*dataset)))
      unheard = dataset->groups.front();
    if (!unheard) return {};
    return fail(
        ErrorCode::unavailable,
        "'{}' takes no new sensor or group until two replicas of {} have told the directory "
        "which ids are taken; see `freezeframe status`",
        dataset->name, describe_group(*unheard));
  };
  if (const auto* adding = std::get_if<AddGroup>(&change))
    return check(catalog_.find(adding->dataset));
  if (const auto* registration = std::get_if<RegisterSensors>(&change)) {
    const Dataset* dataset = catalog_.find(registration->dataset);
    Result<> heard = check(dataset);
    const auto is_new = [&](const SensorSpec& spec) { return dataset->find(spec.name) == nullptr; };
    if (!heard && std::ranges::any_of(registration->sensors, is_new)) return heard;
  } else if (is_one_of<CreateDataset>(change)) {
    for (const auto& [name, dataset] : catalog_.datasets) {
      if (!dataset.archive) TRY(check(&dataset));
    }
  }
  return {};
}

bool Editor::serve(Request& request, Now now) {
  const std::uint64_t batch = writer_.sent().count + 1;
  Result<> outcome;
  if (replay_.trace_of(request.id) != Changed::Trace::none) {
    RARE_PATH("directory: a change is asked for again");
  } else if (request.asked.withdrawn == true) {
    outcome = write({.request = request.id}, now);
  } else {
    const bool has_waited = !request.tied.empty();
    outcome = make_change(request, now);
    if (!has_waited && !request.tied.empty()) return false;
  }
  if (writer_.sent().count < batch) writer_.send(writer_.sent().seal, {}, now);
  replies_.push_back({batch, request.from, request.id,
                      outcome ? std::nullopt : std::optional(outcome.error()),
                      replay_.trace_of(request.id)});
  return true;
}

std::optional<GroupId> Editor::Request::silent_group() const {
  for (const auto& [group, heard] : tied) {
    if (heard.size() <= roster_size / 2) return group;
  }
  return std::nullopt;
}

Result<> Editor::check_tied_groups(Request& request, const Edits& edits) {
  std::set<GroupId> needed = groups_relabelled_by(catalog_, edits);
  std::erase_if(needed, [this](GroupId group) { return reconciler_.losses().has_heard(group); });
  const std::set<GroupId> tied = groups_tied_by(catalog_, edits);
  needed.insert(tied.begin(), tied.end());
  for (const GroupId group : needed) {
    if (!request.tied.try_emplace(group).second) continue;
    reconciler_.ask_soon(group);
    request.waits_until = never;
  }
  const std::optional<GroupId> silent = request.silent_group();
  if (!silent) return {};
  if (!tied.contains(*silent)) {
    return fail(
        ErrorCode::unavailable,
        "nothing was changed: {} has not answered since the directory's writer started, and "
        "may know of a change of labels that the directory has lost; see `freezeframe status`",
        describe_group(*silent));
  }
  return fail(ErrorCode::unavailable,
              "nothing was changed: a change of a sensor's class or labels needs each class that "
              "it is in, ever was in or goes to, and a name that is used again needs the group of "
              "the sensor that had it. "
              "But {} does not answer; see `freezeframe status`",
              describe_group(*silent));
}

Result<> Editor::make_change(Request& request, Now now) {
  const auto& [change, author, followed, withdrawn] = request.asked;
  if (followed && catalog_.dropped_groups.contains(followed->anchor))
    return fail(ErrorCode::not_found, "dataset '{}' was dropped", followed->dataset);
  if (!author.user.empty()) TRY(check_text("the user's name", author.user));
  // U2. A restore encodes each entry again, and would leave out what its release does not know.
  if (is_one_of<RestoreEntry>(change) && !withdrawn) return fail(too_old_error("`restore`"));
  const std::uint32_t least_group_id =
      is_one_of<CreateDataset, AddGroup>(change) ? reconciler_.losses().free_group_id(catalog_) : 0;
  // Clocks that are behind must not take a retired sensor out of pictures early.
  Instant time = now.wall;
  if (const auto* retire = std::get_if<RetireSensors>(&change))
    time = std::max(time, reconciler_.passed_by(retire->dataset, catalog_));
  const bool dates_classes = writer_.config()->level >= FeatureLevel::release_0_9;
  Entry entry{request.id, TRY(decide(catalog_, change, time, least_group_id, dates_classes)),
              now.wall, author};
  // A new dataset is the way out when a group is gone, so it cannot wait for that group.
  if (!is_one_of<CreateDataset>(change)) TRY(may_give_ids(change));
  if (const auto* registration = std::get_if<RegisterSensors>(&change)) {
    const Dataset& dataset = *catalog_.find(registration->dataset);
    TRY(check_ids_are_new(dataset, entry.edits, reconciler_.losses().sensors_shown(dataset)));
    TRY(check_room_for_sensors(dataset, entry.edits, writer_.config()->level));
  }
  if (!is_one_of<RestoreEntry>(change)) {
    TRY(check_tied_groups(request, entry.edits));
    TRY(reconciler_.label_losses().check_hide_none(catalog_, entry.edits));
  }
  if (const auto* note = std::get_if<NoteRecovery>(&change)) entry.recovered = note->groups;
  if (const auto* note = std::get_if<NoteCredentials>(&change)) {
    std::ranges::copy_if(note->credentials, std::back_inserter(entry.credentials),
                         [this](const NoteCredentials::Credential& each) {
                           const auto known = catalog_.credentials.find(each.serial);
                           return known == catalog_.credentials.end() ||
                                  known->second != each.revoked;
                         });
  }
  if (const auto* restored = std::get_if<RestoreEntry>(&change); restored && restored->is_history) {
    entry = TRY(deserialize<Entry>(restored->entry.span()));
    entry.request = request.id;
  }
  if (entry.edits.empty() && entry.recovered.empty() && entry.credentials.empty()) return {};
  return write(entry, now);
}

// The seal never moves, so the store never rewrites these batches and the group never forgets
// their streams.
Result<> Editor::write(const Entry& entry, Now now) {
  BatchContent content{.edits = serialize(entry)};
  if (content.edits.size() > entry_size_max) {
    return fail(ErrorCode::invalid, "the change takes {} bytes, and the limit is {}; split it",
                content.edits.size(), entry_size_max);
  }
  CHECK(replay_.take(entry), "a decided edit applies");
  if (writer_.config()->level >= FeatureLevel::release_0_9)
    content.edits = replay_.chains.pack(entry, std::move(content.edits));
  replay_.trace.add(content.edits);
  writer_.send(writer_.sent().seal, content, now);
  reconciler_.notice(entry, catalog_);
  return {};
}

void Editor::answer_acked() {
  while (const std::optional<Batch> batch = writer_.take_acked()) {
    log_.take(*batch);
    if (replies_.empty() || replies_.front().batch != batch->number) continue;
    const Reply& reply = replies_.front();
    const Changed changed{reply.error, log_.size(), reply.trace};
    network_.send(reply.to, {directory_group, DirectoryMessage{reply.id, changed}});
    replies_.pop_front();
  }
}

}  // namespace freezeframe::directory
