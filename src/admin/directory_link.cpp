#include "admin/directory_link.h"

#include "base/fail.h"
#include "directory/status_poll.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

// To find the directory's writer, to ask it, and to fetch what has changed.
constexpr int round_trips_allowed = 3;
constexpr Duration allowance_max = 3s;

std::vector<NodeId> ids_in(const ClusterFile& cluster) {
  std::vector<NodeId> ids;
  ids.reserve(cluster.nodes.size());
  for (const NodeEntry& node : cluster.nodes) ids.push_back(node.id);
  return ids;
}

}  // namespace

DirectoryLink::DirectoryLink(ClusterFile cluster, std::unique_ptr<EventLoop> loop)
    : cluster_(std::move(cluster)),
      loop_(std::move(loop)),
      client_(loop_->network(), ids_in(cluster_), random_seed()) {
  loop_->start(*this);
}

DirectoryLink::~DirectoryLink() { loop_->stop(); }

Result<> DirectoryLink::refresh(Duration wait, bool is_hurried) {
  const std::scoped_lock lock(turn_);
  is_hurried_ = is_hurried;
  Result<> outcome = run_client([this](Now now) { client_.refresh(now); }, wait);
  is_hurried_ = false;
  stale_ = !outcome;
  return outcome;
}

Result<DirectoryMessage::Body> DirectoryLink::ask(DirectoryMessage::Body request, Duration wait) {
  const std::scoped_lock lock(turn_);
  const Result<> ran = run_client([&](Now now) { client_.ask(std::move(request), now); }, wait);
  request_was_sent_ = client_.request_was_sent();
  TRY(ran);
  return *client_.answer();
}

DirectoryMessage::Body DirectoryLink::insist(DirectoryMessage::Body request, Duration wait,
                                             const std::function<void()>& on_slow) {
  const std::scoped_lock lock(turn_);
  const auto answered = [this] { return client_.answer().has_value(); };
  const auto start = [&](Now now) { client_.ask(std::move(request), now); };
  if (!run(client_, start, answered, wait)) {
    on_slow();
    run(client_, {}, answered, Duration::max());
  }
  std::ignore = run_client({}, wait);  // The entries that follow the answer.
  return *client_.answer();
}

std::optional<AskChange::Followed> DirectoryLink::followed() const {
  const CatalogPtr catalog = cached();
  const Dataset* own = catalog->find(followed_);
  if (own == nullptr) return std::nullopt;
  return AskChange::Followed{followed_, own->groups.front()};
}

Result<> DirectoryLink::check_not_dropped() const {
  if (!dropped_) return {};
  return fail(ErrorCode::not_found, "dataset '{}' was dropped", followed_);
}

ClusterStatus DirectoryLink::poll(const std::map<GroupId, Nodes>& replicas,
                                  const GroupMessage& request, Duration wait) {
  const std::scoped_lock lock(turn_);
  directory::StatusPoll poll(loop_->network(), replicas, request);
  const auto done = [&] { return poll.done(); };
  run(poll, {}, done, wait);
  ClusterStatus answers = poll.answers();
  for (auto& [group, status] : answers) {
    discount_strangers(status, client_.catalog().life_of(group));
  }
  return answers;
}

std::optional<NotedMoves> DirectoryLink::poll_moves(const Group& group,
                                                    std::span<const SensorId> sensors,
                                                    Duration wait) {
  const std::scoped_lock lock(turn_);
  MovesPoll poll(loop_->network(), group.id, replicas_of(group),
                 {.request = random_seed(), .sensors = {sensors.begin(), sensors.end()}});
  const auto done = [&] { return poll.done(); };
  return run(poll, {}, done, wait) ? std::optional(poll.moves()) : std::nullopt;
}

std::optional<int> DirectoryLink::process_of(NodeId node) {
  return loop_->call([&] { return loop_->process_of(node); });
}

std::optional<GroupId> DirectoryLink::group_of(const std::string& dataset,
                                               const std::string& sensor) {
  const std::scoped_lock lock(turn_);
  const Dataset* found = client_.catalog().find(dataset);
  const Sensor* known = found == nullptr ? nullptr : found->find(sensor);
  return known == nullptr ? std::nullopt : std::optional(known->group);
}

