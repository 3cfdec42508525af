// The least that a writer can be: it makes up records and sends them through a StreamWriter. What
// was not acked when its stream closed is dropped. It tests the group without a gateway.
#pragma once

#include "actors/workload.h"
#include "cluster.h"
#include "stream/stream_writer.h"

namespace freezeframe::sim {

class BatchWriter final : public Machine {
 public:
  struct Habits {
    GroupId group{};
    Slot slot{};
    std::vector<SensorId> sensors;
    Duration grace = 500ms;
    std::optional<Duration> period;   // Between batches. If empty, it sends only when told to.
    std::optional<Duration> standby;  // Takes the slot over after this much silence, not at once.
    std::uint64_t finish_odds = 0;    // For each batch, that it is the last of its stream.
    std::size_t blob_size = 8;
    bool side = false;   // It logs late records, of any age, through a side stream.
    bool rival = false;  // That stream is a rival's (L5).
  };

  BatchWriter(World& world, Process& process, GroupChecker& checker, Habits habits);

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer /*peer*/, Now /*now*/) override {}
  Uptime on_turn(Now now) override;

  // Seals up to `seal`, with records both beneath and past it.
  void send(Instant seal, std::size_t records, Now now);

  // One record, and a seal that stays where it is.
  void send_stamped(Instant stamp, std::uint32_t flags, Now now);

  // Has the replicas wait for the revision of this instant, for about a second.
  void await_revision(Now now);

  StreamWriter& stream() { return *stream_; }
  std::uint64_t acked() const { return acked_; }

 private:
  void open();
  void log(std::size_t records, Now now);
  void add(Records& records, SensorId sensor, Instant stamp);

  World& world_;
  Process& process_;
  GroupChecker& checker_;
  Habits habits_;
  std::optional<StreamWriter> stream_;
  std::uint64_t seq_ = 0;
  BatchContent logged_;  // Last.
  std::uint64_t acked_ = 0;
  bool finishing_ = false;
  Uptime next_at_ = long_ago;
};

// From none to three slots in each group, some with two writers that contend for them, and up to
// two side streams.
class BatchWriters final : public Workload {
 public:
  explicit BatchWriters(Cluster& cluster);
  std::function<std::string()> expect_progress() override;

 private:
  void add_slot(GroupId group, std::uint32_t slot, std::uint32_t slots);

  void add_side_stream(GroupId group);
  void start(const BatchWriter::Habits& habits);

  Cluster& cluster_;
  std::set<GroupId> written_;
};

}  // namespace freezeframe::sim
