// One History on a real folder. Its jobs run on the calling thread, so that each lane can be timed.
#pragma once

#include <filesystem>

#include "base/check.h"
#include "query/history.h"
#include "runtime/worker_threads.h"
#include "support/manual_workers.h"

namespace freezeframe::storage_bench {

template <class T>
T must(Result<T> result) {
  CHECK(result, result.error().message.c_str());
  return std::move(*result);
}

template <class Work>
Duration timed(Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::steady_clock::now() - start;
}

// A query shares out its work among real threads, as on a node.
class SharingWorkers : public ManualWorkers {
 public:
  void share(std::size_t count, const std::function<void(std::size_t)>& work) override {
    threads_.share(count, work);
  }

 private:
  runtime::Mailbox mailbox_;
  runtime::WorkerThreads threads_{mailbox_, false};
};

class LoneReplica : Store::Listener, Network {
 public:
  static constexpr StreamId stream{1};

  // Unless it is kept, the folder must be new, and is deleted afterwards.
  LoneReplica(std::filesystem::path folder, const Settings& settings, const HistoryShape& shape,
              bool keep = false);
  ~LoneReplica() override;

  History* operator->() const { return history_.get(); }

  void restart();

  // Appends, syncs, delivers and settles, as a live replica does with each batch.
  void take(const Batch& batch);
  void finish();
  void await_base(Instant at);

  QueryAnswer ask(const Query& query);

  // Asks the kernel to drop this replica's files from its cache.
  void make_cold() const;
  std::uint64_t bytes_in(const std::string& subfolder) const;

  Duration live_time{};    // On the machine's thread, and in the write.
  Duration upkeep_time{};  // In the other lanes.

 private:
  void on_synced() override {}
  void on_failed(const Error& error) override { CHECK(false, error.message.c_str()); }
  void send(Peer /*to*/, const Message& /*message*/) override {}
  void run_other_lanes();

  const std::filesystem::path folder_;
  const HistoryShape shape_;
  const bool keep_;
  Config config_;
  std::unique_ptr<Disk> disk_;
  SharingWorkers workers_;
  std::unique_ptr<History> history_;
  Now now_;
};

}  // namespace freezeframe::storage_bench