void DirectoryLink::go_by(std::shared_ptr<const directory::Wishes> wishes) {
  const std::scoped_lock lock(turn_);
  client_.go_by(std::move(wishes));
}

void DirectoryLink::keep(directory::Follower::Keeps keeps) {
  const std::scoped_lock lock(turn_);
  client_.keep(keeps);
}

directory::KeptLog DirectoryLink::kept() {
  const std::scoped_lock lock(turn_);
  return client_.kept();
}

bool DirectoryLink::recall(const directory::KeptLog& log) {
  const std::scoped_lock lock(turn_);
  return client_.recall(log);
}

CatalogPtr DirectoryLink::publish() {
  const std::scoped_lock lock(turn_);
  CatalogPtr latest = client_.snapshot();
  CatalogPtr replaced;  // Freed once `cached` is open to others again.
  const std::scoped_lock cached_lock(cached_mutex_);
  if (cached_->version == 0 && client_.lacks_entries()) return cached_;
  if (const Dataset* own = cached_->find(followed_)) {
    dropped_ = latest->dropped_groups.contains(own->groups.front());
    if (dropped_) return cached_;
  }
  replaced = std::exchange(cached_, latest);
  return latest;
}

CatalogPtr DirectoryLink::cached() const {
  const std::scoped_lock lock(cached_mutex_);
  return cached_;
}

bool DirectoryLink::run(Machine& machine, const std::function<void(Now)>& start,
                        std::function<bool()> done, Duration wait) {
  std::future<bool> outcome = loop_->call([&] {
    const Now now = loop_->now();
    if (start) start(now);
    if (start && &machine == &client_) unanswered_ = {client_.id(), now.steady};
    errand_ = {&machine, std::move(done),
               now.steady + std::min(wait, never - allowance_max - now.steady), wait > 0ns};
    return errand_->outcome.get_future();
  });
  return outcome.get();
}

Result<> DirectoryLink::run_client(const std::function<void(Now)>& start, Duration wait) {
  const auto done = [this] { return !client_.busy(); };
  const bool answered = run(client_, start, done, wait);
  if (client_.trouble()) return fail(*client_.trouble());
  if (answered) return {};
  return fail(silence(wait));
}

Error DirectoryLink::silence(Duration wait) const {
  return explain({ErrorCode::unavailable,
                  fmt::format("the directory of {} did not answer within {}; are its nodes "
                              "running? See `freezeframe status`",
                              cluster_.path.string(), describe_duration(wait))});
}

// One that comes after its errand has ended counts too, or a far directory would never be timed.
void DirectoryLink::time_answer(const Message& message, Now now) {
  const auto* answer = std::get_if<DirectoryMessage>(&message.body);
  if (answer == nullptr || !unanswered_ || answer->id != unanswered_->first) return;
  const Duration took = now.steady - std::exchange(unanswered_, std::nullopt)->second;
  round_trip_ = std::min(took, std::exchange(last_round_trip_, took).value_or(took));
}

Duration DirectoryLink::allowance() const {
  if (!allows_for_distance_ || !errand_->waits) return 0ns;
  return std::min(round_trips_allowed * round_trip_, allowance_max);
}

void DirectoryLink::on_message(Peer from, Message&& message, Now now) {
  time_answer(message, now);
  if (errand_) errand_->machine->on_message(from, std::move(message), now);
}

void DirectoryLink::on_disconnect(Peer peer, Now now) {
  if (errand_) errand_->machine->on_disconnect(peer, now);
}

Uptime DirectoryLink::on_turn(Now now) {
  if (!errand_) return never;
  const bool done = errand_->done();
  Uptime deadline = errand_->deadline + allowance();
  if (errand_->machine == &client_ && errand_->waits && !is_hurried_)
    deadline = std::max(deadline, client_.fetching_until());
  if (!done && now.steady < deadline) {
    if (errand_->machine == &client_) client_.set_nodes(ids_in(loop_->reread_cluster()), now);
    return std::min(errand_->machine->on_turn(now), deadline);
  }
  std::exchange(errand_, std::nullopt)->outcome.set_value(done);
  return never;
}

}  // namespace freezeframe
