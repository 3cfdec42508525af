#include "directory/directory_service.h"

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/overloaded.h"
#include "directory/detour.h"
#include "directory/editor.h"
#include "directory/plain_pages.h"
#include "directory/report_board.h"
#include "directory/settled_replay.h"
#include "directory/snapshot_server.h"
#include "directory/timing.h"

namespace freezeframe {

class DirectoryService::Impl {
 public:
  // The node's thread serves live replicas too, so a page is well under a millisecond of its work.
  explicit Impl(const Host& host)
      : node_(host.node),
        network_(host.network),
        replica_(host.replica),
        store_(host.store),
        log_(host.replica, host.store, host.segment_bytes / 8),
        plain_pages_(log_, host.segment_bytes / 8),
        replay_(log_, {&host.disk, host.folder}, host.workers, host.segment_bytes / 8,
                2 * host.segment_bytes),
        snapshots_(host.workers, host.segment_bytes / 8,
                   [this](Peer to, RequestId id, SnapshotPiece piece) {
                     answers_.push_back({to, id, {.snapshot = std::move(piece)}});
                   }),
        random_(host.seed) {}

  void on_message(Peer from, DirectoryMessage&& message, Now now) {
    if (is_one_of<Changed, Entries, Reports>(message.body)) {
      if (is_node(from)) detour_.on_writers_answer(std::move(message));
    } else if (!is_node(from) && !editor_ && hears_writer(now) && is_for_the_writer(message)) {
      detour_.pass_to_writer(*writer_, from, std::move(message), now.steady);
    } else {
      std::visit([&](auto& body) { this->on(from, message.id, body, now); }, message.body);
    }
  }

  void on_group_message(NodeId from, GroupId group, const GroupMessage& message, Now now) {
    if (is_one_of<ReplicaStatus>(message)) editors_network_.on_heard_directly(from);
    if (editor_) return editor_->on_group_message(from, group, message, now);
    detour_.on_node_message(from, group, message, now.steady);
  }

  // After a cut, a connection that breaks may only be an old one.
  void on_disconnect(Peer peer, Now now) {
    if (hears_writer(now) && peer == peer_of(*writer_))
      vacant_at_ = std::min(vacant_at_, now.steady);
  }

  Uptime on_turn(Now now) {
    editors_network_.on_turn(now.steady);
    send_answers(now);
    if (!replay_.start(replica_.current() != nullptr)) return never;
    Uptime next = follow(now);
    next = std::min(next, write(now));
    if (!editor_ && !replay_.latest().has_failed && replay_.latest().catalog.version < log_.size())
      next = now.steady;
    const bool is_awaited = snapshots_.awaits_more_than(replay_.settled()->catalog.version);
    next = std::min(next,
                    replay_.on_turn(is_awaited, store_.room() == Store::Room::plenty, now.steady));
    next = std::min(next, snapshots_.on_turn(replay_.settled(), now.steady));
    return plain_pages_.on_turn() || !answers_.empty() ? now.steady : next;
  }

  // A writer that was paused may have been replaced, and must not call its entries the newest.
  bool is_writer(Now now) const {
    return editor_ && editor_->in_charge() &&
           now.steady < followed_at_ + directory::timing::writer_lost_after;
  }

  directory::EntryLog& log() { return log_; }
  const directory::SettledReplay& replay() const { return replay_; }

  Nodes nodes_unless_forced(GroupId group) const {
    const Config* config = replica_.current();
    const Stream* stream = config != nullptr ? config->find(log_.stream()) : nullptr;
    if (!editor_ || stream == nullptr || stream->closed) return {};
    return editor_->nodes_unless_forced(group);
  }

  void add_sighting(GroupId group, CanvassAnswer& answer) const {
    const Catalog& catalog = replay_.latest().catalog;
    if (!editor_ || catalog.find(group) == nullptr) return;
    answer.sighting = editor_->sighting_of(group);
    answer.sighted_life = catalog.life_of(group);
  }

  std::vector<std::string> troubles(Now now) const {
    return is_writer(now) ? editor_->troubles(now) : std::vector<std::string>();
  }

 private:
  struct Answer {
    Peer to{};
    RequestId id{};
    Entries entries;
  };

  Uptime follow(Now now) {
    const Uptime next = log_.follow(now);
    if (std::exchange(restarts_seen_, log_.restarts()) != log_.restarts()) {
      editor_.reset();
      replay_.drop_all();
      snapshots_.clear();
      answers_.clear();
    }
    if (!editor_) replay_.latest().take_some(log_);
    const std::uint64_t version = replay_.latest().catalog.version;
    if (std::exchange(version_seen_, version) != version) snapshots_.note_progress();
    return next;
  }

