// Replicas that a test sets by hand, around a real reader. Group g is nodes 3g, 3g+1 and 3g+2.
#pragma once

#include <deque>

#include "collector/collector.h"
#include "reader/reader_core.h"
#include "wire/message.h"
#include "wire/records_encoding.h"

namespace freezeframe::reads {

class FakeCluster final : public Network {
 public:
  static constexpr Instant start{1'800'000'000s};

  struct Replica {
    Instant held = start;
    Instant frontier = start;
    Instant last_logged = beginning_of_time;
    std::vector<SensorId> late_sensors;
    Epoch epoch;
    bool any_two = false;
    bool crowded = false;
    bool has_room = false;
    bool paused = false;
    Uptime works_until = long_ago;  // Its disk gives no answer before then.
    bool gets_on = false;           // And whether it shows progress meanwhile.
    bool takes_views = false;       // V5
    bool gives_proxy = false;       // V7
    std::optional<ErrorCode> refusal;
    Duration each_try_takes{};  // A request that finds it idle sets `works_until`.
    std::size_t drop_next = 0;  // Requests that are lost on the way.
    std::size_t requests = 0;
    std::size_t bursts = 0;  // Of requests sent in one turn.
    Uptime last_request;
    std::size_t answers = 0;
    std::vector<std::tuple<Read, Uptime, Machine*>> parked;
    bool takes_subscriptions = true;
    Uptime subscribed_until = long_ago;
    Instant told = beginning_of_time;
  };

  struct Shard {
    Nodes roster;
    Records records;
    std::vector<MovedSensor> moves;
    std::vector<GroupId> listed;
  };

  // The reader starts out knowing of these groups, and can look up any that are added later.
  explicit FakeCluster(std::uint32_t groups, std::uint32_t collectors = 0);

  // A real collector, on a network of its own.
  struct CollectorHost final : Network {
    CollectorHost(FakeCluster& cluster, NodeId id)
        : cluster(cluster), id(id), collector(*this, raw(id)) {}
    void send(Peer to, const Message& message) override;

    FakeCluster& cluster;
    NodeId id;
    Collector collector;
    bool paused = false;
    bool cut_off_from_nodes = false;
  };
  CollectorHost& collector(std::uint32_t number) { return collectors_.at(number); }
  Now now() const { return now_; }
  std::size_t shares_sent = 0;
  std::size_t rows_sent = 0;  // In parts of pictures.
  bool knows_since = true;
  std::size_t requests_by_reader = 0;  // Straight to the replicas.

  GroupId add_group();
  Replica& node(std::uint32_t id) { return nodes_.at(id); }
  Shard& group(std::uint32_t id) { return groups_.at(id); }

  // A record whose channels all hold `seq`.
  void add(std::uint32_t group, std::uint32_t sensor, std::uint64_t seq, Instant stamp,
           std::size_t channels = 1);

  ReaderCore& reader() { return reader_; }
  ReadTerms within(Duration wait) const { return {now_.steady + wait}; }
  Duration elapsed() const { return now_.wall - start; }

  // Each hop takes one step of 50 us.
  void run(Duration duration);

  // Time passes, and nobody runs.
  void freeze(Duration duration) { now_ = {now_.wall + duration, now_.steady + duration}; }

  template <class T>
  Result<T>& await(std::optional<Result<T>>& result) {
    for (const Duration began = elapsed(); !result && elapsed() < began + 30s;) run(50us);
    return result.value();
  }

  Result<std::shared_ptr<const Records>> picture(PictureQuery query, const ReadTerms& terms);

  // What the picture must be, worked out the slow way.
  Bytes expected_picture(const PictureQuery& query) const;
  Records expected_range(Instant from, Instant to) const;

  void send(Peer to, const Message& message) override;

  // For so long each answer has the link to itself. Replies with no data do not wait for it.
  Duration data_takes{};
  Duration share_takes{};    // The same for a collector's.
  Duration request_takes{};  // From the reader to a replica, beyond the usual step.
  Uptime link_stands_until;  // Nothing reaches the reader before then.

 private:
  struct Letter {
    Peer from;
    Machine* to;
    Message message;
  };

  void take_request(Machine* from, Peer to, const Message& message);
  bool is_paused(const Machine* machine) const;
  bool serve(NodeId id, const Read& read, Uptime until, Machine* asker);
  void send_news(NodeId id);
  QueryAnswer answer(const Shard& shard, const Query& query);
  GroupId group_of(NodeId id) const;

  Now now_{start, Uptime(1h)};
  std::deque<Replica> nodes_;
  std::deque<Shard> groups_;
  std::deque<CollectorHost> collectors_;
  std::vector<Letter> letters_;
  std::multimap<Uptime, Letter> crossing_;
  std::deque<std::tuple<Uptime, Peer, Message>> requests_;
  ReaderCore reader_;
};

}  // namespace freezeframe::reads
