#include "node/hosted_group.h"

#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "base/fail.h"
#include "base/overloaded.h"
#include "base/version.h"
#include "directory/directory_service.h"
#include "directory/timing.h"
#include "history/base.h"
#include "log/recovery.h"
#include "node/ceiling_file.h"
#include "node/frontier_speed.h"
#include "node/key_service.h"
#include "node/move_check.h"
#include "node/read_service.h"
#include "node/timing.h"
#include "tier/directory_tier.h"
#include "wire/life_marker.h"

namespace freezeframe {
namespace {

constexpr std::size_t probe_bytes = 64 << 10;

Result<> try_writing(Disk& disk, const std::string& path) {
  const std::shared_ptr<File> file = TRY(disk.create(path));
  Result<> written = file->write(0, Bytes(probe_bytes));
  if (written) written = file->sync();
  TRY(disk.remove(path));
  return written;
}

// R2. The term is noted first; or afterwards, if the disk was too full for that.
void erase_but_for_retirement(const storage::Folder& folder, Term term) {
  const Result<> noted = folder.save(storage::retired_name, term);
  std::ignore = History::erase(*folder.disk, folder.path);
  if (!noted) std::ignore = folder.save(storage::retired_name, term);
}

// The mark comes first, so that a crash part-way leaves nothing that looks like a replica. If the
// disk is too full even for that, it comes last.
Result<> erase_for_good(Disk& disk, const std::string& folder, Life life) {
  const auto mark = [&]() -> Result<> {
    const std::string path = folder + std::string(dropped_suffix);
    if (!disk.open(path)) {
      const std::shared_ptr<File> file = TRY(disk.create(path));
      if (file->write(0, storage::wrap(serialize(life)))) std::ignore = file->sync();
    }
    return disk.sync_folder("");
  };
  const Result<> marked = mark();
  if (!TRY(disk.list(folder)).empty()) TRY(History::erase(disk, folder));
  const storage::Folder place{&disk, folder};
  for (const std::string& path :
       {place.path_of(storage::retired_name), place.path_of(storage::tree_name), folder}) {
    std::ignore = disk.remove(path);
  }
  return marked ? marked : mark();
}

Life life_in_mark(Disk& disk, const std::string& folder) {
  const Result<std::shared_ptr<File>> file = disk.open(folder + std::string(dropped_suffix));
  Bytes bytes = storage::wrap(serialize(Life{}));
  if (!file || !storage::read_exactly(**file, 0, bytes)) return {};
  const Result<ByteSpan> payload = storage::unwrap(bytes);
  return payload ? deserialize<Life>(*payload).value_or(Life{}) : Life{};
}

Result<> move_aside(Disk& disk, GroupId group) {
  const std::vector<std::string> names = TRY(disk.list(""));
  for (std::uint32_t number = 1;; ++number) {
    const std::string name = former_folder(group, CopyNumber{number});
    if (std::ranges::binary_search(names, name)) continue;
    TRY(disk.rename(folder_of(group), name));
    return disk.sync_folder("");
  }
}

Error dropped_error() { return {ErrorCode::not_found, "its dataset was dropped"}; }

Result<Term> read_retirement(const storage::Folder& folder) {
  Result<Term> term = folder.load<Term>(storage::retired_name);
  const bool none = !term && (term.error().code == ErrorCode::not_found ||
                              term.error().code == ErrorCode::damaged);
  return none ? Term{} : term;
}

}  // namespace

std::string folder_of(GroupId group) {
  return group == directory_group ? "directory" : fmt::format("group-{}", raw(group));
}

std::string former_folder(GroupId group, CopyNumber number) {
  return fmt::format("{}{}{}", folder_of(group), former_infix, raw(number));
}

std::optional<GroupId> group_in(const std::string& folder) {
  if (folder == folder_of(directory_group)) return directory_group;
  std::uint32_t number = 0;
  std::from_chars(folder.data() + folder.find('-') + 1, folder.data() + folder.size(), number);
  return folder == folder_of(GroupId{number}) ? std::optional(GroupId{number}) : std::nullopt;
}

void refuse_if_read(const Node::Host& host, Peer from, const Message& message,
                    const ReplicaStatus& status) {
  const auto* body = std::get_if<ReadMessage>(&message.body);
  const auto* read = body != nullptr ? std::get_if<Read>(body) : nullptr;
  if (read == nullptr) return;
  const std::string why =
      status.trouble.empty() ? "it has no replica of that group" : status.trouble;
  ReadReply reply{.id = read->id, .outcome = ReadReply::Outcome::refused};
  // If the whole roster says `not_found`, the reader calls the group lost.
  const bool absent = status.role == ReplicaStatus::Role::absent;
  reply.error = {absent ? ErrorCode::not_found : ErrorCode::unavailable, why};
  if (status.config) {
    reply.term = status.config->term;
    reply.roster = status.config->roster;
  }
  host.network.send(from, {message.group, std::move(reply)});
}

// In order of dependence, so that each is destroyed before what it uses.
struct HostedGroup::Parts {
  Parts(Node::Host& host, Workers& workers, GroupId group, std::unique_ptr<LifeMarker> marker,
        std::unique_ptr<History> opened, Now now)
      : copies(std::move(marker)),
        history(std::move(opened)),
        replica(host.id, group, host.network, *history, host.random(), host.row_key, host.site,
                host.cluster, now),
        reads({host.id, group, host.network, replica, *history, host.random()}),
        keys({host.id, group, host.network, replica, *history, host.random()}),
        moves({host.id, group, host.network, replica, *history, 0}),
        ceiling({&host.disk, folder_of(group)}, host.workers) {
    if (const std::optional<Duration> recalled = ceiling.recalled())
      replica.recall_ceiling(*recalled);
    if (group != directory_group) return;
    directory.emplace(DirectoryService::Host{host.id, host.network, replica, *history, host.disk,
                                             folder_of(group), workers, host.shape.segment_bytes,
                                             host.random()});
    if (host.tier.open) cuts.emplace(host.tier, host.id, host.network, workers);
  }