  Uptime write(Now now) {
    const Config* config = replica_.current();
    if (config == nullptr || !contains(config->replicas(), node_)) {
      step_down();
      return never;
    }
    if (editor_ &&
        (editor_->deposed() || now.steady >= followed_at_ + directory::timing::give_way_after)) {
      RARE_PATH("directory: the writer steps down");
      step_down();
      vacant_at_ = now.steady + directory::timing::writer_lost_after;
    }
    if (editor_ && is_stuck(*editor_, now)) {
      RARE_PATH("directory: a writer that cannot follow the log gives way");
      step_down();
      vacant_at_ = now.steady + directory::timing::give_way_after;
      // Every disk may be as slow, and then somebody must get there in the end.
      patience_ = std::min(2 * patience_, directory::timing::stuck_after_max);
    }
    // To a replica that is cut off, any writer is silent. Its request for the slot would depose a
    // sound one as soon as the link was back, so it first listens for a writer again.
    if (replica_.is_alone(now) && !(editor_ && editor_->has_slot())) {
      step_down();
      vacant_at_ = never;
      was_alone_ = was_alone_ || writer_heard_at_ != long_ago || followed_at_ != long_ago;
      return now.steady + directory::timing::repeat_every;
    }
    if (std::exchange(was_alone_, false))
      vacant_at_ = now.steady + directory::timing::writer_lost_after;
    if (!editor_) {
      if (!replica_.verified() || replica_.row() == nullptr) return never;
      if (const Uptime turn = turn_to_write(*config, now); now.steady < turn) return turn;
      editor_.emplace(node_, editors_network_, log_, replay_.latest(), config->replicas(),
                      random_());
      writer_.reset();
      followed_at_ = unstuck_at_ = now.steady;
    }
    return std::min({editor_->on_turn(now), send_heartbeat(*config, now)});
  }

  static bool is_for_the_writer(const DirectoryMessage& message) {
    // A copy that has lain in a cut link must not find its way, unless it could be withdrawn.
    if (const auto* change = std::get_if<AskChange>(&message.body))
      return change->withdrawn.has_value();
    const auto* ask = std::get_if<AskEntries>(&message.body);
    return ask != nullptr ? ask->pass_on : is_one_of<PutReport, AskReports>(message.body);
  }

  void step_down() {
    const bool may_be_ahead = editor_ && !editor_->is_settled();
    editor_.reset();
    if (may_be_ahead) replay_.drop_unsettled();
  }

  bool hears_writer(Now now) const {
    return writer_ && now.steady < writer_heard_at_ + directory::timing::detour_after;
  }

  // Its own replica may be unable to store the log, while its heartbeats keep the others out.
  bool is_stuck(const directory::Editor& editor, Now now) {
    if (!editor.has_slot() || editor.in_charge()) unstuck_at_ = now.steady;
    if (editor.in_charge()) patience_ = directory::timing::give_way_after;
    return now.steady >= unstuck_at_ + patience_;
  }

  Uptime turn_to_write(const Config& config, Now now) {
    if (vacant_at_ == never) {
      // A replica that has just started first listens for a writer, unless there never was one.
      vacant_at_ = now.steady + (config.streams.empty() ? 0ms : directory::timing::writer_stagger);
    }
    Uptime turn = vacant_at_;
    for (const NodeId node : config.replicas()) {
      if (node == node_) break;
      if (node != writer_) turn += directory::timing::writer_stagger;
    }
    return turn;
  }

  Uptime send_heartbeat(const Config& config, Now now) {
    if (now.steady < heartbeat_at_) return heartbeat_at_;
    for (const NodeId node : config.replicas()) {
      if (node != node_) send(peer_of(node), {}, StillWriting{});
    }
    return heartbeat_at_ = now.steady + directory::timing::repeat_every;
  }

  void on(Peer from, RequestId id, AskChange& request, Now /*now*/) {
    if (editor_) editor_->submit(from, id, std::move(request));
  }

  // A client that holds only some sensors needs every replica to have snapshots.
  bool has_snapshots() const {
    const Config* config = replica_.current();
    return config != nullptr && config->level >= FeatureLevel::release_0_10 && log_.size() > 0 &&
           !replay_.latest().has_failed;
  }

  // An answer may have waited for a job, and only now is it known whether this is still the writer.
  void send_answers(Now now) {
    for (auto& [to, id, answer] : answers_) {
      answer.version = log_.size();
      answer.from_writer = is_writer(now);
      if (log_.size() > 0) answer.first = log_.trace().first_checksum;
      if (has_snapshots()) answer.weight = log_.trace().weight;
      send(to, id, std::move(answer));
    }
    answers_.clear();
  }

  void on(Peer from, RequestId id, AskEntries& request, Now now) {
    if (request.snapshot && has_snapshots())
      return snapshots_.on_ask(from, id, std::move(*request.snapshot), log_.size(), now.steady);
    if (!request.after) return answers_.push_back({from, id});
    const auto send_page = [this, from, id,
                            after = *request.after](directory::EntryLog::Page page) {
      answers_.push_back({from,
                          id,
                          {.after = after,
                           .entries = std::move(page.entries),
                           .last_skipped = page.last_skipped}});
    };
    if (!request.takes_packed && *request.after < log_.size())
      return plain_pages_.ask(*request.after, send_page);
    log_.read(*request.after, [send_page](std::optional<directory::EntryLog::Page> page) {
      if (page) send_page(std::move(*page));
    });
  }

