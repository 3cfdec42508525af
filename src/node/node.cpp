#include "node/node.h"

#include <algorithm>
#include <utility>

#include "base/fail.h"
#include "base/overloaded.h"
#include "base/version.h"
#include "directory/health.h"
#include "node/hosted_group.h"
#include "node/seeding.h"

namespace freezeframe {
namespace {

// Each costs some memory and a few files even when idle. Past this, a Create goes unanswered.
// Those that were dropped are only a mark, and do not count.
constexpr std::size_t groups_max = 16384;

// For the directory to tell a node that started empty what it lacks. One that is down never does.
constexpr Duration placement_wait = 5s;

std::string warning_of(const std::vector<std::string>& former_folders) {
  return fmt::format(
      "`{}`{} in its data folder was set aside, as data of another life of its group or from "
      "before a forced recovery. It may be the only copy of some records. Keep it while any "
      "history "
      "has fewer than three copies, since its group takes back from it what it lacks",
      former_folders.front(),
      former_folders.size() > 1 ? fmt::format(", like {} more,", former_folders.size() - 1) : "");
}

}  // namespace

Result<std::unique_ptr<Node>> Node::open(NodeId id, Network& network, Disk& disk, Workers& workers,
                                         std::uint64_t seed, RowKey row_key, Now now,
                                         const HistoryShape& shape, BootMemory* memory,
                                         tier::Host tier) {
  tier.run.id = seed;  // As its statuses give it.
  auto node = std::make_unique<Node>(Host{id,
                                          network,
                                          disk,
                                          workers,
                                          shape,
                                          std::mt19937_64(seed),
                                          row_key,
                                          memory,
                                          {},
                                          std::move(tier)});
  node->process_ = Nonce{seed};
  const std::vector<std::string> folders = TRY(disk.list(""));
  for (std::string name : folders) {
    if (name.ends_with(dropped_suffix)) name.resize(name.size() - dropped_suffix.size());
    const bool dropped = std::ranges::binary_search(folders, name + std::string(dropped_suffix));
    if (const std::optional<GroupId> group = group_in(name)) node->host(*group, dropped, now);
  }
  if (node->groups_.empty()) node->placement_due_ = now.steady + placement_wait;
  return node;
}

Node::Node(Host host) : host_(std::move(host)) { host_.cluster.unused = drained_.nodes(); }
Node::~Node() = default;

void Node::set_machine(std::string kernel, std::string network) {
  facts_.kernel = std::move(kernel);
  facts_.network = std::move(network);
}

void Node::host(GroupId group, bool dropped, Now now) {
  if (find(group) != nullptr) return;
  const auto is_kept = [](const auto& each) { return !each.second->is_dropped(); };
  if (!dropped && groups_.size() >= groups_max &&
      std::cmp_greater_equal(std::ranges::count_if(groups_, is_kept), groups_max))
    return;
  const auto on_job_done = [this, group] { schedule_.notify(group); };
  groups_.emplace(group, std::make_unique<HostedGroup>(host_, group, dropped, on_job_done, now));
  schedule_.notify(group);
}

HostedGroup* Node::find(GroupId group) {
  // Nearly every message is for one of these few, and the others may be thousands.
  const auto active = schedule_.active().find(group);
  if (active != schedule_.active().end()) return active->second;
  const auto found = groups_.find(group);
  return found != groups_.end() ? found->second.get() : nullptr;
}

void Node::on_message(Peer from, Message&& message, Now now) {
  if (const auto* ask = std::get_if<AskChunk>(std::get_if<CopyMessage>(&message.body))) {
    const bool is_for_a_former_copy = ask->copy.value_or(CopyNumber{}) != CopyNumber{};
    if ((ask->search || is_for_a_former_copy) && is_node(from))
      former_copies_.on_ask(from, message.group, message.life, *ask, now);
    if (is_for_a_former_copy) return;
  }
  if (std::holds_alternative<GroupMessage>(message.body)) {
    on_group_message(from, std::move(message), now);
  } else if (auto* seed = std::get_if<Seed>(std::get_if<CopyMessage>(&message.body))) {
    take_seed(host_, from, message.group, std::move(*seed), find(message.group) != nullptr);
  } else if (HostedGroup* group = find(message.group)) {
    schedule_.notify(message.group);
    if (group->admits(from, message, now)) group->on_message(from, std::move(message), now);
  } else {
    refuse_if_read(host_, from, message, ReplicaStatus{});
  }
}

void Node::on_group_message(Peer from, Message&& whole, Now now) {
  const GroupId group = whole.group;
  auto& message = std::get<GroupMessage>(whole.body);
  auto* ask = std::get_if<AskStatus>(&message);
  if (ask != nullptr && ask->stand_aside && is_node(from)) facts_.stands_aside = true;
  if (ask != nullptr && ask->measures_room) set_free_bytes(host_.disk.free_bytes().value_or(0));
  if (ask != nullptr && ask->placed) {
    if (is_node(from)) on_placement(from, std::move(*ask));
    return;
  }
  // A node that has lost its disk, or is a newcomer, learns of its groups from their Hellos.
  if (is_one_of<Create>(message) || (is_node(from) && is_one_of<Hello>(message))) {
    host(group, false, now);
  } else if (is_one_of<Drop>(message)) {
    if (!is_node(from) || group == directory_group) return;
    host(group, true, now);
  }

  if (is_node(from) &&
      (group == directory_group || is_one_of<ReplicaStatus, AskListing>(message))) {
    if (HostedGroup* directory = find(directory_group)) {
      directory->overhear(node_of(from), group, message, now);
      schedule_.notify(directory_group);
    }
  }
  const bool wants_status = is_one_of<Create, Amend, AskStatus, Drop>(message) &&
                            (ask == nullptr || ask->moved_to.empty());
  const Nonce canvass = ask != nullptr ? ask->canvass : Nonce{};
  const Duration lag_over = ask != nullptr ? ask->lag_over : 0ns;
  const bool with_moves = ask != nullptr && ask->wants_moves && is_node(from);
  HostedGroup* hosted = find(group);
  if (hosted != nullptr) schedule_.notify(group);
  if (hosted != nullptr && hosted->admits(from, whole, now)) {
    if (const auto* append = std::get_if<Append>(&message)) {
      look_for_congestion(*hosted, from, *append, now);
    }
    hosted->on_group_message(from, std::move(message), now);
  }
  if (wants_status) send_status(from, group, canvass, with_moves, lag_over, now);
}

void Node::on_placement(Peer from, AskStatus&& told) {
  if (std::exchange(was_emptied_, told.placed->empty()) && !told.placed->empty())
    facts_.stands_aside = false;
  placed_ = std::move(*told.placed);
  crowded_ = std::move(told.crowded);
  survival_ = told.survival;
  // A new writer does not know at once which nodes are gone.
  UnusedNodes unused = drained_.nodes().value_or(UnusedNodes());
  unused.drained = std::move(told.drained);
  drained_.keep(told.unused.value_or(std::move(unused)));
  host_.cluster.unused = drained_.nodes();
  placement_due_ = long_ago;
  // I7. Every peer that such a replica knows may be gone.
  std::ranges::sort(placed_, {}, &AskStatus::Placed::group);
  for (const auto& [id, group] : groups_) {
    if (group->keeps_a_copy() &&
        !std::ranges::binary_search(placed_, id, {}, &AskStatus::Placed::group))
      host_.network.send(from, {id, AskListing{}});
  }
}

void Node::send_status(Peer to, GroupId group, Nonce canvass, bool with_moves, Duration lag_over,
                       Now now) {
  HostedGroup* hosted = find(group);
  ReplicaStatus status = hosted != nullptr ? hosted->status(now) : ReplicaStatus{};
  status.version = release_version();
  if (!is_node(to)) status.listed.reset();
  if (hosted != nullptr && lag_over > 0ns) status.lag = hosted->lag().report(lag_over, now.steady);
  if (with_moves && hosted != nullptr && is_verified(status)) {
    status.moves.emplace();
    for (const MovedSensor& move : hosted->history()->moves(beginning_of_time, end_of_time))
      status.moves->push_back({move.after, move.sensor, move.group});
  }
  status.canvassed = {canvass, process_};
  if (const std::optional<UnusedNodes>& unused = drained_.nodes(); unused && canvass != Nonce{})
    status.canvassed = {canvass, process_, unused->drained, unused};
  if (const HostedGroup* directory = canvass != Nonce{} ? find(directory_group) : nullptr)
    directory->answer_canvass(group, *status.canvassed);
  // A directory of release 0.8.0 would let a node with no place vouch for any other.
  status.canvassed->place = host_.tier.run.place_checksum();
  if (group == directory_group) {
    status.warnings.insert(status.warnings.end(), warnings_.begin(), warnings_.end());
    if (status.tier)
      std::ranges::copy(status.tier->unconfirmed, std::back_inserter(status.warnings));
    status.node = facts_;
    const auto past = groups_.lower_bound(directory_group);
    status.free_group_id = past == groups_.begin() ? 0 : raw(std::prev(past)->first) + 1;
    if (!former_folders_.empty()) status.warnings.push_back(warning_of(former_folders_));
    status.node_was_used = std::ranges::any_of(groups_, [&](const auto& each) {
      return each.first != directory_group && each.second->was_used();
    });
  }
  host_.network.send(to, {group, std::move(status)});
}

// P10. All a writer's streams share its link to this node. A batch that is out of turn, or old,
// shows that the link has been dropping or is far behind, and then those of another stream may not
// come.
void Node::look_for_congestion(HostedGroup& hosted, Peer from, const Append& append, Now now) {
  const protocol::Replica* receiver = hosted.replica();
  const auto congestion =
      receiver != nullptr ? receiver->congestion(from, append, now) : std::nullopt;
  if (!congestion) return;
  schedule_.notify_active();
  for (const auto& [id, other] : schedule_.active()) {
    if (protocol::Replica* replica = other->replica()) replica->on_congestion(*congestion, now);
  }
}

std::map<GroupId, LagHistogram> Node::lags() const {
  std::map<GroupId, LagHistogram> lags;
  for (const auto& [id, group] : groups_) {
    if (const LagHistogram& all = group->lag().since_start();
        all.all.samples > 0 && !group->is_dropped())
      lags[id] = all;
  }
  return lags;
}

void Node::on_disconnect(Peer peer, Now now) {
  if (is_node(peer)) schedule_.on_node_lost();
  schedule_.notify_active();
  for (const auto& [id, group] : schedule_.active()) group->on_disconnect(peer, now);
}

void Node::take_leave(Now now) {
  schedule_.notify_active();
  for (const auto& [id, group] : schedule_.active()) group->take_leave(now);
}

Uptime Node::on_turn(Now now) {
  return std::min(schedule_.on_turn(now), former_copies_.on_turn(now));
}

std::map<GroupId, ReplicaStatus> Node::status(Now now) const {
  std::map<GroupId, ReplicaStatus> statuses;
  for (const auto& [id, group] : groups_) statuses[id] = group->status(now);
  add_missing(statuses, placed_.size());
  return statuses;
}

void Node::add_missing(std::map<GroupId, ReplicaStatus>& statuses, std::size_t count_max) const {
  for (const auto& [id, life] : placed_) {
    const auto hosted = groups_.find(id);
    if (hosted != groups_.end() && !hosted->second->lacks(life)) continue;
    if (count_max-- == 0) break;
    statuses[id] = {.trouble = "this node should have a replica of it, and has none",
                    .missing = true};
  }
}

bool Node::awaits_placement(Now now) const { return now.steady < placement_due_; }

std::map<GroupId, ReplicaStatus> Node::notable_status(Now now) const {
  constexpr std::size_t unwell_max = 16;
  std::map<GroupId, ReplicaStatus> statuses;
  for (const GroupId id : schedule_.unwell()) {
    if (statuses.size() == unwell_max) break;
    statuses[id] = groups_.at(id)->status(now);
  }
  for (const auto& [id, group] : schedule_.active()) {
    if (!group->may_rest()) statuses[id] = group->status(now);
  }
  add_missing(statuses, unwell_max);
  return statuses;
}

}  // namespace freezeframe
