// Writes entries to the late log of a live dataset, through a side stream in each group.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <random>

#include "freezeframe/catalog.h"
#include "runtime/event_loop.h"
#include "stream/stream_writer.h"

namespace freezeframe {

// One thread makes the calls. They block, and fail as `unavailable` once the groups have made no
// progress for `patience`. What was not acked when a stream closed is sent again: a repeat is
// harmless.
class SideWriters final : private Machine {
 public:
  static Result<std::unique_ptr<SideWriters>> open(const ClusterFile& cluster, std::string owner,
                                                   Duration patience);
  ~SideWriters() override;

  // The content has only rejected records, and about `batch_bytes` of them at most.
  static constexpr std::size_t batch_bytes = 256 << 10;
  Result<> log(const Group& group, BatchContent content);

  // Returns once all is acked, with a revision that has it all.
  Result<Instant> finish();

 private:
  struct GroupQueue {
    std::optional<StreamWriter> writer;
    Nodes roster;
    std::deque<BatchContent> contents;  // Not yet acked. The first `sent` are with the writer.
    std::size_t sent = 0;
    Uptime send_at = long_ago;
  };

  SideWriters(std::unique_ptr<EventLoop> loop, std::string owner, Duration patience);

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer /*peer*/, Now /*now*/) override {}
  Uptime on_turn(Now now) override;
  bool on_live_path() const override { return false; }

  Uptime advance(GroupId group, GroupQueue& queue, Now now);
  template <class Done>
  Result<> await(std::unique_lock<std::mutex>& lock, Done done);

  const std::unique_ptr<EventLoop> loop_;
  const std::string owner_;
  const Duration patience_;
  std::mt19937_64 random_{std::random_device()()};

  std::mutex mutex_;
  std::condition_variable progressed_;
  std::map<GroupId, GroupQueue> queues_;
  std::uint64_t acked_ = 0;
  Instant revision_ = beginning_of_time;
  bool finishing_ = false;
};

}  // namespace freezeframe