  void on(Peer from, RequestId id, PutReport& request, Now now) {
    if (!is_writer(now)) return;
    board_.put(std::move(request), now);
    send(from, id, Changed{});
  }

  void on(Peer from, RequestId id, const AskReports& /*request*/, Now now) {
    if (is_writer(now)) send(from, id, board_.list(now));
  }

  // Two that cannot hear each other would otherwise take the slot from each other for ever.
  void on(Peer from, RequestId /*id*/, const StillWriting& notice, Now now) {
    if (!is_node(from) || (notice.passed_on && hears_writer(now))) return;
    vacant_at_ = now.steady + directory::timing::writer_lost_after;
    if (notice.passed_on) return writer_.reset();
    writer_ = node_of(from);
    writer_heard_at_ = now.steady;
    send(from, {}, Following{.takes_detours = true});
    if (replica_.current() == nullptr) return;
    for (const NodeId node : replica_.current()->replicas()) {
      if (node != node_ && node != writer_)
        send(peer_of(node), {}, StillWriting{.passed_on = true});
    }
  }

  void on(Peer from, RequestId /*id*/, const Following& /*notice*/, Now now) {
    if (!is_node(from)) return;
    followed_at_ = now.steady;
    editors_network_.on_following(node_of(from), now.steady);
  }

  void on(Peer from, RequestId /*id*/, const Detoured& detoured, Now now) {
    if (!is_node(from)) return;
    if (!detoured.to_writer) return detour_.pass_to_node(node_of(from), detoured, now.steady);
    Result<Message> message = decode_message(detoured.message.span());
    if (!message || !editor_) return;
    if (const auto* body = std::get_if<GroupMessage>(&message->body))
      editor_->on_group_message(detoured.peer, message->group, *body, now);
    auto* request = std::get_if<DirectoryMessage>(&message->body);
    if (request != nullptr && is_for_the_writer(*request))
      on_message(from, std::move(*request), now);
  }

  // These are for clients.
  void on(Peer /*from*/, RequestId /*id*/, const Changed& /*answer*/, Now /*now*/) {}
  void on(Peer /*from*/, RequestId /*id*/, const Entries& /*answer*/, Now /*now*/) {}
  void on(Peer /*from*/, RequestId /*id*/, const Reports& /*answer*/, Now /*now*/) {}

  void send(Peer to, RequestId id, DirectoryMessage::Body body) {
    network_.send(to, {directory_group, DirectoryMessage{id, std::move(body)}});
  }

  NodeId node_;
  Network& network_;
  Standing& replica_;
  Store& store_;
  directory::DetouringNetwork editors_network_{network_};
  directory::Detour detour_{network_};
  directory::EntryLog log_;
  directory::PlainPages plain_pages_;
  std::uint64_t restarts_seen_ = 0;
  std::uint64_t version_seen_ = 0;
  directory::SettledReplay replay_;
  directory::SnapshotServer snapshots_;
  std::vector<Answer> answers_;  // To each AskEntries.
  std::mt19937_64 random_;
  directory::ReportBoard board_;

  std::optional<NodeId> writer_;  // The other replica that last claimed to be.
  Uptime vacant_at_ = never;      // When that claim runs out.
  Uptime writer_heard_at_ = long_ago;
  bool was_alone_ = false;  // Since there has been a writer.

  std::optional<directory::Editor> editor_;
  Uptime heartbeat_at_ = long_ago;
  Uptime followed_at_ = long_ago;
  Uptime unstuck_at_ = long_ago;
  Duration patience_ = directory::timing::give_way_after;
};

DirectoryService::DirectoryService(const Host& host) : impl_(std::make_unique<Impl>(host)) {}

DirectoryService::~DirectoryService() = default;

void DirectoryService::on_message(Peer from, DirectoryMessage&& message, Now now) {
  impl_->on_message(from, std::move(message), now);
}

void DirectoryService::on_group_message(NodeId from, GroupId group, const GroupMessage& message,
                                        Now now) {
  impl_->on_group_message(from, group, message, now);
}

void DirectoryService::on_disconnect(Peer peer, Now now) { impl_->on_disconnect(peer, now); }

directory::EntryLog& DirectoryService::log() { return impl_->log(); }

bool DirectoryService::has_had_a_tier() const { return impl_->replay().latest().has_had_a_tier; }

CatalogPtr DirectoryService::settled_catalog() const {
  const directory::ReplayPtr& settled = impl_->replay().settled();
  return {settled, &settled->catalog};
}

bool DirectoryService::is_writer(Now now) const { return impl_->is_writer(now); }

std::vector<std::string> DirectoryService::troubles(Now now) const { return impl_->troubles(now); }

Nodes DirectoryService::nodes_unless_forced(GroupId group) const {
  return impl_->nodes_unless_forced(group);
}

void DirectoryService::add_sighting(GroupId group, CanvassAnswer& answer) const {
  impl_->add_sighting(group, answer);
}

Uptime DirectoryService::on_turn(Now now) { return impl_->on_turn(now); }

}  // namespace freezeframe
