// A History on a disk in memory, with what the protocol would do around it.
#pragma once

#include <gtest/gtest.h>

#include "base/fail.h"
#include "query/history.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"
#include "wire/message.h"

namespace freezeframe::storage {

class Rig : public Store::Listener, public Network {
 public:
  explicit Rig(NodeId node = {}, const HistoryShape& shape = HistoryShape::tiny());

  History* operator->() const { return history_.get(); }

  // As after a crash of the process: jobs are dropped, and the disk stays as it is.
  void stop();
  Result<> open();
  void restart();

  void configure(const Config& config);

  // One turn. `run` takes turns, and runs jobs, until this much time has passed.
  void turn();
  void run(Duration time = 0ns);

  // The same, while the frontier creeps up to `frontier`. Time spent in a stall ages nothing.
  void settle_for(Duration time, Instant frontier);

  // Runs this and its peers, with their messages, for this long.
  void run_with(const std::vector<Rig*>& peers, Duration time);

  // Calls `start` with a callback, and runs jobs until that has its result.
  template <class T, class Start>
  Result<T> await(Start start) {
    std::optional<Result<T>> result;
    start([&](Result<T> given) { result = std::move(given); });
    while (!result &&
           (workers.step(Lane::lookup) || workers.step(Lane::query) || workers.step(Lane::scan)))
      continue;
    if (!result) run();  // It may be waiting for the edge.
    return result.value_or(tl::unexpected(Error{ErrorCode::failed, "no answer"}));
  }
  Result<QueryAnswer> ask(const Query& query);

  void on_synced() override {}
  void on_failed(const Error& error) override { failure = error; }
  void send(Peer to, const Message& message) override;

  const NodeId node;
  HistoryShape shape;
  MemoryDisk disk;
  ManualWorkers workers;
  Now now;
  std::optional<Error> failure;
  std::vector<std::pair<Peer, CopyMessage>> sent;
  std::function<bool()> loses_message = [] { return false; };

 private:
  std::optional<Config> config_;
  std::unique_ptr<History> history_;
};

}  // namespace freezeframe::storage
