#include "actors/batch_writer.h"

#include <algorithm>

#include "wire/message.h"

namespace freezeframe::sim {
namespace {

constexpr std::size_t unacked_max = 24;
constexpr Duration standby_silence = 30ms;

}  // namespace

BatchWriter::BatchWriter(World& world, Process& process, GroupChecker& checker, Habits habits)
    : world_(world), process_(process), checker_(checker), habits_(std::move(habits)) {
  open();
}

void BatchWriter::open() {
  StreamWriter::Options options{habits_.group,
                                checker_.latest().roster,
                                habits_.slot,
                                Nonce{world_.random().next()},
                                process_.name(),
                                habits_.grace,
                                habits_.side ? std::vector<SensorId>() : habits_.sensors,
                                habits_.standby,
                                habits_.side};
  options.of_a_rival = habits_.rival;
  stream_.emplace(process_, std::move(options));
  finishing_ = false;
}

void BatchWriter::on_message(Peer from, Message&& message, Now now) {
  if (const auto* body = std::get_if<GroupMessage>(&message.body)) {
    stream_->on_message(node_of(from), *body, now);
  }
}

Uptime BatchWriter::on_turn(Now now) {
  while (const std::optional<Batch> batch = stream_->take_acked()) {
    checker_.on_acked(batch->stream, batch->number);
    ++acked_;
  }
  if (!habits_.period) return stream_->on_turn(now);

  Random& random = world_.random();
  if (now.steady >= next_at_) {
    next_at_ = now.steady + random.between(*habits_.period / 2, *habits_.period * 3 / 2);
    if (stream_->state() >= StreamWriter::State::closed && !checker_.latest().finished()) {
      if (stream_->taken_over()) habits_.standby = standby_silence;
      open();
    } else if (stream_->state() == StreamWriter::State::open && !finishing_ &&
               stream_->unacked().size() < unacked_max) {
      send(now.wall - random.between(0ms, 2ms), random.below(4), now);
      finishing_ = random.one_in(habits_.finish_odds);
      if (finishing_) stream_->finish();
      if (finishing_) next_at_ += random.any_scale(1ms, 200ms);
    }
  }
  return std::min(next_at_, stream_->on_turn(now));
}

void BatchWriter::send(Instant seal, std::size_t records, Now now) {
  if (habits_.side) return log(records, now);
  Random& random = world_.random();
  const Instant floor = stream_->sent().seal;
  seal = std::max(seal, floor);
  const Instant from = std::max(floor, seal - 50ms);
  BatchContent content;
  for (std::size_t i = 0; i < records; ++i) {
    const Duration offset = random.one_in(8) ? 1ns : random.between(1ns, seal - from + 2ms);
    add(content.saved, random.pick(habits_.sensors), from + offset);
  }
  stream_->send(seal, content, now);
}

void BatchWriter::send_stamped(Instant stamp, std::uint32_t flags, Now now) {
  BatchContent content;
  add(content.saved, habits_.sensors.front(), stamp);
  content.saved.flags.back() = flags;
  stream_->send(stream_->sent().seal, content, now);
}

// Now and then it logs the same entries again, as a gateway does whose stream has closed.
void BatchWriter::log(std::size_t records, Now now) {
  Random& random = world_.random();
  if (!random.one_in(8)) {
    logged_.clear();
    for (std::size_t i = 0; i < records; ++i) {
      add(logged_.rejected, random.pick(habits_.sensors), now.wall - random.any_scale(1ms, 2s));
    }
    logged_.reasons.resize(records, Verdict::late);
  }
  stream_->log(logged_, now);
}

void BatchWriter::add(Records& records, SensorId sensor, Instant stamp) {
  const Layout layout{raw(sensor) % 2 == 0 ? field_of(ChannelType::int64)
                                           : field_of(ChannelType::blob, habits_.blob_size)};
  Bytes values(size_of(layout));
  for (std::uint8_t& byte : values) byte = static_cast<std::uint8_t>(world_.random().next());
  const Key key{sensor, static_cast<std::uint32_t>(raw(stream_->stream())), ++seq_};
  records.push_back({key, {stamp}, SensorTime(stamp.time_since_epoch()), 0, &layout, values});
}

void BatchWriter::await_revision(Now now) {
  const AskVerdicts ask{.request = world_.random().next(), .revision = now.wall};
  for (const NodeId node : stream_->replicas()) {
    process_.send(peer_of(node), {habits_.group, KeyMessage{ask}});
  }
}

BatchWriters::BatchWriters(Cluster& cluster) : cluster_(cluster) {
  for (const auto& [group, checker] : cluster.checkers()) {
    const std::uint32_t slots = cluster.world().random().pick({0, 1, 1, 1, 1, 2, 2, 3});
    for (std::uint32_t slot = 1; slot <= slots; ++slot) add_slot(group, slot, slots);
    if (checker.latest().settings.kind != DatasetKind::live) continue;
    for (int sides = cluster.world().random().pick({0, 1, 1, 2}); sides > 0; --sides) {
      add_side_stream(group);
    }
  }
}

void BatchWriters::add_slot(GroupId group, std::uint32_t slot, std::uint32_t slots) {
  Random& random = cluster_.world().random();
  const std::uint32_t first = 12 * raw(group) + 3 * slot;
  BatchWriter::Habits habits{.group = group,
                             .slot = Slot{slot},
                             .sensors = {SensorId{first}, SensorId{first + 1}, SensorId{first + 2}},
                             .grace = random.any_scale(20ms, 500ms),
                             .period = random.any_scale(1ms, 8ms) * slots,
                             .finish_odds = random.pick<std::uint64_t>({0, 0, 10, 60}),
                             .blob_size = random.pick<std::size_t>({3, 40, 700})};
  for (int copies = random.pick({1, 1, 2}); copies > 0; --copies) {
    start(habits);
    if (random.one_in(2)) habits.standby = random.any_scale(10ms, 100ms);
  }
  written_.insert(group);
}

// Its sensors are those of the first slot, and one that has no other records.
void BatchWriters::add_side_stream(GroupId group) {
  Random& random = cluster_.world().random();
  const std::uint32_t first = 12 * raw(group);
  start({.group = group,
         .sensors = {SensorId{first}, SensorId{first + 3}, SensorId{first + 4}},
         .grace = random.any_scale(20ms, 500ms),
         .period = random.any_scale(2ms, 400ms),
         .finish_odds = random.pick<std::uint64_t>({0, 0, 10}),
         .side = true});
}

void BatchWriters::start(const BatchWriter::Habits& habits) {
  const auto program = [&cluster = cluster_, habits](Process& self) {
    return std::make_unique<BatchWriter>(cluster.world(), self, cluster.checker(habits.group),
                                         habits);
  };
  cluster_.add_client(fmt::format("w{}", cluster_.clients().size()), program).start();
}

std::function<std::string()> BatchWriters::expect_progress() {
  std::map<GroupId, std::uint64_t> acks;
  for (const GroupId group : written_) acks[group] = cluster_.checker(group).acks();
  return [this, acks]() -> std::string {
    const auto stalled = [this](const auto& each) {
      return cluster_.checker(each.first).acks() < each.second + 3;
    };
    return std::ranges::any_of(acks, stalled) ? "acks" : "";
  };
}

}  // namespace freezeframe::sim
