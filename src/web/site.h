// What the pages of `freezeframe serve` share: readers, and a recent look at the cluster.
#pragma once

#include <atomic>
#include <mutex>

#include "admin/lag_ranking.h"
#include "admin/survey.h"
#include "freezeframe/extent.h"
#include "web/allowance.h"
#include "web/read_turns.h"
#include "web/writers.h"

namespace freezeframe::web {

// Of the names that a read gives to channels.
std::size_t bytes_of_new_names(const ReadOptions& options);

// Thread-safe.
class Site {
 public:
  // `options` has the default dataset, and is otherwise for the `writers`.
  Site(std::unique_ptr<Admin> admin, const GatewayOptions& options)
      : writers(admin->cluster().path, options),
        admin_(std::move(admin)),
        dataset_(options.dataset) {}

  Admin& admin() { return *admin_; }
  std::string cluster_file() const { return admin_->cluster().path; }

  // For requests that name none.
  const std::string& default_dataset() const { return dataset_; }

  Result<std::shared_ptr<Reader>> reader_of(const std::string& dataset);
  // Its next read connects afresh.
  void forget_reader(const std::string& dataset);
  Result<Extent> extent_of(const std::string& dataset);
  Result<std::shared_ptr<const Survey>> recent_survey();
  Result<LagRanking> rank_holders(const std::string& dataset, Duration span);

  // Any read may hold a picture of its sensors, and a subscription at this rate holds several.
  Result<Allowance::Share> room_for(const std::string& guest, Reader& reader,
                                    const ReadOptions& options, double rate = 0);

  // Lets a client with no credential write, as a cluster without TLS needs for `POST /v1/write`.
  // Off, since such a server may have been opened to others, or put behind a proxy, for reading.
  // Turn it on where all who reach it may write. See journal/bugs/serve-took-writes-from-anyone.md.
  bool allows_writes = false;

  struct Counts {
    std::atomic<std::uint64_t> requests = 0;
    std::atomic<std::uint64_t> failures = 0;
    // The rest are of line protocol.
    std::atomic<std::uint64_t> saved_values = 0;
    std::atomic<std::uint64_t> late_values = 0;
    std::atomic<std::uint64_t> spooled_values = 0;
    std::atomic<std::uint64_t> refused_values = 0;
    std::atomic<std::uint64_t> unreadable_lines = 0;
  } counts;

  Writers writers;

  // Each holds a thread, and perhaps a whole picture as text.
  Allowance reads_in_progress{256, "reads are in progress already"};
  ReadTurns read_turns;
  // Each holds its body, and perhaps a gateway with its threads.
  Allowance writes_in_progress{32, "writes are in progress already"};
  Allowance exports_in_progress{4, "exports are in progress already"};

 private:
  std::unique_ptr<Admin> admin_;
  std::string dataset_;
  Allowance pictures_{1024, "MiB of pictures are being read", mebibyte};

  struct OpenReader {
    std::string dataset;
    std::shared_ptr<Reader> reader;
    Uptime names_due;
    Extent extent;  // As last found.
  };

  std::mutex readers_mutex_;
  std::vector<OpenReader> readers_;  // The last used last.

  std::mutex survey_mutex_;
  Result<std::shared_ptr<const Survey>> survey_;
  Uptime survey_due_ = long_ago;
};

}  // namespace freezeframe::web
