// A reader's threads. A picture of 100 groups takes 300 sends and 300 receives, which one thread
// would spend milliseconds on, so the groups are shared out over several event loops.
#pragma once

#include <condition_variable>
#include <thread>

#include "reader/gatherer.h"
#include "runtime/event_loop.h"

namespace freezeframe::reads {

class ReaderLoops final : public Dispatcher {
 public:
  // `fetch` updates the placement from the directory. It may block, so it has a thread to itself.
  explicit ReaderLoops(std::function<void()> fetch);
  ~ReaderLoops() override;

  Result<> start(const ClusterFile& cluster, std::size_t count);

  // Stops the threads, and fails every read that is in flight.
  void close();

  void dispatch(std::vector<Asker::Task> tasks) override;
  void refresh(std::function<void()> done) override;
  void refresh_within(const ReadTerms& terms, std::function<void()> done) override;
  void offload(std::function<void()> job) override;

  // As EventLoop::explain.
  Error explain(Error error) const;

 private:
  class Shard;

  void serve_refreshes();

  std::function<void()> fetch_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::size_t share_count_ = 1;    // All of one share is on one shard.
  std::unique_ptr<Shard> helper_;  // It has no groups, and runs the long jobs.

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::function<void()>> refreshes_;
  bool closing_ = false;
  std::jthread refresher_;
};

}  // namespace freezeframe::reads
