#include "import/side_writers.h"

#include "base/fail.h"
#include "wire/message.h"

namespace freezeframe {
namespace {

// A live batch is synced together with whatever else is waiting, so few are under way at once.
constexpr std::size_t sent_max = 3;
constexpr std::size_t queued_max = 8;

// 100 MB/s: about as fast as a replica rewrites its log, and a fifth of its network thread.
constexpr Duration time_per_byte = 10ns;

// Reads with late records wait this long for an import that has died.
constexpr Duration grace = 500ms;

}  // namespace

SideWriters::SideWriters(std::unique_ptr<EventLoop> loop, std::string owner, Duration patience)
    : loop_(std::move(loop)), owner_(std::move(owner)), patience_(patience) {
  loop_->start(*this);
}

SideWriters::~SideWriters() { loop_->stop(); }

Result<std::unique_ptr<SideWriters>> SideWriters::open(const ClusterFile& cluster,
                                                       std::string owner, Duration patience) {
  auto loop = TRY(EventLoop::create(cluster, {.role = Role::writer}));
  return std::unique_ptr<SideWriters>(new SideWriters(std::move(loop), std::move(owner), patience));
}

template <class Done>
Result<> SideWriters::await(std::unique_lock<std::mutex>& lock, Done done) {
  while (!done()) {
    const auto changed = [&, before = acked_] { return acked_ > before || done(); };
    if (progressed_.wait_for(lock, patience_, changed)) continue;
    for (const auto& [group, queue] : queues_) {
      if (queue.contents.empty() || !queue.writer) continue;
      const Config* config = queue.writer->config();
      std::string why = queue.writer->trouble().value_or(Error{{}, "see `status`"}).message;
      if (config != nullptr && !config->has_side_streams()) why = "upgrade all its nodes first";
      return fail(loop_->explain(
          {ErrorCode::unavailable, fmt::format("group {} takes no records: {}", raw(group), why)}));
    }
    break;  // All is acked, and the group closes a silent stream by itself.
  }
  return {};
}

Result<> SideWriters::log(const Group& group, BatchContent content) {
  std::unique_lock lock(mutex_);
  GroupQueue& queue = queues_[group.id];
  if (queue.roster.empty()) queue.roster.assign(group.roster.begin(), group.roster.end());
  TRY(await(lock, [&] { return queue.contents.size() < queued_max; }));
  queue.contents.push_back(std::move(content));
  loop_->wake();
  return {};
}

Result<Instant> SideWriters::finish() {
  std::unique_lock lock(mutex_);
  finishing_ = true;
  loop_->wake();
  TRY(await(lock, [this] {
    return std::ranges::all_of(queues_, [](const auto& each) {
      return each.second.contents.empty() && !each.second.writer;
    });
  }));
  return revision_;
}

void SideWriters::on_message(Peer from, Message&& message, Now now) {
  const std::lock_guard lock(mutex_);
  const auto queue = queues_.find(message.group);
  const auto* body = std::get_if<GroupMessage>(&message.body);
  if (queue == queues_.end() || !queue->second.writer || body == nullptr) return;
  queue->second.writer->on_message(node_of(from), *body, now);
}

Uptime SideWriters::on_turn(Now now) {
  const std::lock_guard lock(mutex_);
  Uptime next = never;
  for (auto& [group, queue] : queues_) next = std::min(next, advance(group, queue, now));
  progressed_.notify_one();
  return next;
}

Uptime SideWriters::advance(GroupId group, GroupQueue& queue, Now now) {
  std::optional<StreamWriter>& writer = queue.writer;
  while (const std::optional<Batch> batch = writer ? writer->take_acked() : std::nullopt) {
    if (batch->body.empty()) continue;
    queue.contents.pop_front();
    --queue.sent;
    ++acked_;
    revision_ = std::max(revision_, batch->seal);
  }
  if (writer && writer->state() == StreamWriter::State::closed) {
    queue.roster = writer->replicas();
    queue.sent = 0;
    writer.reset();
  }
  if (!writer && queue.contents.empty()) return never;
  if (!writer) {
    writer.emplace(loop_->network(), StreamWriter::Options{.group = group,
                                                           .roster = queue.roster,
                                                           .nonce = Nonce{random_() | 1},
                                                           .owner = owner_,
                                                           .grace = grace,
                                                           .side = true});
  }
  if (writer->state() != StreamWriter::State::open) return writer->on_turn(now);
  const auto has_more = [&] { return queue.sent < std::min(queue.contents.size(), sent_max); };
  if (has_more() && now.steady >= queue.send_at) {
    writer->log(queue.contents[queue.sent++], now);
    const auto bytes = static_cast<std::int64_t>(writer->unacked().back().body.size());
    queue.send_at = now.steady + bytes * time_per_byte;
  }
  if (finishing_ && queue.contents.empty()) writer->finish();
  return std::min(writer->on_turn(now), has_more() ? queue.send_at : never);
}

}  // namespace freezeframe