  std::unique_ptr<LifeMarker> copies;  // The store's network.
  std::unique_ptr<History> history;
  protocol::Replica replica;
  ReadService reads;
  KeyService keys;
  MoveCheck moves;
  CeilingFile ceiling;
  std::optional<DirectoryService> directory;
  FrontierSpeed speed;
  std::optional<Duration> unsynced_since;  // In the replica's running time.
  std::optional<tier::DirectoryTier> cuts;
};

HostedGroup::NotifyingWorkers::NotifyingWorkers(Workers& workers, std::function<void()> on_job_done)
    : workers_(workers),
      on_job_done_(std::make_shared<std::function<void()>>(std::move(on_job_done))) {}

void HostedGroup::NotifyingWorkers::run(Lane lane, std::function<void()> job,
                                        std::function<void()> done) {
  workers_.run(lane, std::move(job), [done = std::move(done), tell = std::weak_ptr(on_job_done_)] {
    if (done) done();
    if (const auto on_job_done = tell.lock()) (*on_job_done)();
  });
}

void HostedGroup::NotifyingWorkers::share(std::size_t count,
                                          const std::function<void(std::size_t)>& work) {
  workers_.share(count, work);
}

HostedGroup::HostedGroup(Node::Host& host, GroupId group, bool dropped,
                         std::function<void()> on_job_done, Now now)
    : host_(host),
      group_(group),
      dropped_(dropped),
      workers_(host.workers, std::move(on_job_done)) {
  if (dropped) life_ = life_in_mark(host.disk, folder_of(group));
  if (!dropped) open(now);
}

HostedGroup::~HostedGroup() = default;

protocol::Replica* HostedGroup::replica() { return parts_ ? &parts_->replica : nullptr; }
History* HostedGroup::history() { return parts_ ? parts_->history.get() : nullptr; }

bool HostedGroup::admits(Peer from, const Message& message, Now now) {
  const auto* body = std::get_if<GroupMessage>(&message.body);
  bool admitted =
      parts_ ? parts_->replica.admits(from, message, now) : !differ(life_, message.life);
  if (parts_) {
    life_ = parts_->replica.state().vote.origin.life;
    parts_->copies->life = parts_->replica.state().shown_life;
  }
  if (const auto* drop = std::get_if<Drop>(body)) {
    // A peer's mark may be of any life, unless it says which.
    const bool life_is_open = !parts_ && !dropped_ && !is_known(life_);
    if (drop->passed_on && (is_known(life_) ? message.life != life_ : life_is_open))
      admitted = false;
    if (admitted && !is_known(life_)) life_ = message.life;
  }
  // I7. A folder with no life may be a lost dataset's, whose id another group has now.
  if (const auto* ask = std::get_if<AskStatus>(body); ask != nullptr && !ask->moved_to.empty())
    admitted = admitted && is_known(life_) && message.life == life_;
  if (admitted) return true;
  const auto* hello = std::get_if<Hello>(body);
  if (phase_ == Phase::deleted && hello != nullptr && hello->verified) forget_drop();
  if (!is_node(from) && differ(life_, message.life)) refuse_stranger(from, message);
  return false;
}

// It may be this replica that is the stranger, so the client is not told to give up.
void HostedGroup::refuse_stranger(Peer from, const Message& message) const {
  const Error error{ErrorCode::unavailable,
                    "its data is of another life of the dataset than this program knows"};
  refuse_if_read(host_, from, message, {.trouble = error.message});
  const auto* body = std::get_if<GroupMessage>(&message.body);
  if (const auto* poll = std::get_if<Poll>(body); poll != nullptr || std::get_if<Open>(body)) {
    const StreamId stream = poll != nullptr ? poll->stream : StreamId{};
    host_.network.send(from, {group_, Refused{stream, error}});
  }
}

// It was a group of another life that was dropped, and this one has its id.
void HostedGroup::forget_drop() {
  phase_ = Phase::closing;
  after(
      Lane::upkeep,
      [&disk = host_.disk, mark = folder_of(group_) + std::string(dropped_suffix)] {
        if (disk.remove(mark)) std::ignore = disk.sync_folder("");
      },
      [this] {
        dropped_ = false;
        life_ = {};
        phase_ = Phase::closed;
      });
}

void HostedGroup::on_group_message(Peer from, GroupMessage&& message, Now now) {
  dropped_ = dropped_ || is_one_of<Drop>(message);
  if (dropped_) return answer_as_dropped(from, message);
  if (!parts_) return;
  if (may_rest() && rest_.is_news(from, message, now)) wake(now);
  // U2. Such a writer would misread the rows, and could take a batch for saved too soon.
  if (const auto* append = std::get_if<Append>(&message);
      append != nullptr && !append->takes_only_own) {
    const Refused refused{append->batch.stream, too_old_error("writer")};
    return host_.network.send(from, {group_, GroupMessage(refused), life_});
  }
  if (const auto* append = std::get_if<Append>(&message)) lag_.on_append(*append, now.steady);
  if (auto* amend = std::get_if<Amend>(&message); amend != nullptr && amend->trust_disks) {
    // I9. The directory would go on saying that the group is on its old nodes.
    if (!amend->is_noted && host_.has_directory && group_ != directory_group)
      amend->stand_ins.clear();
    if (const protocol::CrashNote* note = parts_->replica.note_before_force())
      put_crash_note(*note);
  }
  if (is_one_of<AskStatus>(message)) forget_an_ended_vacancy();
  if (const auto* ask = std::get_if<AskStatus>(&message); ask != nullptr && is_node(from)) {
    // It is told again in each round, so a writer that dies does not leave it waiting.
    const Duration wait =
        std::clamp<Duration>(ask->history_can_wait, 0ns, 3 * directory::timing::quiet_interval_max);
    parts_->history->put_off_backfill(now.steady + wait);
    if (ask->vacancy) {
      vacancy_was_filled_ &= vacancy_ && vacancy_->filled_by == ask->vacancy->filled_by;
      std::tie(vacancy_, told_of_vacancy_at_) = std::tie(ask->vacancy, now.steady);
    }
  }
  parts_->replica.on_message(from, std::move(message), now);
}

// Should the stand-in join again, it is by somebody's choice, which no later writer may undo.
void HostedGroup::forget_an_ended_vacancy() {
  const Config* config = parts_->replica.state().latest();
  if (!vacancy_ || config == nullptr) return;
  const bool is_filled = contains(config->replicas(), vacancy_->filled_by);
  if (std::exchange(vacancy_was_filled_, is_filled) && !is_filled) vacancy_.reset();
}

void HostedGroup::answer_as_dropped(Peer from, const GroupMessage& message) const {
  const auto send = [&](GroupMessage answer) {
    host_.network.send(from, {group_, std::move(answer), life_});
  };
  if (is_one_of<Hello>(message)) send(Drop{.passed_on = true});
  if (is_one_of<Open>(message)) send(Refused{StreamId{}, dropped_error()});
  if (const auto* poll = std::get_if<Poll>(&message)) send(Refused{poll->stream, dropped_error()});
}

bool HostedGroup::was_used() const {
  const Config* config = parts_ ? parts_->replica.state().latest() : nullptr;
  return !parts_ || (config != nullptr && config->term != Term{});
}

bool HostedGroup::lacks(Life life) const {
  return differ(life_, life) || (parts_ && parts_->replica.state().latest() == nullptr);
}

bool HostedGroup::keeps_a_copy() const {
  return parts_ && (parts_->replica.state().in_roster() || parts_->replica.state().has_left);
}

bool HostedGroup::may_rest() const {
  if (phase_ != Phase::running) return phase_ == Phase::deleted;
  CHECK(parts_, "a running group has its parts");
  if (parts_->replica.state().has_left) return false;
  const Config* config = parts_->replica.state().latest();
  return config == nullptr || (config->finished() && config->next_roster.empty());
}

bool HostedGroup::is_well() const {
  if (!parts_ || !parts_->replica.state().in_roster()) return true;
  return parts_->replica.verified() && parts_->replica.state().working() &&
         parts_->history->usage().trouble.empty();
}

void HostedGroup::wake(Now now) {
  if (parts_ && resting(now)) parts_->replica.greet_peers(true);
  rest_.wake(now);
}

void HostedGroup::greet_peers() const {
  if (parts_ && parts_->replica.state().in_roster()) parts_->replica.greet_peers(false);
}

CatalogPtr HostedGroup::settled_catalog() const {
  return parts_ && parts_->directory ? parts_->directory->settled_catalog() : nullptr;
}

// A directory that has been forced may have lost its word of another recovery.
void HostedGroup::answer_canvass(GroupId group, CanvassAnswer& answer) const {
  if (phase_ != Phase::running || !parts_->directory) return;
  parts_->directory->add_sighting(group, answer);
  const protocol::ReplicaState& state = parts_->replica.state();
  if (!state.verified || !state.working() || state.current->joint ||
      !contains(state.current->roster, host_.id) ||
      state.current->recovery.value_or(Recovery()).term != Term{}) {
    return;
  }
  answer.directory_term = state.current->term;
  answer.listed_on = parts_->directory->nodes_unless_forced(group);
}

void HostedGroup::overhear(NodeId from, GroupId group, const GroupMessage& message, Now now) {
  if (parts_ && parts_->directory) parts_->directory->on_group_message(from, group, message, now);
  const auto* status = std::get_if<ReplicaStatus>(&message);
  if (parts_ && parts_->cuts && status != nullptr)
    parts_->cuts->on_status(from, group, *status, now.steady);
}

void HostedGroup::on_message(Peer from, Message&& message, Now now) {
  if (!parts_ || (parts_->replica.state().committed && !parts_->replica.state().in_roster())) {
    refuse_if_read(host_, from, message, status(now));
    if (!parts_ || std::holds_alternative<ReadMessage>(message.body)) return;
  }
  if (!is_node(from)) parts_->replica.on_client_heard(from, now);
  if (!is_node(from) && may_rest() && !is_well()) wake(now);
  std::visit(Overloaded{
                 [&](ReadMessage& body) {
                   if (const auto* read = std::get_if<Read>(&body))
                     parts_->replica.on_read(from, *read);
                   parts_->reads.on_message(from, std::move(body), now);
                 },
                 [&](KeyMessage& body) {
                   const auto* frontier = std::get_if<Frontier>(&body);
                   if (frontier != nullptr && is_node(from))
                     parts_->moves.on_frontier(node_of(from), *frontier);
                   parts_->keys.on_message(from, std::move(body), now);
                 },
                 [&](CopyMessage& body) {
                   if (const auto* ask = std::get_if<AskChunk>(&body);
                       ask != nullptr && ask->search)
                     return on_search(from, *ask->search);
                   const auto* chunk = std::get_if<FileChunk>(&body);
                   if (chunk != nullptr && parts_->cuts && is_node(from))
                     parts_->cuts->on_vouchers(chunk->vouchers);
                   parts_->history->on_message(from, std::move(body), now);
                 },
                 [&](DirectoryMessage& body) {
                   if (parts_->directory) parts_->directory->on_message(from, std::move(body), now);
                 },
                 [&](GroupMessage& body) { on_group_message(from, std::move(body), now); },
             },
             message.body);
}

// E8. Only a replica that works knows all that its branch has given up.
void HostedGroup::search_for_records() {
  std::optional<std::vector<Hold>> spans = parts_->history->take_search();
  const protocol::ReplicaState& state = parts_->replica.state();
  if (!spans || !state.working()) return;
  RARE_PATH("node: every node is asked for records");
  const AskChunk ask{.serial = unasked_serial,
                     .file = any_records,
                     .search = RecordSearch{std::move(*spans), state.current->given_up}};
  for (const NodeId node : host_.cluster.all)
    parts_->copies->send(peer_of(node), {group_, CopyMessage(ask)});
}

// One that works is asked as a peer. Its compactor would sweep away any file made for an offer.
void HostedGroup::on_search(Peer from, const RecordSearch& search) {
  const protocol::ReplicaState& state = parts_->replica.state();
  if (is_node(from) && is_known(life_) && !(state.verified && state.in_roster()))
    answer_search(*parts_->history, state.vote, CopyNumber{}, from, search);
}

void HostedGroup::on_disconnect(Peer peer, Now now) {
  if (!parts_) return;
  parts_->replica.on_disconnect(peer);
  parts_->reads.on_disconnect(peer, now);
  parts_->keys.on_disconnect(peer, now);
  if (parts_->directory) parts_->directory->on_disconnect(peer, now);
}

Uptime HostedGroup::on_turn(Now now) {
  if (dropped_) {
    if (phase_ == Phase::closed && now.steady < probe_at_) return probe_at_;
    if (phase_ == Phase::closed) delete_files(now);
    if (phase_ == Phase::running || phase_ == Phase::failed || phase_ == Phase::writable) close();
    return never;
  }
  if (phase_ == Phase::running && parts_->replica.outlived()) {
    outlived_ = true;
    close();
  }
  if (phase_ == Phase::running && parts_->replica.retired()) {
    retired_by_ = parts_->replica.state().committed;
    vacancy_.reset();  // It will not hear how that ends.
    close();
  }
  if (phase_ == Phase::failed && failure_.code != ErrorCode::no_space) parts_.reset();
  if (phase_ == Phase::failed && now.steady >= probe_at_) probe(now);
  if (phase_ == Phase::writable) close();
  if (phase_ == Phase::closed) outlived_ ? set_aside() : open(now);
  return std::min(parts_ ? run_parts(now) : never, phase_ == Phase::failed ? probe_at_ : never);
}

Uptime HostedGroup::run_parts(Now now) {
  if (std::exchange(synced_, false)) {
    noted_ = false;
    parts_->unsynced_since.reset();
    wake(now);
  }
  keep_crash_note(now);
  const bool rests = resting(now);
  if (!rests) parts_->replica.advance(now);
  keep_crash_note(now);  // It may just have been verified.
  // One that has just been finished stays awake a while, to tell the others.
  if (!may_rest()) rest_.wake(now);
  if (!parts_->unsynced_since && !parts_->history->synced())
    parts_->unsynced_since = parts_->replica.state().running;
  if (host_.has_directory)
    parts_->history->set_others_stable(parts_->replica.state().listing.last().others_stable);
  parts_->moves.on_turn(now);
  search_for_records();
  parts_->speed.on_turn(parts_->replica.frontier(), now.steady);
  lag_.on_turn(parts_->replica.state(), parts_->replica.frontier(), now);
  const protocol::GroupClock& clock = parts_->replica.clock();
  if (phase_ == Phase::running && clock.ceiling() && parts_->history->room() != Store::Room::none)
    parts_->ceiling.keep(*clock.ceiling(), now.steady);
  return std::min({
      rests || !may_rest() ? never : rest_.awake_until(),
      parts_->reads.on_turn(now),
      parts_->keys.on_turn(clock.shown(now), clock.kept(now), now.wall),
      parts_->directory ? parts_->directory->on_turn(clock.middle(now)) : never,
      parts_->cuts && parts_->directory
          ? parts_->cuts->on_turn(
                parts_->directory->log(),
                parts_->directory->is_writer(now) && parts_->directory->has_had_a_tier(),
                parts_->replica.state().vote.origin.branch, now)
          : never,
      rests ? never : parts_->replica.on_turn(now),
      parts_->history->on_turn(now),
  });
}

// S5. While it waits to try again, there is no note that could be out of date.
void HostedGroup::keep_crash_note(Now now) {
  if (noted_ || host_.memory == nullptr || now.steady < note_again_at_) return;
  const std::optional<protocol::CrashNote> note = parts_->replica.crash_note();
  if (!note) return;
  noted_ = put_crash_note(*note);
  note_again_at_ = noted_ ? long_ago : now.steady + protocol::timing::heartbeat;
}

bool HostedGroup::put_crash_note(const protocol::CrashNote& note) const {
  return host_.memory != nullptr && host_.memory->put(group_, storage::wrap(serialize(note)));
}

Result<protocol::CrashNote> HostedGroup::take_crash_note() {
  noted_ = false;
  const Bytes note = host_.memory != nullptr ? host_.memory->take(group_) : Bytes();
  return deserialize<protocol::CrashNote>(TRY(storage::unwrap(note)));
}

void HostedGroup::take_leave(Now now) {
  if (parts_) parts_->replica.take_leave(now, [this](const auto& note) { put_crash_note(note); });
}

void HostedGroup::on_failed(const Error& error) {
  RARE_PATH("node: store failed");
  phase_ = Phase::failed;
  failure_ = error;
  if (!parts_) return;
  pledges_ = parts_->replica.pledges();
  parts_->replica.stop(error);
}

// I3, I4. It may be the only copy of what it holds, so it is left for the operator to delete.
void HostedGroup::set_aside() {
  phase_ = Phase::closing;
  const auto result = std::make_shared<Result<>>();
  after(
      Lane::upkeep,
      [&disk = host_.disk, group = group_, result] { *result = move_aside(disk, group); },
      [this, result] {
        phase_ = Phase::closed;
        outlived_ = false;
        life_ = {};
        if (!*result) on_failed(result->error());
      });
}

void HostedGroup::probe(Now now) {
  phase_ = Phase::probing;
  probe_at_ = now.steady + timing::probe_disk_every;
  const auto result = std::make_shared<Result<>>();
  after(
      Lane::upkeep,
      [&disk = host_.disk, path = folder_of(group_) + ".probe", result] {
        *result = try_writing(disk, path);
      },
      [this, result] { phase_ = *result ? Phase::writable : Phase::failed; });
}

void HostedGroup::delete_files(Now now) {
  CHECK(dropped_ && !parts_, "only a dropped group is deleted, once its store is closed");
  std::ignore = take_crash_note();
  phase_ = Phase::closing;
  probe_at_ = now.steady + timing::probe_disk_every;
  const auto result = std::make_shared<Result<>>();
  after(
      Lane::upkeep,
      [&disk = host_.disk, folder = folder_of(group_), life = life_, result] {
        *result = erase_for_good(disk, folder, life);
      },
      [this, result] { phase_ = *result ? Phase::deleted : Phase::closed; });
}

// Lanes run their jobs in order, so an empty job behind each shows when the store's are over.
void HostedGroup::close() {
  parts_.reset();
  phase_ = Phase::closing;
  const auto busy = std::make_shared<std::size_t>(all_lanes.size());
  const auto finish = [this] {
    if (!retired_by_) {
      phase_ = Phase::closed;
      return;
    }
    // What a failed wipe leaves behind is an old or damaged disk, which is retired again.
    after(
        Lane::upkeep,
        [folder = storage::Folder{&host_.disk, folder_of(group_)}, term = retired_by_->term] {
          erase_but_for_retirement(folder, term);
        },
        [this] { phase_ = Phase::closed; });
  };
  for (const Lane lane : all_lanes) {
    after(
        lane, [] {},
        [busy, finish] {
          if (--*busy == 0) finish();
        });
  }
}

void HostedGroup::open(Now now) {
  CHECK(!parts_, "two stores never share a folder");
  const Result<Term> retired_in = read_retirement({&host_.disk, folder_of(group_)});
  auto marker = std::make_unique<LifeMarker>(host_.network);
  const tier::Seat seat{host_.tier.open ? &host_.tier : nullptr, host_.id};
  Result<std::unique_ptr<History>> history =
      retired_in ? History::open(host_.disk, workers_, *marker, group_, folder_of(group_), *this,
                                 host_.shape, seat)
                 : fail(retired_in.error());
  if (!history) {
    on_failed(history.error());
    probe_at_ = now.steady + timing::probe_disk_every;
    return;
  }
  parts_ =
      std::make_unique<Parts>(host_, workers_, group_, std::move(marker), std::move(*history), now);
  parts_->replica.recall_retirement(*retired_in);
  if (auto note = take_crash_note()) {
    if (const auto* standing = parts_->replica.recall(std::move(*note))) put_crash_note(*standing);
  }
  if (const auto pledges = std::exchange(pledges_, {})) parts_->replica.carry_on_from(*pledges);
  life_ = parts_->replica.state().vote.origin.life;
  phase_ = Phase::running;
  // A retired replica stays on, empty, to tell stray writers and readers where the group went.
  if (retired_by_) parts_->replica.learn(*std::exchange(retired_by_, std::nullopt), now);
}

void HostedGroup::after(Lane lane, std::function<void()> job, std::function<void()> done) {
  workers_.run(lane, std::move(job), [alive = std::weak_ptr(alive_), done = std::move(done)] {
    if (!alive.expired()) done();
  });
}

ReplicaStatus HostedGroup::status(Now now) const {
  if (dropped_) return {.trouble = dropped_error().message, .dropped = phase_ == Phase::deleted};
  const bool no_space = phase_ != Phase::running && failure_.code == ErrorCode::no_space;
  if (!parts_) {
    if (retired_by_) return {.role = ReplicaStatus::Role::retired, .config = retired_by_};
    return {.role = ReplicaStatus::Role::failed,
            .clock = now.wall,
            .trouble = failure_.message,
            .full = no_space};
  }
  ReplicaStatus status = parts_->replica.status(now);
  History::Usage usage = parts_->history->usage();
  status.stored_bytes = usage.stored_bytes;
  status.free_bytes = usage.free_bytes;
  status.written_bytes = usage.written_bytes;
  status.blocks_overdue = usage.blocks_overdue;
  status.full = usage.full || no_space;
  status.growth = usage.growth;
  if (vacancy_ && now.steady < told_of_vacancy_at_ + timing::vacancy_kept_for) {
    status.vacancy = vacancy_;
    status.vacancy->left -= now.steady - told_of_vacancy_at_;
  }
  status.frontier_speed = parts_->speed.at(status.frontier, now.steady);
  if (parts_->directory) status.warnings = parts_->directory->troubles(now);
  status.tier = parts_->cuts ? parts_->cuts->trouble() : usage.tier;
  if (may_rest() && (status.role != ReplicaStatus::Role::recovering || resting(now))) {
    status.waiting_for.clear();  // It has not been listening for its peers.
    status.unheard.clear();
    status.unheard_for.clear();
  }
  if (status.trouble.empty()) status.trouble = std::move(usage.trouble);
  if (phase_ == Phase::running && parts_->unsynced_since &&
      parts_->replica.state().running > *parts_->unsynced_since + timing::disk_hangs_after) {
    status.role = ReplicaStatus::Role::failed;
    status.trouble = "its disk hangs, and finishes no write";
  }
  if (status.trouble.empty() && note_again_at_ != long_ago)
    status.trouble = "/dev/shm has no room for its note, so a crash would count as a power loss";
  return status;
}

}  // namespace freezeframe
